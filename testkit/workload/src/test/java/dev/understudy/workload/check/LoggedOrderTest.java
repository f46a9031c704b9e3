package dev.understudy.workload.check;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.Outcome;
import dev.understudy.client.RequestId;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.service.call.DroppedResults;
import dev.understudy.service.schema.Signature;
import dev.understudy.workload.history.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoggedOrderTest {
  private static final BoundService SERVICE = Services.bind(CheckerTest.HeapCounter.class);
  private static final Signature ADD = SERVICE.description().method("add");
  private static final LoggedWrite MESSAGE = later(100, new byte[] {0});

  /** The amount is also its id. */
  private static Request add(long amount, long start, long end, Outcome outcome) {
    return new Request(
        0, "1-" + amount + "-7", "add", "1", List.of(amount), start, end, outcome, null, null);
  }

  private static Request add(long amount, long start, long end) {
    return add(amount, start, end, Outcome.OK);
  }

  private static Request get(long sum, long start, long end) {
    return new Request(0, "r", "get", "1", List.of(), start, end, Outcome.OK, sum, null);
  }

  private static LoggedWrite logged(long amount) {
    return new LoggedWrite(
        new RequestId(1, amount, 0),
        ADD.encodePlain(List.of(1L, amount)),
        ModelJudge.GUESSED_INPUTS,
        new byte[] {0},
        any -> true);
  }

  private static LoggedWrite later(long amount, byte[] result) {
    return new LoggedWrite(
        null, logged(amount).command(), ModelJudge.GUESSED_INPUTS, result, any -> amount != 0);
  }

  private static String judge(List<LoggedWrite> log, Request... requests) {
    Finding finding = new ModelJudge(Reruns.unknown(SERVICE)).judge(List.of(requests), log, false);
    assertTrue(finding == null || finding.certain());
    return finding == null ? "" : finding.message();
  }

  private static void assertFinds(String start, String found) {
    assertTrue(found.startsWith(start), found);
  }

  @Test
  void aMessageMayTakeEffectAtAnyTimeBetweenItsNeighbours() {
    List<LoggedWrite> log = List.of(logged(1), MESSAGE, logged(2));
    assertEquals(
        "",
        judge(
            log,
            add(1, 0, 10),
            get(1, 11, 12),
            get(101, 13, 14),
            add(2, 20, 30),
            get(101, 29, 40)));
    assertFinds("P2", judge(log, add(1, 0, 10), get(101, 11, 12), get(1, 13, 14), add(2, 20, 30)));
    assertFinds("P2", judge(log, add(1, 0, 10), add(2, 20, 30), get(3, 31, 32)));
  }

  @Test
  void aReadMayBeNeitherStaleNorEarly() {
    assertFinds("P2", judge(List.of(logged(1)), add(1, 10, 20), get(0, 21, 22)));
    assertFinds("P2", judge(List.of(logged(1)), add(1, 10, 20), get(1, 8, 9)));
    assertFinds(
        "P2", judge(List.of(logged(1), MESSAGE), add(1, 10, 20, Outcome.UNKNOWN), get(101, 8, 9)));
  }

  @Test
  void theLogMustFitWhatItsClientsDid() {
    assertFinds("P2", judge(List.of(logged(2), logged(1)), add(1, 0, 10), add(2, 11, 20)));
    assertFinds("P1", judge(List.of(logged(2)), add(1, 0, 10), add(2, 11, 20)));
    assertFinds("P3", judge(List.of(logged(1), logged(1)), add(1, 0, 10)));
    assertFinds("P3", judge(List.of(logged(1)), add(1, 0, 10, Outcome.REFUSED)));
    assertFinds("no client", judge(List.of(logged(1), logged(2)), add(1, 0, 10)));
    assertEquals(
        "", judge(List.of(logged(2), logged(1)), add(1, 0, 10, Outcome.UNKNOWN), add(2, 11, 20)));
  }

  @Test
  void aLaterCallMustBeDueAndFailJustWhereTheModelDoes() {
    assertEquals("", judge(List.of(later(-1, DroppedResults.result("negative"))), get(0, 0, 1)));
    assertFinds(
        "the cluster dropped",
        judge(List.of(later(1, DroppedResults.result("why"))), get(0, 0, 1)));
    assertFinds("only the model", judge(List.of(later(-1, new byte[] {0})), get(0, 0, 1)));
    assertFinds("T1", judge(List.of(later(0, new byte[] {0})), get(0, 0, 1)));
  }
}
