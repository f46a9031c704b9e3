package dev.understudy.simulation;

import dev.understudy.api.Codec;
import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.KeyState;
import dev.understudy.api.Read;
import dev.understudy.api.Store;
import dev.understudy.api.Timers;
import dev.understudy.api.Write;
import java.time.Clock;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A service with timers, in each of the three ways to keep state. */
interface Bell {
  /** It throws or crashes afterwards, if the name says so. */
  @Write
  long set(@Key String key, String name, long delayMillis);

  @Write
  long setMany(@Key String key, int count, Instant at);

  @Write
  long cancel(@Key String key, String name);

  /**
   * Also cancels the timer "victim". It crashes for the name "poison", and takes much room for
   * "grow".
   */
  @Write
  long ring(@Key String key, String name);

  @Read
  List<Ring> rings(@Key String key);

  @Read
  long now(@Key String key);

  record Ring(String name, long millis) {}

  abstract class Base implements Bell {
    private final Timers<Bell> timers;
    private final Clock clock;

    Base(Timers<Bell> timers, Clock clock) {
      this.timers = timers;
      this.clock = clock;
    }

    abstract void keep(String key, List<Ring> rings);

    @Override
    public long set(String key, String name, long delayMillis) {
      timers.set(
          name,
          clock.instant().plusMillis(delayMillis),
          switch (name) {
            case "foreign" -> later -> later.ring("another", name);
            case "read" -> later -> later.rings(key);
            case "half" -> later -> later.ring(key, "\ud800");
            case "nothing" -> later -> {};
            default -> later -> later.ring(key, name);
          });
      if (name.equals("throw")) {
        throw new IllegalStateException("thrown");
      } else if (name.equals("crash")) {
        throw new AssertionError("crashed");
      }
      return clock.millis();
    }

    @Override
    public long setMany(String key, int count, Instant at) {
      for (int i = 0; i < count; i++) {
        timers.set("timer " + i, at, later -> later.cancel(key, "none"));
      }
      return clock.millis();
    }

    @Override
    public long now(String key) {
      return clock.millis();
    }

    @Override
    public long cancel(String key, String name) {
      timers.cancel(name);
      return clock.millis();
    }

    @Override
    public long ring(String key, String name) {
      List<Ring> rings = new ArrayList<>(rings(key));
      rings.addAll(
          Collections.nCopies(name.equals("grow") ? 100 : 1, new Ring(name, clock.millis())));
      keep(key, rings);
      if (name.equals("poison")) {
        throw new AssertionError("poisoned");
      }
      return cancel(key, "victim");
    }
  }

  final class InAStore extends Base {
    private final Store store;
    private final Codec<List<Ring>> codec;

    InAStore(Store store, Codec<List<Ring>> codec, Timers<Bell> timers, Clock clock) {
      super(timers, clock);
      this.store = store;
      this.codec = codec;
    }

    @Override
    void keep(String key, List<Ring> rings) {
      store.own("rings").put(new byte[0], codec.encode(rings));
    }

    @Override
    public List<Ring> rings(String key) {
      byte[] row = store.own("rings").get(new byte[0]);
      return row == null ? List.of() : codec.decode(row);
    }
  }

  abstract class InFields extends Base {
    private final Map<String, List<Ring>> byKey = new HashMap<>();

    InFields(Timers<Bell> timers, Clock clock) {
      super(timers, clock);
    }

    @Override
    void keep(String key, List<Ring> rings) {
      byKey.put(key, rings);
    }

    @Override
    public List<Ring> rings(String key) {
      return byKey.getOrDefault(key, List.of());
    }

    public Map<String, List<Ring>> save() {
      return byKey;
    }

    public void load(Map<String, List<Ring>> state) {
      byKey.putAll(state);
    }
  }

  final class ByKey extends InFields implements KeyState<Map<String, List<Ring>>> {
    ByKey(Timers<Bell> timers, Clock clock) {
      super(timers, clock);
    }
  }

  final class OnTheHeap extends InFields implements HeapState<Map<String, List<Ring>>> {
    OnTheHeap(Timers<Bell> timers, Clock clock) {
      super(timers, clock);
    }
  }
}
