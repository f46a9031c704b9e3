package dev.understudy.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.Coverage;
import dev.understudy.emulator.Monitor;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Run more with {@code -Draft.seeds=20000}, or one with {@code -Draft.first=N -Draft.seeds=1}. */
class RandomFaultTest {
  private static final long FIRST = Long.getLong("raft.first", 0);
  private static final long SEEDS = Long.getLong("raft.seeds", 200);

  @Test
  void managersAgreeUnderFaultsAndAMajorityGoesOn() {
    Coverage coverage = new Coverage();
    Map<Long, Throwable> failures = new TreeMap<>();
    for (long seed = FIRST; seed < FIRST + SEEDS; seed++) {
      try {
        FaultRun run = new FaultRun(seed);
        if (SEEDS == 1) {
          run.world().monitor(Monitor.printing(System.out::println));
        }
        run.run();
        coverage.addAll(run.world().coverage());
      } catch (AssertionError | RuntimeException failure) {
        failures.put(seed, failure);
      }
    }
    if (!failures.isEmpty()) {
      throw new AssertionError(
          "failed seeds: " + failures.keySet(), failures.values().iterator().next());
    }
    if (SEEDS > 1) {
      System.out.println(coverage.counts());
    }
  }

  @Test
  void withoutRebootsAMajorityNeverWaits() {
    for (long seed = 0; seed < 30; seed++) {
      new FaultRun(seed, false).run();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {292, 374, 486, 680, 803, 1083, 569, 693, 967})
  void aSeedThatOnceFailedPasses(long seed) {
    new FaultRun(seed).run();
  }

  @Test
  void aSeedReplaysExactly() {
    FaultRun first = new FaultRun(7);
    FaultRun second = new FaultRun(7);
    first.run();
    second.run();
    assertEquals(first.world().traceHash(), second.world().traceHash());
  }
}
