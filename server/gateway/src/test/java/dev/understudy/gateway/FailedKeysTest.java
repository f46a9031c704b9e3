package dev.understudy.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.RequestId;
import dev.understudy.env.Environment;
import dev.understudy.service.Contract;
import dev.understudy.service.Signature;
import dev.understudy.service.TypedMethod;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FailedKeysTest implements FailedKeys.Pipeline {
  private static final Signature WRITE =
      Contract.of(Docs.class).methods().stream()
          .map(TypedMethod::signature)
          .filter(Signature::write)
          .findFirst()
          .orElseThrow();

  private final ArrayDeque<Runnable> checks = new ArrayDeque<>();
  private final FailedKeys keys = new FailedKeys(environmentThatKeepsTimers(), this);
  private long nowMillis;
  private int position;
  private boolean drained;

  @Test
  void aConnectionStaysOpenWhileItsBacklogIsStillBeingRefused() {
    keys.onFailureOfAnyKey();
    while (position < 9) {
      assertFalse(endsAt(write(null)));
      passASecond();
      assertFalse(drained);
    }
    passASecond();
    assertTrue(drained);
  }

  @Test
  void aBacklogWithIdsIsRefusedHoweverLongItTakesToArrive() {
    failAWrite();
    while (nowMillis < 600_000) {
      assertFalse(endsAt(writeMadeAt(0)));
      passASecond();
    }
    assertFalse(drained);
  }

  @Test
  void theBacklogOfALaterFailureIsRefusedToo() {
    failAWrite();
    while (nowMillis < 18_000) {
      keys.onBacklog();
      passASecond();
    }
    keys.onFailure(writeMadeAt(0), position++);
    assertFalse(endsAt(writeMadeAt(16_000)));
  }

  @Test
  void aProgramThatKeepsMakingWritesGetsANewConnectionInTime() {
    failAWrite();
    assertEquals(11_000, millisUntilANewWriteEndsIt(0));
  }

  @Test
  void soDoesOneWithoutIds() {
    assertTrue(millisUntilDrained(5) < 15_000);
  }

  @Test
  @ExpectedToFail(
      value = "without ids, so many writes look like a backlog",
      withExceptions = AssertionError.class)
  void soDoesABusyOneWithoutIds() {
    assertTrue(millisUntilDrained(5000) < 15_000);
  }

  private long millisUntilDrained(int writesASecond) {
    keys.onFailure(write(null), position++);
    while (!drained) {
      for (int i = 0; i < writesASecond; i++) {
        assertFalse(endsAt(write(null)));
      }
      passASecond();
    }
    return nowMillis;
  }

  @Test
  void aClockThatIsAheadDoesNotMakeABacklogLookNew() {
    assertFalse(keys.isPastBacklog(writeMadeAt(20_000), false, id -> -20_000));
    failAWrite();
    while (nowMillis < 5000) {
      passASecond();
    }
    assertFalse(endsAt(writeMadeAt(20_000)));
    assertTrue(millisUntilANewWriteEndsIt(20_000) < 15_000);
  }

  private long millisUntilANewWriteEndsIt(long aheadMillis) {
    while (!endsAt(writeMadeAt(nowMillis + aheadMillis))) {
      passASecond();
    }
    return nowMillis;
  }

  @Test
  void aLaterFailureHasABacklogOfItsOwn() {
    failAWrite();
    while (nowMillis < 600_000) {
      passASecond();
    }
    keys.onFailureOfAnyKey();
    assertFalse(endsAt(writeMadeAt(nowMillis)));
  }

  /** A timer would keep the whole connection in memory after its client has left. */
  @Test
  void noTimerOutlastsTheRefusals() {
    failAWrite();
    passASecond();
    passASecond();
    assertTrue(checks.isEmpty());
  }

  private void failAWrite() {
    Catalog.Invocation call = writeMadeAt(nowMillis);
    assertTrue(keys.admit(call, false));
    keys.onFailure(call, position++);
  }

  /** Otherwise it must be refused. */
  private boolean endsAt(Catalog.Invocation call) {
    if (keys.isPastBacklog(call, false, id -> nowMillis - id.issuedMillis())) {
      return true;
    }
    assertFalse(keys.admit(call, false));
    keys.onRefused(call, position++);
    return false;
  }

  private Catalog.Invocation writeMadeAt(long millis) {
    return write(new RequestId(1, position, millis));
  }

  private static Catalog.Invocation write(@Nullable RequestId id) {
    return new Catalog.Invocation(WRITE, "d", new byte[0], id);
  }

  private void passASecond() {
    nowMillis += 1000;
    if (!checks.isEmpty()) {
      checks.remove().run();
    }
  }

  private Environment environmentThatKeepsTimers() {
    return (Environment)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Environment.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("nanos")) {
                return nowMillis * 1_000_000;
              }
              checks.add((Runnable) arguments[1]);
              return null;
            });
  }

  @Override
  public long started() {
    return position;
  }

  @Override
  public long answered() {
    return position;
  }

  @Override
  public void drain() {
    drained = true;
  }
}
