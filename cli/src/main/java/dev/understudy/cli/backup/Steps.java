package dev.understudy.cli.backup;

import dev.understudy.state.archive.ChangesSinceSave;
import dev.understudy.state.machine.RestoreStep;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** Cuts a partition's state into numbered steps. The same state always gives the same steps. */
final class Steps implements ChangesSinceSave.RowTaker {
  static final int STEP_BYTES = 256 << 10;
  private static final int ROW_BYTES = 8;

  private final long backup;
  private final ObjIntConsumer<RestoreStep> taker;
  private List<RestoreStep.Run> runs = new ArrayList<>();
  private int bytes;
  private long number;

  /** The taker gets each step, and about its size. */
  Steps(long backup, ObjIntConsumer<RestoreStep> taker) {
    // Step 0 has no data.
    this(backup, 1, taker);
  }

  Steps(long backup, long firstNumber, ObjIntConsumer<RestoreStep> taker) {
    number = firstNumber;
    this.backup = backup;
    this.taker = taker;
  }

  @Override
  public void accept(byte[] group, byte[] key, byte[] value) {
    int at = 0;
    do {
      if (runs.isEmpty() || !Arrays.equals(runs.get(runs.size() - 1).group(), group)) {
        runs.add(new RestoreStep.Run(group, new ArrayList<>()));
        bytes += ROW_BYTES + group.length;
      }
      byte[] part = partOf(value, at);
      runs.get(runs.size() - 1).rows().add(new RestoreStep.Row(key, part, at > 0));
      bytes += ROW_BYTES + key.length + part.length;
      at += part.length;
      if (bytes >= STEP_BYTES) {
        give(new byte[0]);
      }
    } while (at < value.length);
  }

  /** Gives the last rows and the request ids, and returns the number that comes next. */
  long end(byte[] ids) {
    int at = 0;
    do {
      give(partOf(ids, at));
      at += STEP_BYTES;
    } while (at < ids.length);
    return number;
  }

  private static byte[] partOf(byte[] whole, int from) {
    return Arrays.copyOfRange(whole, from, Math.min(whole.length, from + STEP_BYTES));
  }

  private void give(byte[] ids) {
    taker.accept(new RestoreStep(backup, number++, false, ids, runs), bytes + ids.length);
    runs = new ArrayList<>();
    bytes = 0;
  }
}
