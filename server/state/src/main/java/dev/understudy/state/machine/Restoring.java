package dev.understudy.state.machine;

import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.rows.RowLimits;
import dev.understudy.state.ids.RequestIds;
import dev.understudy.state.ids.Restoration;
import dev.understudy.state.ids.Restoration.Stage;
import dev.understudy.state.mail.Marks;
import dev.understudy.state.mail.OutboxTable;
import dev.understudy.state.rows.Changes;
import java.util.Arrays;

/**
 * What the steps of a restore do. The primary turns a step's rows into an ordinary effect, so they
 * are logged, replicated and stored like those of any write.
 */
public final class Restoring {
  private static final byte[] NOTHING = {};

  private Restoring() {}

  /** The answer to a step that does not take effect. */
  public static Effect report(PartitionMachine machine) {
    return new Effect(Effect.Kind.REPEATED, standing(machine.restoration(), machine));
  }

  /** Runs a step on the primary, which must have applied every write that has run. */
  public static Effect run(PartitionMachine machine, RestoreStep step, Write write) {
    Restoration before = machine.restoration();
    boolean isOurs =
        before.stage() == Stage.LOADING && (step.givesUp() || before.backup() == step.backup());
    boolean mayBegin = before.stage() == Stage.EMPTY && !step.givesUp();
    if (!(isOurs || mayBegin) || step.number() != before.steps()) {
      return report(machine);
    }
    try {
      RequestIds after = apply(step, before, 1);
      return changesOf(step, machine, write).toEffect(standing(after.restoration(), machine));
    } catch (MalformedException bad) {
      // Logging it would stop every replica. The operator's command sees that it was not taken.
      return report(machine);
    }
  }

  /** The request ids that a partition has after a step. */
  static RequestIds apply(RestoreStep step, Restoration before, int windowMillis) {
    if (step.givesUp() && step.last()) {
      return new RequestIds(windowMillis);
    }
    RequestIds ids =
        step.last() ? RequestIds.decode(before.ids(), windowMillis) : new RequestIds(windowMillis);
    ids.setWindowMillis(windowMillis);
    ids.setRestoration(step.last() ? before.finished() : before.loaded(step.backup(), step.ids()));
    return ids;
  }

  private static Changes changesOf(RestoreStep step, PartitionMachine machine, Write write) {
    Changes changes = new Changes(write);
    long bytes = 0;
    for (RestoreStep.Run run : step.runs()) {
      for (RestoreStep.Row row : run.rows()) {
        byte[] key = OutboxTable.restoredKey(run.group(), row.key());
        byte[] value = row.value();
        if (row.continues()) {
          byte[] start = machine.rows().rows(run.group()).get(key);
          value = concat(start == null ? NOTHING : start, value);
        }
        bytes += value.length;
        if (Math.max(run.group().length, row.key().length) > RowLimits.MAX_KEY_BYTES
            || value.length > RowLimits.MAX_VALUE_BYTES
            || bytes > Effect.MAX_CHANGE_BYTES / 2) {
          throw new MalformedException("the rows are over a limit");
        }
        if (step.givesUp()) {
          changes.delete(run.group(), row.key());
        } else {
          changes.put(run.group(), key, Marks.restoredValue(run.group(), value));
        }
      }
    }
    return changes;
  }

  private static byte[] concat(byte[] start, byte[] rest) {
    byte[] whole = Arrays.copyOf(start, start.length + rest.length);
    System.arraycopy(rest, 0, whole, start.length, rest.length);
    return whole;
  }

  private static byte[] standing(Restoration of, PartitionMachine machine) {
    return RestoreStep.Standing.CODEC.toBytes(
        new RestoreStep.Standing(of.stage(), of.backup(), of.steps(), machine.position()));
  }
}
