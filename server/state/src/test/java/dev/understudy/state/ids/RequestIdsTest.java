package dev.understudy.state.ids;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Rows;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.state.ids.RequestIds.Verdict;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RequestIdsTest {
  private static final int WINDOW = 60_000;
  private static final long HOUR = 3_600_000;

  private RequestIds ids = new RequestIds(WINDOW);
  private long wall = 100 * HOUR;

  @Test
  void aRetryGetsTheFirstResultAlsoOutOfOrder() {
    assertEquals(Verdict.NEW, offer(write(1, 9, wall, 0)));
    assertEquals(Verdict.NEW, offer(write(1, 4, wall, 0)));
    assertEquals(Verdict.REPEATED, offer(write(1, 9, wall, 0)));
    assertEquals(Verdict.REPEATED, offer(write(1, 4, wall, 0)));
    assertEquals(Verdict.NEW, offer(write(2, 4, wall, 0)));
  }

  @Test
  void manyIdsInAnyOrderAreEachNewOnce() {
    Random random = new Random(1);
    Set<List<Long>> seen = new HashSet<>();
    for (int i = 0; i < 20_000; i++) {
      long client = 1L + random.nextInt(2);
      long sequence = 1L + random.nextInt(4000) + ((long) random.nextInt(2) << Integer.SIZE);
      assertEquals(
          seen.add(List.of(client, sequence)) ? Verdict.NEW : Verdict.REPEATED,
          offer(write(client, sequence, 100 * HOUR, 0)));
      if (i == 10_000) {
        pass(WINDOW / 3, WINDOW / 3);
      }
    }
  }

  @Test
  void confirmedResultsAreFoldedIntoAFloor() {
    for (long sequence = 1; sequence <= 100_000; sequence++) {
      offer(write(1, sequence, wall, sequence - 3));
    }
    assertTrue(ids.weightBytes() < 200);
    assertEquals(Verdict.EXPIRED, offer(write(1, 500, wall, 0)));
    assertEquals(Verdict.REPEATED, offer(write(1, 99_998, wall, 0)));
  }

  @Test
  void evictionNeedsBothElapsedAndWallTime() {
    Write first = write(1, 1, wall, 0);
    offer(first);
    wall += HOUR;
    pass(WINDOW / 2, 0);
    assertEquals(Verdict.REPEATED, offer(first), "a jump of the wall clock alone");
    wall -= HOUR;
    pass(WINDOW, 0);
    pass(WINDOW, 0);
    assertEquals(Verdict.REPEATED, offer(first), "elapsed time alone");
    pass(WINDOW, WINDOW + 1);
    assertEquals(Verdict.EXPIRED, offer(first));
    assertEquals(0, ids.weightBytes());
    assertEquals(Verdict.NEW, offer(write(2, 1, first.issuedMillis() + 1, 0)));
  }

  @Test
  void aSweepOfOldClientsKeepsTheHugeResultsOfFreshOnes() {
    Random random = new Random(1);
    for (int old = 0; old < 1000; old++) {
      offer(write(random.nextLong(), 1, wall, 0));
    }
    pass(WINDOW * 3 / 4, WINDOW * 3 / 4);
    List<Write> fresh = random.longs(20).mapToObj(client -> write(client, 1, wall, 0)).toList();
    for (Write write : fresh) {
      assertEquals(Verdict.NEW, ids.check(write, wall));
      ids.remember(write, wall, new byte[512 << 10]);
    }
    Write old = write(new Random(1).nextLong(), 1, 100 * HOUR, 0);
    while (ids.check(old, wall) == Verdict.REPEATED) {
      pass(1000, 1000);
    }

    fresh.forEach(write -> assertEquals(Verdict.REPEATED, ids.check(write, wall)));
  }

  @Test
  void idsFromTheFutureNeitherLockOthersOutNorFillMemory() {
    int refused = 0;
    for (long client = 1; client <= 200_000; client++) {
      refused += offer(write(client, 1, Long.MAX_VALUE, 0)) == Verdict.NO_ROOM ? 1 : 0;
    }
    pass(WINDOW, WINDOW);
    pass(WINDOW, WINDOW);
    assertTrue(refused > 0 && ids.weightBytes() < RequestIds.CROWDED_BYTES / 2 + 100);
    assertEquals(Verdict.REPEATED, offer(write(1, 1, Long.MAX_VALUE, 0)));
    assertEquals(Verdict.NEW, offer(write(-1, 1, wall, 0)));
  }

  @Test
  void aFloodOfIdsShortensTheWindowInsteadOfFillingMemory() {
    long start = wall;
    for (long client = 1; client <= 600_000; client++) {
      assertEquals(Verdict.NEW, offer(write(client, 1, wall, 0)));
      if (client % 20 == 0) {
        pass(1, 1);
      }
    }
    assertTrue(ids.weightBytes() < RequestIds.CROWDED_BYTES * 1.1);
    assertEquals(Verdict.EXPIRED, offer(write(1, 1, start, 0)));
    assertEquals(Verdict.REPEATED, offer(write(560_000, 1, wall - 2000, 0)));
  }

  @Test
  void underAnyClocksNoIdIsAppliedTwiceAndARestoredTableAgrees() {
    for (int seed = 0; seed < 20; seed++) {
      assertEquals(history(seed, false), history(seed, true), "seed " + seed);
    }
  }

  @Test
  void aTableThatWasStoredWithClosedKeysOpensWithItsResults() {
    String storedBy06 =
        "00000000000000800000000000000000010100000000000000000000000000000001000000000000"
            + "00881300000000000000000000190100000000000000881300000000000000000000010000002a00"
            + "03000000000000008002070000000000000070170000000000000800000000000000711700000000"
            + "0000000201881300000000000088130000000000000000000000000080904e";
    ids = RequestIds.decode(HexFormat.of().parseHex(storedBy06), 1);
    assertTrue(ids.usesSecondRules());
    Write held = new Write(1, 1, 5000, 0, new byte[0]);
    assertEquals(Verdict.REPEATED, ids.check(held, 5000));
    assertEquals(42, ids.result(held)[0]);
  }

  private List<Object> history(int seed, boolean restoring) {
    ids = new RequestIds(WINDOW);
    wall = 100 * HOUR;
    Random random = new Random(seed);
    List<Write> sent = new ArrayList<>();
    Set<Long> applied = new HashSet<>();
    List<Object> history = new ArrayList<>();
    for (int step = 0; step < 5000; step++) {
      int elapsed = random.nextInt(1000);
      pass(elapsed, random.nextInt(800) == 0 ? random.nextLong(-HOUR, 2 * HOUR) : elapsed);
      long issued = wall + (random.nextInt(50) == 0 ? random.nextLong(-HOUR, HOUR) : 0);
      long client = random.nextInt(random.nextBoolean() ? 3 : 300);
      sent.add(write(client, step, issued, client == 0 ? 0 : step - random.nextInt(100)));
      int age = random.nextInt(random.nextBoolean() ? 5 : 500);
      Write write = sent.get(Math.max(0, step - age));
      Verdict verdict = offer(write);
      assertTrue(verdict != Verdict.NEW || applied.add(write.sequence()), "seed " + seed);
      history.add(verdict);
      if (restoring && step % 37 == 0) {
        ids = RequestIds.decode(ids.encode(), WINDOW);
      }
    }
    assertTrue(history.containsAll(List.of(Verdict.NEW, Verdict.REPEATED, Verdict.EXPIRED)));
    history.add(HexFormat.of().formatHex(ids.encode()));
    return history;
  }

  private static Write write(long client, long sequence, long issued, long confirmedBelow) {
    return new Write(client, sequence, issued, confirmedBelow, new byte[0]);
  }

  private void pass(long elapsedMillis, long wallMillis) {
    wall += wallMillis;
    ids.advance(new Entry(1, 1, wall, elapsedMillis, null));
  }

  private Verdict offer(Write write) {
    byte[] result = Rows.key(write.client() * 1_000_003 + write.sequence());
    Verdict verdict = ids.check(write, wall);
    if (verdict == Verdict.NEW) {
      ids.remember(write, wall, result);
    } else if (verdict == Verdict.REPEATED) {
      assertArrayEquals(result, ids.result(write));
    }
    return verdict;
  }
}
