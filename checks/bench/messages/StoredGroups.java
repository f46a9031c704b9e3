import dev.understudy.api.Outbox;
import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.api.Text;
import dev.understudy.api.Timers;
import dev.understudy.inbox.Message;
import dev.understudy.inbox.StoredInbox;
import java.nio.charset.StandardCharsets;
import java.time.Clock;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** It drops no message, so that each inbox's count shows any that was lost or doubled. */
public final class StoredGroups implements Groups {
  private static final byte[] LAST = {-1};

  private final Store store;
  private final Outbox<Groups> outbox;
  private final Timers<Groups> timers;
  private final Clock clock;
  private final StoredInbox inbox;

  public StoredGroups(Store store, Outbox<Groups> outbox, Timers<Groups> timers, Clock clock) {
    this.store = store;
    this.outbox = outbox;
    this.timers = timers;
    this.clock = clock;
    inbox = new StoredInbox(store, Integer.MAX_VALUE);
  }

  @Override
  public long append(String user, String body) {
    return inbox.append(user, body);
  }

  public long append(String user, Text body) {
    return inbox.append(user, body);
  }

  @Override
  public int unread(String user) {
    return inbox.unread(user);
  }

  @Override
  public List<String> newest(String user, int limit) {
    return inbox.list(user, limit).stream().map(Message::body).toList();
  }

  @Override
  public void join(String group, List<String> members) {
    Rows rows = store.own("members");
    members.forEach(member -> rows.put(member.getBytes(StandardCharsets.UTF_8), new byte[0]));
  }

  @Override
  public void post(String group, String body) {
    store
        .own("members")
        .ascend(
            new byte[0],
            LAST,
            (member, nothing) -> {
              outbox.send(it -> it.append(new String(member, StandardCharsets.UTF_8), body));
              return true;
            });
  }

  @Override
  public void tell(String user, String other, String body) {
    outbox.send(it -> it.append(other, body));
  }

  @Override
  public void remind(String user, int firstName, int count, long delayMillis) {
    Instant at = clock.instant().plusMillis(delayMillis);
    for (int next = firstName; next < firstName + count; next++) {
      int name = next;
      timers.set("reminder " + name, at, it -> it.ring(user, name, at.toEpochMilli()));
    }
  }

  @Override
  public void ring(String user, int name, long atMillis) {
    store.own("late").put(Rows.key(name), Rows.key(clock.millis() - atMillis));
  }

  @Override
  public List<Long> lateness(String user) {
    List<Long> millis = new ArrayList<>();
    store.own("late").ascend(new byte[0], LAST, (name, late) -> millis.add(Rows.number(late)));
    return millis;
  }
}
