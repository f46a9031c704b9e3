package dev.understudy.simulation;

import dev.understudy.api.Setting;
import dev.understudy.api.Store;
import dev.understudy.inbox.Inbox;
import dev.understudy.inbox.Message;
import dev.understudy.inbox.StoredInbox;
import java.util.List;

/** The inbox in a table of each user's own, so that all of its checks apply to such rows. */
final class OwnInbox implements Inbox {
  private final Inbox inbox;

  OwnInbox(Store store, @Setting(name = "keep", orElse = "1000") int keep) {
    inbox = new StoredInbox(user -> store.own("messages"), keep);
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
