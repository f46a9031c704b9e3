package dev.understudy.gateway;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Environment;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

class FailedKeysTest implements FailedKeys.Pipeline {
  private final ArrayDeque<Runnable> checks = new ArrayDeque<>();
  private boolean drained;

  @Test
  void aConnectionStaysOpenWhileItsBacklogIsStillBeingRefused() {
    FailedKeys keys = new FailedKeys(environmentThatKeepsTimers(), this);
    keys.onFailureOfAnyKey();
    for (int position = 1; position < 10; position++) {
      keys.onRefused(null, position);
      checks.remove().run();
      assertFalse(drained);
    }
    checks.remove().run();
    assertTrue(drained);
  }

  private Environment environmentThatKeepsTimers() {
    return (Environment)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Environment.class},
            (proxy, schedule, arguments) -> {
              checks.add((Runnable) arguments[1]);
              return null;
            });
  }

  @Override
  public long started() {
    return 0;
  }

  @Override
  public long answered() {
    return 0;
  }

  @Override
  public void drain() {
    drained = true;
  }
}
