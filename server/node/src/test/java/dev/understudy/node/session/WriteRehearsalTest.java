package dev.understudy.node.session;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Key;
import dev.understudy.api.KeyState;
import dev.understudy.api.Write;
import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.service.Service;
import dev.understudy.service.Services;
import dev.understudy.state.saved.Saving;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** In the emulator a service's code takes no time, so this has a clock that each load moves. */
class WriteRehearsalTest {
  private static final AtomicLong NANOS = new AtomicLong();
  private static final long LOAD_NANOS = Duration.ofMillis(10).toNanos();

  private long longestJobNanos;

  interface Counter {
    @Write
    void count(@Key String key);
  }

  static final class Slow implements Counter, KeyState<Long> {
    private long count;

    @Override
    public void count(String key) {
      count++;
    }

    @Override
    public Long save() {
      return count;
    }

    @Override
    public void load(Long saved) {
      NANOS.addAndGet(LOAD_NANOS);
      count = saved;
    }
  }

  @SuppressWarnings("unchecked") // The result is handed on as it is.
  private @Nullable Object asEnvironment(Object proxy, Method method, Object[] arguments) {
    return switch (method.getName()) {
      case "nanos" -> NANOS.get();
      case "schedule" -> (Timer) () -> {};
      case "offloadBulk" -> {
        long beganNanos = NANOS.get();
        Object result = ((Supplier<?>) arguments[0]).get();
        longestJobNanos = Math.max(longestJobNanos, NANOS.get() - beganNanos);
        ((Consumer<Object>) arguments[1]).accept(result);
        yield null;
      }
      default -> throw new AssertionError(method);
    };
  }

  @Test
  void manyStatesAreAllCheckedInShortTurns() {
    Service code = Services.bind(Slow.class);
    byte[] state = Saving.save(Saving.openAlone(code, ""));
    Saving.rehearseWrite(code, state);
    long nanosOfOne = NANOS.getAndSet(0);
    Environment env =
        (Environment)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Environment.class},
                this::asEnvironment);
    List<Boolean> wantsMore = new ArrayList<>();

    new WriteRehearsal(env, code, Duration.ofSeconds(5).toNanos(), 0, () -> {})
        .onKeyStates(Collections.nCopies(101, state), wantsMore::add);

    assertEquals(List.of(true), wantsMore);
    assertEquals(101 * nanosOfOne, NANOS.get());
    assertTrue(longestJobNanos <= 10 * LOAD_NANOS, longestJobNanos + " ns");
  }
}
