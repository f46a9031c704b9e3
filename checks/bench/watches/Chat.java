import dev.understudy.api.Events;
import dev.understudy.api.Key;
import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.api.Text;
import dev.understudy.api.Write;

/** Stores each user's latest messages, and tells of each. */
public interface Chat {
  @Write
  long post(@Key String user, int call, String text);

  /** The number counts the user's messages. */
  record Posted(long number, int call, String text) {}

  /** The same without events, which shows what they cost. */
  class Silent implements Chat {
    private static final int KEPT = 20;

    private final Store store;

    public Silent(Store store) {
      this.store = store;
    }

    @Override
    public long post(String user, int call, String text) {
      Rows rows = store.rows(user);
      byte[] count = rows.get(Rows.key(KEPT));
      long number = 1 + (count == null ? 0 : Rows.number(count));
      rows.put(Rows.key(KEPT), Rows.key(number));
      rows.put(Rows.key(number % KEPT), Text.of(text));
      return number;
    }
  }

  final class Telling extends Silent {
    private final Events<Posted> events;

    public Telling(Store store, Events<Posted> events) {
      super(store);
      this.events = events;
    }

    @Override
    public long post(String user, int call, String text) {
      long number = super.post(user, call, text);
      events.emit(new Posted(number, call, text));
      return number;
    }
  }
}
