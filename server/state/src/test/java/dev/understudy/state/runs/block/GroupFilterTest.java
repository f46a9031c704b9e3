package dev.understudy.state.runs.block;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Rows;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.RunBuilder;
import dev.understudy.state.runs.file.RunFile;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A filter may say that a run lacks a group only if it does. */
class GroupFilterTest {
  private static final int GROUPS = 3000;

  private final BlockCache cache = new BlockCache(1 << 20);
  private final RunBuilder builder = new RunBuilder(new RunFile(1), new Encoder(0));

  private static KeyBound key(int group) {
    return KeyBound.before(Rows.key(group));
  }

  private Run runOfEveryThirdFrom(int first, int end) {
    builder.style = new RunBuilder.Style(false, false, cache);
    for (int group = first; group < end; group += 3) {
      builder.addRow(key(0), new byte[1], 0, 1);
      builder.endGroup(key(group));
    }
    return builder.endRun(new byte[0], 0, 0, 0);
  }

  private long passing(Run run) {
    return IntStream.range(0, GROUPS)
        .filter(group -> cache.lacking(new Run[] {run}, key(group)) == 0)
        .count();
  }

  @Test
  void eachRunOfAFileRulesOutNearlyAllGroupsButItsOwn() {
    Run[] runs =
        IntStream.range(0, 3)
            .mapToObj(first -> runOfEveryThirdFrom(first, GROUPS))
            .toArray(Run[]::new);
    for (int group = 0; group < GROUPS; group++) {
      assertEquals(0, cache.lacking(runs, key(group)) & 1 << group % 3);
    }
    for (Run run : runs) {
      assertTrue(passing(run) < GROUPS / 3 * 1.03, passing(run) + " pass");
    }
  }

  @Test
  void oneInUseOutlastsTheRingAndAnIdleOneRulesOutNothing() {
    Run used = runOfEveryThirdFrom(0, GROUPS);
    Run idle = runOfEveryThirdFrom(1, GROUPS);
    long passed = passing(used);
    for (int note = 0; note < 100; note++) {
      cache.putNote(note, new byte[50_000], 50_000);
      assertEquals(passed, passing(used));
    }
    assertEquals(GROUPS, passing(idle));
  }

  @Test
  void aRunOfTooManyGroupsHasNone() {
    assertEquals(GROUPS, passing(runOfEveryThirdFrom(0, 300_000)));
  }
}
