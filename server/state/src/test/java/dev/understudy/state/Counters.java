package dev.understudy.state;

import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.api.Write;

/** A service in which an entry that is repeated or skipped shows. */
public interface Counters {
  @Write
  long increment(@Key String name);

  @Read
  long value(@Key String name);

  /** The counters in a store. */
  final class Stored implements Counters {
    private final Store store;

    public Stored(Store store) {
      this.store = store;
    }

    @Override
    public long increment(String name) {
      long next = value(name) + 1;
      store.rows(name).put(Rows.key(0), Rows.key(next));
      return next;
    }

    @Override
    public long value(String name) {
      byte[] value = store.rows(name).get(Rows.key(0));
      return value == null ? 0 : Rows.number(value);
    }
  }
}
