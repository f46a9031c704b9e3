package dev.understudy.state.calls;

import dev.understudy.api.Rows;
import dev.understudy.protocol.Effect;
import dev.understudy.service.rows.SystemRows;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.rows.Miss;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * A partition's latest rows, for a command that reads many. One miss fetches all that it expects.
 */
final class Reading implements SystemRows {
  private final Runner by;
  private final PartitionMachine machine;
  private final List<Row> expected = new ArrayList<>();

  private record Row(byte[] group, byte[] key) {}

  private Reading(Runner by, PartitionMachine machine) {
    this.by = by;
    this.machine = machine;
  }

  /** The effect of work that gives a result. */
  static Effect of(Runner by, PartitionMachine machine, Function<SystemRows, byte[]> work) {
    Reading reading = new Reading(by, machine);
    try {
      return new Effect(Effect.Kind.RAN, work.apply(reading));
    } catch (Miss miss) {
      reading.expected.forEach(row -> miss.expect(row.group, row.key));
      throw miss;
    }
  }

  @Override
  public List<byte[]> groupNames(byte[] prefix, int limit) {
    return by.instance(machine).rows.names(prefix, limit);
  }

  @Override
  public Rows system(byte[] group) {
    return by.latestRows(machine, group);
  }

  @Override
  public void expect(byte[] group, byte[] key) {
    expected.add(new Row(group, key));
  }
}
