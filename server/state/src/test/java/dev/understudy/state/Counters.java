package dev.understudy.state;

import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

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

  /** The counters on the heap. */
  final class Heap implements Counters, HeapState<Map<String, Long>> {
    /** Lets a test make the larger states unloadable. */
    static final AtomicInteger LOADS_AT_MOST = new AtomicInteger(Integer.MAX_VALUE);

    private final Map<String, Long> values = new HashMap<>();

    @Override
    public long increment(String name) {
      return values.merge(name, 1L, Long::sum);
    }

    @Override
    public long value(String name) {
      return values.getOrDefault(name, 0L);
    }

    @Override
    public Map<String, Long> save() {
      return values;
    }

    @Override
    public void load(Map<String, Long> saved) {
      if (saved.size() > LOADS_AT_MOST.get()) {
        throw new IllegalStateException("too many counters");
      }
      values.putAll(saved);
    }
  }
}
