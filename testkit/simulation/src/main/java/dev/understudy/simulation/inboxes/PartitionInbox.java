package dev.understudy.simulation.inboxes;

import dev.understudy.api.HeapState;
import dev.understudy.api.Setting;
import dev.understudy.inbox.Inbox;
import dev.understudy.inbox.Message;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The inbox as a heap service, so that all of its checks apply to those. */
public final class PartitionInbox implements Inbox, HeapState<Map<String, KeyInbox.State>> {
  private final int keep;
  private final Map<String, KeyInbox> inboxes = new HashMap<>();

  PartitionInbox(@Setting(name = "keep", orElse = "1000") int keep) {
    this.keep = keep;
  }

  @Override
  public long append(String user, String body) {
    return toWrite(user).append(user, body);
  }

  @Override
  public int markRead(String user, long upToId) {
    return toWrite(user).markRead(user, upToId);
  }

  @Override
  public boolean delete(String user, long id) {
    return toWrite(user).delete(user, id);
  }

  @Override
  public List<Message> list(String user, int limit) {
    return toRead(user).list(user, limit);
  }

  @Override
  public int unread(String user) {
    return toRead(user).unread(user);
  }

  private KeyInbox toWrite(String user) {
    return inboxes.computeIfAbsent(user, absent -> new KeyInbox(keep));
  }

  private KeyInbox toRead(String user) {
    return inboxes.getOrDefault(user, new KeyInbox(keep));
  }

  @Override
  public Map<String, KeyInbox.State> save() {
    Map<String, KeyInbox.State> state = new HashMap<>();
    inboxes.forEach((user, inbox) -> state.put(user, inbox.save()));
    return state;
  }

  @Override
  public void load(Map<String, KeyInbox.State> state) {
    state.forEach((user, saved) -> toWrite(user).load(saved));
  }
}
