import dev.understudy.api.*;
import java.util.UUID;
import java.util.random.RandomGenerator;

public class FiledLetters implements Letters {
  private final Store store;
  private final Outbox<Letters> outbox;
  private final RandomGenerator random;

  public FiledLetters(Store store, Outbox<Letters> outbox, RandomGenerator random) {
    this.store = store;
    this.outbox = outbox;
    this.random = random;
  }

  public void send(String from, String to, String text) {
    outbox.send(letters -> letters.deliver(to, text));
  }

  public void deliver(String user, String text) {
    UUID id = new UUID(random.nextLong(), random.nextLong());
    store.own("letters").put(Text.of(id.toString()).toBytes(), Text.of(text));
    store.own("count").put(Rows.key(0), Rows.key(arrived(user) + 1));
  }

  public long arrived(String user) {
    byte[] count = store.own("count").get(Rows.key(0));
    return count == null ? 0 : Rows.number(count);
  }

  public long filed(String user, String start) {
    long[] found = {0};
    store.own("letters").ascend(new byte[0], new byte[] {-1}, (id, text) -> (found[0] += new String(text).startsWith(start) ? 1 : 0) >= 0);
    return found[0];
  }
}
