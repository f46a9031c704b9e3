package dev.understudy.simulation.inboxes;

import dev.understudy.api.KeyState;
import dev.understudy.api.Setting;
import dev.understudy.inbox.Inbox;
import dev.understudy.inbox.Message;
import java.util.ArrayList;
import java.util.List;

/** The inbox with an instance for each user, so that all of its checks apply to such services. */
public final class KeyInbox implements Inbox, KeyState<KeyInbox.State> {
  private final int keep;
  private long lastId;
  private List<Message> newestFirst = new ArrayList<>();

  record State(long lastId, List<Message> newestFirst) {}

  KeyInbox(@Setting(name = "keep", orElse = "1000") int keep) {
    this.keep = keep;
  }

  @Override
  public long append(String user, String body) {
    newestFirst.add(0, new Message(++lastId, body, false));
    if (newestFirst.size() > keep) {
      newestFirst.remove(keep);
    }
    return lastId;
  }

  @Override
  public int markRead(String user, long upToId) {
    newestFirst.replaceAll(
        each -> each.id() > upToId ? each : new Message(each.id(), each.body(), true));
    return unread(user);
  }

  @Override
  public boolean delete(String user, long id) {
    return newestFirst.removeIf(each -> each.id() == id);
  }

  @Override
  public List<Message> list(String user, int limit) {
    return newestFirst.stream().limit(limit).toList();
  }

  @Override
  public int unread(String user) {
    return (int) newestFirst.stream().filter(each -> !each.read()).count();
  }

  @Override
  public State save() {
    return new State(lastId, newestFirst);
  }

  @Override
  public void load(State state) {
    lastId = state.lastId;
    newestFirst = state.newestFirst;
  }
}
