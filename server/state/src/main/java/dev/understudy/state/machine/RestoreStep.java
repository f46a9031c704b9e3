package dev.understudy.state.machine;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import dev.understudy.state.ids.Restoration;
import java.util.List;

/**
 * An operator's command to a store service's partition, which the framework runs in place of the
 * service. As a write it takes effect only if it is the next of its backup. As a read it does
 * nothing. Either way the result is a {@link Standing}.
 *
 * @param number counts from 0, and step 0 takes an empty partition out of service
 * @param last whether it puts the partition back into service, with the backup's request ids
 * @param ids the next bytes of those ids
 */
public record RestoreStep(long backup, long number, boolean last, byte[] ids, List<Run> runs)
    implements SystemCommand {
  /**
   * Stands for the backup in steps that undo any restore under way. They delete the rows that they
   * name, and the last leaves the partition as new. Backups' ids are odd.
   */
  public static final long GIVING_UP = 2;

  /** Rows of one group. */
  public record Run(byte[] group, List<Row> rows) {}

  /** A value that is too long for one step comes in parts, each the first row of its step. */
  public record Row(byte[] key, byte[] value, boolean continues) {}

  /** How far a partition has come, as of the position. The backup is 0 if there was none. */
  public record Standing(Restoration.Stage stage, long backup, long steps, Position position) {
    public static final Codec<Standing> CODEC = Records.codec(Standing.class);
  }

  /** A step that carries no data. */
  public static RestoreStep bare(long backup, long number, boolean last) {
    return new RestoreStep(backup, number, last, new byte[0], List.of());
  }

  public boolean givesUp() {
    return backup == GIVING_UP;
  }
}
