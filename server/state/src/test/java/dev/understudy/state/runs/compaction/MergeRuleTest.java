package dev.understudy.state.runs.compaction;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.state.runs.compaction.MergeRule.Conditions;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.RunFile;
import dev.understudy.state.runs.file.Tier;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rule on sizes alone, which reach further than any test's files. */
class MergeRuleTest {
  private static final long FLUSH_BYTES = 100_000;
  private static final Conditions ROOMY =
      new Conditions(0, 12, Long.MAX_VALUE, Double.POSITIVE_INFINITY, Long.MAX_VALUE);

  private static Tier run(long bytes, long coveredBytes) {
    RunFile file = new RunFile(1);
    Run.Tally tally = new Run.Tally(1, 0, coveredBytes, 0, false);
    return Tier.of(new Run(file, 0, bytes, 0, 0, tally, Run.Seal.in(file, 0)));
  }

  /** The last is a node of 6 TB that flushes 200 MB at a time. New rows replace old ones. */
  @ParameterizedTest
  @CsvSource({"70, 5, 10", "1000, 7, 15", "30000, 10, 21"})
  void writesAndRunsGrowWithTheLogarithmOfTheSize(int flushes, double mostWrites, int mostRuns) {
    long lowestBytes = flushes * FLUSH_BYTES;
    List<Tier> runs = new ArrayList<>(List.of(run(lowestBytes, 0)));
    Random random = new Random(1);
    long flushed = 0;
    long merged = 0;
    while (flushed < 10 * lowestBytes) {
      runs.add(0, run(FLUSH_BYTES / 2 + random.nextLong(FLUSH_BYTES), 0));
      flushed += runs.get(0).bytes;
      assertTrue(runs.size() <= mostRuns, runs.size() + " runs");
      assertTrue(MergeRule.surplus(runs) < MergeRule.MANY_RUNS);
      for (int due = MergeRule.due(1, runs, ROOMY); due > 0; due = MergeRule.due(1, runs, ROOMY)) {
        long bytes = due == runs.size() ? lowestBytes : Tier.bytesOf(runs.subList(0, due));
        runs.subList(0, due).clear();
        runs.add(0, run(bytes, 0));
        merged += bytes;
      }
    }
    double writes = 1 + (double) merged / (double) flushed;
    assertTrue(writes < mostWrites, writes + " writes");
  }

  @Test
  void aMergeWaitsUntilWhatItKeepsFits() {
    Conditions tight = new Conditions(0, 12, 1500, Double.POSITIVE_INFINITY, Long.MAX_VALUE);
    assertEquals(0, MergeRule.due(1, List.of(run(900, 0), run(1000, 0)), tight));
    assertEquals(2, MergeRule.due(1, List.of(run(900, 900), run(1000, 0)), tight));
  }

  @Test
  void aDiskThatIsShortOfSpaceDropsReplacedRowsSooner() {
    List<Tier> runs = List.of(run(200, 200), run(1000, 0));
    assertEquals(0, MergeRule.due(1, runs, ROOMY));
    assertEquals(2, MergeRule.due(1, runs, new Conditions(0, 12, 1500, 0.1, Long.MAX_VALUE)));
  }

  @Test
  void forAnAbsentReplicaTheOlderTiersGiveBackTheirRoomFirst() {
    Conditions full = new Conditions(0, 12, Long.MAX_VALUE, 0.1, Long.MAX_VALUE);
    List<Tier> runs = List.of(run(20, 0), run(90, 0), run(1000, 0));
    assertEquals(List.of(), MergeRule.choose(Long.MAX_VALUE, 1, runs, 1, ROOMY));
    assertEquals(runs.subList(1, 3), MergeRule.choose(Long.MAX_VALUE, 1, runs, 1, full));
    assertEquals(runs, MergeRule.choose(Long.MAX_VALUE, 1, runs, 2, full));
  }

  @Test
  void aLargeDeleteDoesNotWaitForAnAbsentReplica() {
    List<Tier> runs = List.of(run(20, 900), run(1000, 0));
    Run lowest = runs.get(1).pieces.get(0).run();
    lowest.deadBytes = 100;
    assertEquals(List.of(), MergeRule.choose(Long.MAX_VALUE, 1, runs, 1, ROOMY));
    lowest.deadBytes = 900;
    assertEquals(runs, MergeRule.choose(Long.MAX_VALUE, 1, runs, 1, ROOMY));
  }

  @Test
  void deletionsThatAnErasureLeavesLowestAreMergedAway() {
    RunFile file = new RunFile(1);
    Run.Tally tally = new Run.Tally(1, 0, 0, 0, true);
    Tier only = Tier.of(new Run(file, 0, 1000, 0, 0, tally, Run.Seal.in(file, 0)));

    assertEquals(1, MergeRule.due(1, List.of(only), ROOMY));
    assertFalse(MergeRule.mayStay(only.pieces.get(0), true, 1000));
    assertEquals(0, MergeRule.due(1, List.of(run(1000, 0)), ROOMY));
  }
}
