package dev.understudy.state.ids;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.state.ids.RequestIds.Verdict;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoneIdsTest {
  private static final int WINDOW_MILLIS = 2000;

  /** A table that has just been read has an array for every client. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void packingChangesNoVerdictWeightOrStoredByte(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    RequestIds packed = new RequestIds(WINDOW_MILLIS);
    RequestIds plain = new RequestIds(WINDOW_MILLIS);
    List<Write> sent = new ArrayList<>();
    Set<Verdict> seen = EnumSet.noneOf(Verdict.class);
    long now = 1_000_000;
    for (int index = 1; index <= 5000; index++) {
      int passed = random.nextInt(1000) == 0 ? 3000 : random.nextInt(20);
      now += passed;
      Write write = draw(random, sent, now);
      sent.add(write);
      Entry entry = new Entry(1, index, now, passed, write);
      packed.advance(entry);
      plain.advance(entry);
      if (index == 2500) {
        packed.useSecondRules();
        plain.useSecondRules();
      }
      Verdict verdict = plain.check(write, now);
      assertEquals(plain.preview(write, now), verdict);
      assertEquals(verdict, packed.check(write, now));
      seen.add(verdict);
      if (verdict == Verdict.NEW) {
        packed.remember(write, now, resultOf(write));
        plain.remember(write, now, resultOf(write));
      } else if (verdict == Verdict.REPEATED) {
        assertArrayEquals(resultOf(write), packed.result(write));
      }
      plain = RequestIds.decode(plain.encode(), WINDOW_MILLIS);
      Write uncommitted = draw(random, sent, now);
      assertEquals(plain.preview(uncommitted, now), packed.preview(uncommitted, now));
      assertEquals(plain.weightBytes(), packed.weightBytes());
      assertArrayEquals(plain.encode(), packed.encode());
    }
    assertEquals(EnumSet.of(Verdict.NEW, Verdict.REPEATED, Verdict.EXPIRED), seen);
  }

  private static Write draw(SplittableRandom random, List<Write> sent, long now) {
    if (sent.isEmpty() || random.nextInt(5) > 0) {
      long issued = now + random.nextInt(-500, 500);
      return new Write(random.nextLong(), random.nextInt(-5, 100), issued, 0, new byte[0]);
    }
    Write old = sent.get(random.nextInt(Math.max(0, sent.size() - 500), sent.size()));
    return random.nextBoolean()
        ? old
        : new Write(old.client(), old.sequence() + 1, now, random.nextInt(2) * 50L, new byte[0]);
  }

  private static byte[] resultOf(Write write) {
    SplittableRandom random = new SplittableRandom(write.client() + write.sequence());
    byte[] result = new byte[random.nextInt(150)];
    random.nextBytes(result);
    return result;
  }
}
