package dev.understudy.simulation.inboxes;

import dev.understudy.inbox.Inbox;
import dev.understudy.inbox.Message;
import java.util.List;

/** An inbox that keeps its messages in another, so that all of the inbox's checks apply to it. */
abstract class ForwardingInbox<T extends Inbox> implements Inbox {
  final T inbox;

  ForwardingInbox(T inbox) {
    this.inbox = inbox;
  }

  @Override
  public long append(String user, String body) {
    return inbox.append(user, body);
  }

  @Override
  public int markRead(String user, long upToId) {
    return inbox.markRead(user, upToId);
  }

  @Override
  public boolean delete(String user, long id) {
    return inbox.delete(user, id);
  }

  @Override
  public List<Message> list(String user, int limit) {
    return inbox.list(user, limit);
  }

  @Override
  public int unread(String user) {
    return inbox.unread(user);
  }
}
