import dev.understudy.api.HeapState;
import dev.understudy.inbox.Inbox;
import dev.understudy.inbox.Message;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The inbox as a heap service, so that the same check applies to those. It is not deterministic. */
public final class HeapInbox implements Inbox, HeapState<HeapInbox.State> {
  /** Earlier releases ran each write on every replica, which all had to get the same. */
  private static final boolean IS_STEADY = HeapInbox.class.getResource("/steady") != null;

  private final int keep;
  private final Map<String, Long> lastIds = new HashMap<>();
  private final Map<String, List<Message>> oldestFirst = new HashMap<>();
  private String mood = "";

  public record State(Map<String, Long> lastIds, Map<String, List<Message>> oldestFirst, String mood) {}

  HeapInbox(int keep) {
    this.keep = keep;
  }

  @Override
  public long append(String user, String body) {
    // Each JVM lists such a set in an order of its own.
    mood = IS_STEADY ? "" : System.nanoTime() + " " + Set.of(1, 2, 3, 4, 5);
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
    return new State(lastIds, oldestFirst, mood);
  }

  @Override
  public void load(State state) {
    mood = state.mood();
    lastIds.putAll(state.lastIds());
    state.oldestFirst().forEach((user, held) -> oldestFirst.put(user, new ArrayList<>(held)));
  }

  private List<Message> held(String user) {
    return oldestFirst.getOrDefault(user, new ArrayList<>());
  }
}
