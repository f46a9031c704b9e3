package dev.understudy.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Coverage;
import dev.understudy.emulator.SeededRandom;
import dev.understudy.protocol.LogSummary;
import dev.understudy.protocol.Mark;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Random changes, crashes, disk failures and damage, against a model that remembers every state
 * that each log has had since the last one that was known to be durable.
 */
class ModelTest {
  private static final int PARTITIONS = 6;
  private static final int SEEDS = Integer.getInteger("seeds", 150);

  @Test
  void aCrashKeepsEverythingDurableAndInventsNothing() {
    assertReached(
        explore(false),
        "log: carried entries forward",
        "log: recycled a segment",
        "log: the disk failed");
  }

  @Test
  void damageIsNeverSilent() {
    assertReached(
        explore(true), "log: traced damage", "log: a read found damage", "log: damaged identity");
  }

  private static void assertReached(Coverage coverage, String... branches) {
    for (String branch : branches) {
      assertTrue(coverage.counts().getOrDefault(branch, 0L) > 0, branch);
    }
  }

  private static Coverage explore(boolean corrupt) {
    Coverage coverage = new Coverage();
    for (long seed = 0; seed < SEEDS; seed++) {
      Run run = new Run(seed, corrupt);
      try {
        run.play();
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError("seed " + seed, failure);
      }
      coverage.addAll(run.host.world.coverage());
    }
    return coverage;
  }

  private static final class Run {
    final Host host;
    final SeededRandom random;
    final boolean corrupt;
    final List<List<LogSummary>> histories = new ArrayList<>();

    /** The highest index that each partition's base may have. */
    final long[] checkpoints = new long[PARTITIONS];

    long term = 1;

    Run(long seed, boolean corrupt) {
      this.corrupt = corrupt;
      host = new Host(seed, LogSettings.TINY);
      host.world.takeRareBranches(seed % 2 == 0);
      random = new SeededRandom(seed);
    }

    void play() {
      host.open();
      for (int partition = 0; partition < PARTITIONS; partition++) {
        histories.add(new ArrayList<>(List.of(host.partition(partition).summary())));
      }
      for (int step = 0; step < 1500; step++) {
        int partition = Math.min(random.nextInt(PARTITIONS), random.nextInt(PARTITIONS));
        change(partition, host.partition(partition));
        histories.get(partition).add(host.partition(partition).summary());
        if (random.nextInt(3) == 0) {
          pass(Duration.ofNanos(random.nextInt(random.nextInt(40) == 0 ? 400_000_000 : 3_000_000)));
        }
        fault();
      }
      crash();
      for (int partition = 0; partition < PARTITIONS; partition++) {
        host.verify(partition);
      }
    }

    void change(int partition, PartitionLog log) {
      long held = log.lastIndex() - log.baseIndex();
      long floor = Math.min(log.lastIndex(), Math.max(log.baseIndex(), checkpoints[partition]));
      int choice = random.nextInt(400);
      if (choice < 8) {
        log.truncateAfter(Math.max(floor, log.lastIndex() - random.nextInt(10)));
        term++;
      } else if (choice < 10) {
        log.reset(log.lastIndex() + random.nextInt(20) + 1, term++);
        checkpoints[partition] = Math.max(checkpoints[partition], log.baseIndex());
      } else if (choice < 11) {
        host.log().remove(partition);
        term++;
      } else if (choice < 30) {
        log.uncacheThrough(log.lastIndex() - random.nextInt(3));
      } else if (choice < 35) {
        log.retainAfter(random.nextBoolean() ? Long.MAX_VALUE : log.lastIndex());
      } else if (choice < 70 && held > 0) {
        long from = log.baseIndex() + 1 + random.nextLong(held);
        log.read(
            from,
            random.nextInt(4000),
            entries -> {
              assertEquals(from <= log.baseIndex() || from > log.lastIndex(), entries.isEmpty());
              for (int i = 0; i < entries.size(); i++) {
                host.check(partition, from + i, entries.get(i));
                assertEquals(log.termAt(from + i), entries.get(i).term());
              }
            });
      } else {
        for (int left = 1 + random.nextInt(4); left > 0; left--) {
          log.append(Host.entry(partition, log.lastIndex() + 1, term));
        }
      }
    }

    void pass(Duration time) {
      host.world.runFor(time);
      for (int partition : host.checkpointsWanted) {
        // The last partition never checkpoints, like one that waits for a copy.
        long index = host.partition(partition).durableIndex();
        if (partition < PARTITIONS - 1 && index > 0) {
          host.partition(partition).checkpointed(index);
          checkpoints[partition] = Math.max(checkpoints[partition], index);
        }
      }
      host.checkpointsWanted.clear();
      for (int partition : host.damaged) {
        assertTrue(corrupt && host.partition(partition).isDamaged());
        histories.get(partition).add(host.partition(partition).summary());
        term++;
      }
      host.damaged.clear();
      for (int partition = 0; partition < PARTITIONS; partition++) {
        if (host.log().stalledNanos() == 0) {
          PartitionLog log = host.partition(partition);
          assertEquals(log.lastIndex(), log.durableIndex());
          histories.set(partition, new ArrayList<>(List.of(log.summary())));
        }
      }
    }

    void fault() {
      int choice = random.nextInt(1000);
      if (choice < 8) {
        crash();
      } else if (choice < 11) {
        host.drive.failSyncs(1 + random.nextInt(3));
      } else if (choice < 13) {
        host.drive.fill(true);
      } else if (choice < 40) {
        host.drive.heal();
      } else if (choice < 50 && corrupt) {
        host.drive.corrupt();
      }
    }

    void crash() {
      pass(Duration.ofNanos(random.nextInt(1_500_000)));
      Mark mark = host.log().mark();
      List<LogSummary> before = new ArrayList<>();
      long[] durable = new long[PARTITIONS];
      for (int partition = 0; partition < PARTITIONS; partition++) {
        before.add(host.partition(partition).summary());
        durable[partition] = host.partition(partition).durableIndex();
      }
      stop();
      while (random.nextInt(3) == 0) {
        host.beginOpening(Host.NODE);
        host.world.runFor(Duration.ofNanos(random.nextInt(8_000_000)));
        stop();
      }
      host.drive.heal();
      host.open();
      boolean exposed =
          !host.log().self().sameDisk(mark.member())
              || host.log().earlierBoots().stream()
                  .noneMatch(
                      end ->
                          end.member().equals(mark.member()) && end.position() >= mark.position());
      assertFalse(exposed && !corrupt, "the disk looks new or rolled back");
      for (int partition = 0; partition < PARTITIONS; partition++) {
        PartitionLog log = host.partition(partition);
        assertFalse(log.isDamaged() && !corrupt, "flagged without damage");
        if (!exposed && !log.isDamaged()) {
          checkRecovered(partition, log.summary(), before.get(partition), durable[partition]);
        }
        histories.set(partition, new ArrayList<>(List.of(log.summary())));
        log.setDamaged(false);
      }
      host.sync();
      term++;
    }

    void checkRecovered(int partition, LogSummary found, LogSummary before, long durable) {
      String what = "partition " + partition + " recovered " + found + " after " + before;
      assertTrue(found.baseIndex() <= checkpoints[partition], what);
      assertTrue(found.lastIndex() >= durable, what);
      if (durable >= Math.max(found.baseIndex(), before.baseIndex())) {
        assertTrue(found.commonIndex(before) >= durable, what);
      }
      assertTrue(
          histories.get(partition).stream()
              .anyMatch(
                  was ->
                      was.lastIndex() == found.lastIndex()
                          && was.commonIndex(found) == found.lastIndex()),
          what);
    }

    void stop() {
      if (random.nextBoolean()) {
        host.machine.kill();
      } else {
        host.machine.powerLoss();
      }
    }
  }
}
