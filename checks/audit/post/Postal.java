import dev.understudy.api.Events;
import dev.understudy.api.GroupsAreKeys;
import dev.understudy.api.Outbox;
import dev.understudy.api.Setting;
import dev.understudy.api.Store;
import dev.understudy.api.Timers;
import dev.understudy.inbox.Inbox;
import dev.understudy.inbox.Message;
import dev.understudy.inbox.StoredInbox;
import java.time.Clock;
import java.util.List;

/**
 * The inbox, in which a user whose name starts with "post-" or "leaver-" keeps every body with its
 * time, emits it, and obeys it: {@code send N USER...}, {@code set N TIMER MILLIS}, {@code cancel N
 * TIMER} or {@code erase N}. So such an inbox is the whole story of its key.
 */
@GroupsAreKeys
public final class Postal implements Inbox {
  private final Store store;
  private final Inbox plain;
  private final Inbox lasting;
  private final Outbox<Inbox> outbox;
  private final Timers<Inbox> timers;
  private final Events<String> events;
  private final Clock clock;

  public Postal(
      Store store,
      Outbox<Inbox> outbox,
      Timers<Inbox> timers,
      Events<String> events,
      Clock clock,
      @Setting(name = "keep", orElse = "1000") int keep) {
    plain = new StoredInbox(store, keep);
    lasting = new StoredInbox(store, Integer.MAX_VALUE);
    this.store = store;
    this.outbox = outbox;
    this.timers = timers;
    this.events = events;
    this.clock = clock;
  }

  private static boolean obeys(String user) {
    return user.startsWith("post-") || user.startsWith("leaver-");
  }

  @Override
  public long append(String user, String body) {
    if (!obeys(user)) {
      return plain.append(user, body);
    }
    String line = clock.millis() + " " + body;
    long id = lasting.append(user, line);
    events.emit(line);
    List<String> words = List.of(body.split(" "));
    String number = words.get(1);
    switch (words.get(0)) {
      case "send" ->
          words.stream().skip(2).forEach(to -> outbox.send(it -> it.append(to, "got " + number + " " + user)));
      case "set" ->
          timers.set(
              words.get(2),
              clock.instant().plusMillis(Long.parseLong(words.get(3))),
              it -> it.append(user, "rang " + number + " " + words.get(2)));
      case "cancel" -> timers.cancel(words.get(2));
      case "erase" -> store.eraseKey();
      default -> {}
    }
    return id;
  }

  @Override
  public List<Message> list(String user, int limit) {
    return (obeys(user) ? lasting : plain).list(user, limit);
  }

  @Override
  public int markRead(String user, long upToId) {
    return plain.markRead(user, upToId);
  }

  @Override
  public boolean delete(String user, long id) {
    return plain.delete(user, id);
  }

  @Override
  public int unread(String user) {
    return plain.unread(user);
  }
}
