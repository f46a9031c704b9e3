package dev.understudy.workload.check;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.ServiceException;
import dev.understudy.client.Outcome;
import dev.understudy.inbox.StoredInbox;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.service.Services;
import dev.understudy.workload.history.Chunks;
import dev.understudy.workload.history.History;
import dev.understudy.workload.history.Request;
import dev.understudy.workload.history.RequestLog;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import org.junit.jupiter.api.Test;

class InboxJudgeTest {
  private final Histories histories = new Histories();

  @Test
  void trueHistoriesPassWithUnknownOutcomesAndFullInboxes() {
    for (int seed = 0; seed < 1500; seed++) {
      histories.requests = 5 + seed % 200;
      histories.keep = seed % 2 == 0 ? 1000 : 1 + seed % 9;
      histories.unknown = seed % 3 == 0 ? 0.1 : 0;
      assertNull(new InboxJudge(histories.keep).judge(histories.make(seed)), "seed " + seed);
    }
  }

  @Test
  void agreesWithTheInboxClassItselfOnHistoriesWithOneChange() {
    assertAgreesOnHistoriesWithOneChange();
  }

  private void assertAgreesOnHistoriesWithOneChange() {
    int rejected = 0;
    for (int seed = 0; seed < 6000; seed++) {
      Random random = new Random(seed);
      histories.requests = 4 + seed % 22;
      histories.keep = seed % 2 == 0 ? 1000 : 1 + seed % 5;
      histories.unknown = seed % 3 == 0 ? 0.15 : 0;
      List<Request> history = histories.make(seed);
      int changed = random.nextInt(history.size());
      history.set(changed, change(history.get(changed), random));
      Finding fast = new InboxJudge(histories.keep).judge(history);
      Finding slow = new ModelJudge(Reruns.unknown(histories.service())).judge(history);
      assertEquals(slow == null, fast == null, "seed " + seed + ": " + fast + " / " + slow);
      assertTrue(fast == null || (fast.certain() && slow.certain()), "seed " + seed);
      rejected += fast == null ? 0 : 1;
    }
    assertTrue(rejected > 1500 && rejected < 5000, rejected + " rejected");
  }

  private static Request change(Request old, Random random) {
    long shift = random.nextBoolean() ? 0 : random.nextInt(12_000) - 6000;
    Object result =
        shift != 0
            ? old.result()
            : old.result() instanceof Long number
                ? (Object) (number + (random.nextBoolean() ? 1 : -1))
                : old.result() instanceof Boolean flag
                    ? (Object) !flag
                    : old.result() instanceof List<?> list && !list.isEmpty()
                        ? list.subList(1, list.size())
                        : old.result();
    Outcome outcome = random.nextInt(10) == 0 ? Outcome.REFUSED : old.outcome();
    return new Request(
        old.client(),
        old.id(),
        old.op(),
        old.key(),
        old.args(),
        old.startNanos() + shift,
        old.endNanos() + shift,
        outcome,
        result,
        null);
  }

  @Test
  void catchesALostWrite() {
    assertCaught("lost write", (planted, step) -> planted.lose = step);
  }

  @Test
  void catchesADoubleApply() {
    assertCaught("applied twice", (planted, step) -> planted.twice = step);
  }

  @Test
  void catchesAStaleRead() {
    histories.delay = 0;
    histories.jitter = 0;
    histories.requests = 500;
    histories.stale = 300;
    Finding finding = new InboxJudge(1000).judge(histories.make(1));
    assertTrue(finding.certain() && finding.message().contains("stale read"), finding.toString());
    assertEquals("r300", finding.requests().get(0).id());
  }

  @Test
  void aBusyKeyIsUnpackedOnce() {
    LongAdder unpacked = new LongAdder();
    Verdict verdict =
        checkBusyKey(
            position -> {
              unpacked.increment();
              return append(position, position + 1L, null);
            });
    assertEquals(List.of(), verdict.findings());
    assertEquals(verdict.requests(), unpacked.sum());
  }

  @Test
  void namesTheRequestsOfABusyKeyThatContradictEachOther() {
    Verdict verdict =
        checkBusyKey(position -> append(position, position == 90_000 ? 8L : position + 1L, null));
    assertEquals(
        List.of("r7", "r90000"),
        verdict.findings().get(0).requests().stream().map(Request::id).toList());
  }

  @Test
  void theFirstDroppedCallOfABusyKeyIsNamedBeforeAnyOtherError() {
    Map<Integer, String> errors =
        Map.of(5, "full", 50_000, ServiceException.DROPPED, 110_000, ServiceException.DROPPED);
    Finding finding =
        checkBusyKey(position -> append(position, position + 1L, errors.get(position)))
            .findings()
            .get(0);
    assertTrue(finding.message().contains("was dropped"), finding.toString());
    assertEquals("r50000", finding.requests().get(0).id());
  }

  /** It has too many requests for the history to keep them unpacked. */
  private static Verdict checkBusyKey(IntFunction<Request> requestAt) {
    int count = 120_000;
    RequestLog log =
        new RequestLog(new Chunks(), (key, position, array, in) -> requestAt.apply(position));
    log.add(RequestLog.beginSeveral("u", count, new Encoder(16)).toBytes(), new Encoder(0), count);
    return new Checker(Services.bind(StoredInbox.class, Map.of()), new Invariants() {})
        .check(new History(List.of(log), Map.of()));
  }

  private static Request append(int position, long id, String error) {
    long start = 2L * position;
    return new Request(
        0, "r" + position, "append", "u", List.of("hi"), start, start + 1, Outcome.OK, id, error);
  }

  @Test
  void ordersThousandsOfOverlappingRequests() {
    overlap();
    assertNull(new InboxJudge(1000).judge(histories.make(1)));
  }

  @Test
  void ordersAKeyThatAlwaysHasAHundredMixedRequestsOpen() {
    histories.requests = 20_000;
    histories.clients = 88;
    histories.delay = 200_000;
    histories.jitter = 20_000;
    for (int seed = 0; seed < 10; seed++) {
      assertNull(new InboxJudge(histories.keep).judge(histories.make(seed)), "seed " + seed);
    }
  }

  /** As the busiest key of a real cluster at its peak: the order of the answers says little. */
  @Test
  void ordersAKeyWithHundredsOfPipelinedRequestsThatAreAnsweredInBatches() {
    pipeline();
    for (int seed = 0; seed < 3; seed++) {
      assertNull(new InboxJudge(histories.keep).judge(histories.make(seed)), "seed " + seed);
    }
  }

  @Test
  void agreesWithTheInboxClassItselfOnPipelinedHistoriesWithOneChange() {
    pipeline();
    histories.batch = 3000;
    assertAgreesOnHistoriesWithOneChange();
  }

  private void pipeline() {
    histories.requests = 20_000;
    histories.clients = 2;
    histories.delay = 0;
    histories.batch = 300_000;
  }

  private void overlap() {
    histories.requests = 6000;
    histories.stalled = 4000;
    histories.clients = 400;
    histories.jitter = 30;
  }

  /** Plants the fault before, among and after 4,000 overlapping requests. */
  private void assertCaught(String words, ObjIntConsumer<Histories> plant) {
    overlap();
    for (int step : new int[] {0, 500, 3000, 5999}) {
      plant.accept(histories, step);
      Finding finding = new InboxJudge(1000).judge(histories.make(step));
      assertTrue(
          finding != null && finding.certain() && finding.message().contains(words),
          step + ": " + finding);
    }
  }
}
