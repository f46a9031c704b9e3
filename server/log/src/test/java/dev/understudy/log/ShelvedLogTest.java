package dev.understudy.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.understudy.emulator.SeededRandom;
import dev.understudy.protocol.LogSummary;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ShelvedLogTest {
  static LongStream seeds() {
    return LongStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aShelvedLogOutlastsCrashesAndTrimmingAndComesBackWhole(long seed) {
    SeededRandom random = new SeededRandom(seed);
    Host host = new Host(seed, LogSettings.TINY).open();
    for (int round = 0; round < 3; round++) {
      host.append(0, 1 + random.nextInt(40));
      host.sync();
      LogSummary old = host.partition(0).summary();
      // A base below the old end stands for a tail that was never committed.
      long base = Math.max(1, old.lastIndex() - 3 + random.nextInt(20));
      long term = old.lastTerm() + 1;
      while (host.log().shelved(0) == null) {
        assertEquals(old, host.partition(0).summary());
        host.log().shelve(0, base, term);
        maybeCrash(host, random);
      }
      for (int left = random.nextInt(3); left > 0; left--) {
        churn(host);
        maybeCrash(host, random);
      }
      assertEquals(base, host.partition(0).lastIndex());
      assertEquals(old, Objects.requireNonNull(host.log().shelved(0)).summary());

      host.partition(0).append(Host.entry(0, base + 1, term));
      while (host.log().shelved(0) != null) {
        host.log().unshelve(0);
        maybeCrash(host, random);
      }
      host.sync();
      maybeCrash(host, random);
      assertEquals(old, host.partition(0).summary());
      assertFalse(host.partition(0).isDamaged());
      assertNull(host.log().shelved(0));
      host.verify(0);
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aShelvedLogIsFilledAndJoinedToTheNewOneThroughCrashesAndTrimming(long seed) {
    SeededRandom random = new SeededRandom(seed);
    Host host = new Host(seed, LogSettings.TINY).open();
    for (int round = 0; round < 3; round++) {
      host.append(0, 1 + random.nextInt(20));
      host.sync();
      long term = host.partition(0).summary().lastTerm();
      long base = host.partition(0).lastIndex() + 1 + random.nextInt(8);
      host.log().shelve(0, base, term);
      host.partition(0).append(Host.entry(0, base + 1, term + 1));
      host.sync();
      for (PartitionLog shelf; (shelf = host.log().shelved(0)) != null; maybeCrash(host, random)) {
        if (shelf.lastIndex() < base) {
          shelf.append(Host.entry(0, shelf.lastIndex() + 1, term));
        } else {
          host.sync();
          host.log().joinShelved(0);
        }
      }
      host.sync();
      if (random.nextBoolean()) {
        churn(host);
      }
      maybeCrash(host, random);

      assertFalse(host.partition(0).isDamaged());
      assertEquals(base + 1, host.verify(0));
    }
  }

  @Test
  void aJoinedLogIsNotDurableUntilTheJoinIs() {
    Host host = new Host(1, LogSettings.TINY).open();
    host.append(0, 3);
    host.sync();
    long term = host.partition(0).summary().lastTerm();
    host.log().shelve(0, 4, term);
    Objects.requireNonNull(host.log().shelved(0)).append(Host.entry(0, 4, term));
    host.sync();

    host.log().joinShelved(0);

    assertEquals(-1, host.partition(0).durableIndex());
    host.sync();
    assertEquals(4, host.partition(0).durableIndex());
  }

  @Test
  void entriesThatAShelfHasYetToSyncDoNotComeBackWithIt() {
    Host host = new Host(1, LogSettings.TINY).open();
    host.append(0, 5);
    host.sync();
    LogSummary old = host.partition(0).summary();
    host.log().shelve(0, 50, old.lastTerm());
    Objects.requireNonNull(host.log().shelved(0)).append(Host.entry(0, 6, old.lastTerm()));

    host.log().unshelve(0);

    assertEquals(old, host.partition(0).summary());
  }

  @Test
  void damageCutsAShelvedLogAndIsReportedToNobody() {
    Host host = new Host(1, LogSettings.TINY).open();
    for (int entry = 0; entry < 10; entry++) {
      host.append(0, 1);
      host.sync();
    }
    host.log().shelve(0, 50, 2);
    host.sync();
    host.damage(0, 6);
    churn(host);

    assertEquals(5, Objects.requireNonNull(host.log().shelved(0)).lastIndex());
    assertEquals(List.of(), host.damaged);
    assertEquals(Set.of(0, 1), host.logged.keySet());
  }

  /** Writes enough elsewhere for every segment to be dropped. */
  private static void churn(Host host) {
    for (int i = 0; i < 150; i++) {
      host.append(1, 10);
      host.sync();
      host.partition(1).checkpointed(host.partition(1).lastIndex());
      host.world.runFor(Duration.ofMillis(50));
    }
  }

  private static void maybeCrash(Host host, SeededRandom random) {
    if (random.nextBoolean()) {
      host.world.runFor(Duration.ofNanos(random.nextInt(2_000_000)));
      host.machine.powerLoss();
      host.open();
    }
  }
}
