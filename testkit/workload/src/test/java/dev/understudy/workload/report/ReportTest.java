package dev.understudy.workload.report;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReportTest {
  private static Report report(int writes, long waitMillis, Map<String, Double> expect) {
    Measurements measured = new Measurements();
    for (int i = 0; i < writes; i++) {
      measured.onWait(true, 0, waitMillis * 1_000_000, true);
      measured.onAnswerInWindow(true);
    }
    return Report.of(measured, 2_000_000_000, expect, true);
  }

  @Test
  void aLimitMayBeReachedButANullBreaksIt() {
    assertTrue(report(1, 20, Map.of("write_p99_ms", 20.0)).ok());
    assertFalse(report(1, 21, Map.of("write_p99_ms", 20.0)).ok());
    Report repaired = report(1, 1, Map.of("under_replicated_s", 5.0));
    assertEquals(
        List.of("expect: under_replicated_s is null, and the limit is 5"), repaired.violations());
    assertTrue(repaired.with(new ClusterCounts(1, 0, 0, 4.5, 1)).ok());
  }

  @Test
  void eachSecondKeepsItsOwnWaitsThroughAMerge() {
    Measurements late = new Measurements();
    late.onWait(true, 500_000_000, 700_000_000, true);
    late.onWait(true, 2_000_000_000, 300_000_000, false);
    late.onWait(false, 2_000_000_000, 900_000_000, true);
    String merged =
        Report.merge(
                List.of(
                    Report.fromJson(report(999, 8, Map.of()).toJson()),
                    Report.fromJson(Report.of(late, 3_000_000_000L, Map.of(), true).toJson())))
            .toJson();
    assertTrue(merged.contains("\"longest_write_wait_ms_by_s\":[700.0,0.0,300.0]"), merged);
    assertTrue(merged.contains("\"write_p99_ms_by_s\":[8.191,0.0,300.0]"), merged);
  }

  @Test
  void partsMergeThroughJsonAndAreJudgedAsAWhole() {
    Map<String, Double> expect = Map.of("write_p99_ms", 20.0);
    Report slow = Report.fromJson(report(5, 1500, expect).toJson());
    assertFalse(slow.ok());
    Report merged = Report.merge(List.of(Report.fromJson(report(995, 10, expect).toJson()), slow));
    assertTrue(merged.ok(), merged.toText());
    assertEquals(500, merged.number("writes_per_s"));
    assertEquals(5, merged.number("writes_over_1s"));
    assertEquals(1500, merged.number("longest_write_wait_ms"));
    assertEquals(10, merged.number("write_p99_ms"), 0.1);
    Report broken = Report.fromJson(slow.withViolations(List.of("P1")).toJson());
    assertEquals(List.of("P1"), Report.merge(List.of(merged, broken)).violations());
  }
}
