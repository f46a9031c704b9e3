import dev.understudy.api.HeapState;
import dev.understudy.inbox.Inbox;
import dev.understudy.inbox.Message;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The inbox as a heap service, so that the same check applies to those. */
public final class HeapInbox implements Inbox, HeapState<HeapInbox.State> {
  private final int keep;
  private final Map<String, Long> lastIds = new HashMap<>();
  private final Map<String, List<Message>> oldestFirst = new HashMap<>();

  public record State(Map<String, Long> lastIds, Map<String, List<Message>> oldestFirst) {}

  HeapInbox(int keep) {
    this.keep = keep;
  }

  @Override
  public long append(String user, String body) {
    long id = lastIds.merge(user, 1L, Long::sum);
    List<Message> held = oldestFirst.computeIfAbsent(user, none -> new ArrayList<>());
    held.add(new Message(id, body, false));
    if (held.size() > keep) {
      held.remove(0);
    }
    return id;
  }

  @Override
  public int markRead(String user, long upToId) {
    held(user).replaceAll(each -> each.id() > upToId ? each : new Message(each.id(), each.body(), true));
    return unread(user);
  }

  @Override
  public boolean delete(String user, long id) {
    return held(user).removeIf(each -> each.id() == id);
  }

  @Override
  public List<Message> list(String user, int limit) {
    List<Message> all = held(user);
    List<Message> newest = new ArrayList<>(all.subList(Math.max(0, all.size() - limit), all.size()));
    Collections.reverse(newest);
    return newest;
  }

  @Override
  public int unread(String user) {
    return (int) held(user).stream().filter(each -> !each.read()).count();
  }

  @Override
  public State save() {
    return new State(lastIds, oldestFirst);
  }

  @Override
  public void load(State state) {
    lastIds.putAll(state.lastIds());
    state.oldestFirst().forEach((user, held) -> oldestFirst.put(user, new ArrayList<>(held)));
  }

  private List<Message> held(String user) {
    return oldestFirst.getOrDefault(user, new ArrayList<>());
  }
}
