package dev.understudy.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.understudy.api.Events;
import dev.understudy.api.HeapState;
import dev.understudy.api.KeepFor;
import dev.understudy.api.Key;
import dev.understudy.api.KeyState;
import dev.understudy.api.Read;
import dev.understudy.api.Store;
import dev.understudy.api.Write;

/** A service that emits what it is told, in each way of keeping state. */
interface Herald {
  /** Afterwards it throws at "throw", and breaks down at "crash". */
  @Write
  int tell(@Key String key, String text, int times);

  @Read
  int tellInARead(@Key String key);

  class Plain implements Herald {
    private final Events<String> events;

    Plain(Events<String> events) {
      this.events = events;
    }

    @Override
    public int tell(String key, String text, int times) {
      for (int i = 0; i < times; i++) {
        events.emit(text);
      }
      return switch (text) {
        case "throw" -> throw new IllegalStateException("thrown");
        case "crash" -> throw new StackOverflowError();
        default -> times;
      };
    }

    @Override
    public int tellInARead(String key) {
      return tell(key, "read", 1);
    }
  }

  final class InAStore extends Plain {
    InAStore(Store unused, @KeepFor(value = 60, unit = SECONDS) Events<String> events) {
      super(events);
    }
  }

  final class Lasting extends Plain {
    Lasting(Store unused, Events<String> events) {
      super(events);
    }
  }

  final class Forgetful extends Plain {
    Forgetful(Store unused, @KeepFor(value = 1, unit = SECONDS) Events<String> events) {
      super(events);
    }
  }

  final class ByKey extends Plain implements KeyState<Integer> {
    ByKey(@KeepFor(value = 60, unit = SECONDS) Events<String> events) {
      super(events);
    }

    @Override
    public Integer save() {
      return 0;
    }

    @Override
    public void load(Integer state) {}
  }

  final class OnTheHeap extends Plain implements HeapState<Integer> {
    OnTheHeap(@KeepFor(value = 60, unit = SECONDS) Events<String> events) {
      super(events);
    }

    @Override
    public Integer save() {
      return 0;
    }

    @Override
    public void load(Integer state) {}
  }
}
