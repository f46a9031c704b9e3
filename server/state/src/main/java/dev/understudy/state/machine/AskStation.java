package dev.understudy.state.machine;

import dev.understudy.protocol.Effect;
import dev.understudy.service.rows.SystemRows;
import dev.understudy.state.ids.Restoration;

/** Reads a partition's {@link Station}, whether it is open or not. */
public record AskStation(boolean withSchema) implements SystemCommand {
  public Effect runOn(PartitionMachine machine) {
    Restoration own = machine.restoration();
    SystemRows rows = machine.rows()::rows;
    Station station =
        new Station(
            new Restoration(own.stage(), own.backup(), own.steps(), own.successor()),
            machine.position(),
            Mirrored.in(rows),
            withSchema ? Mirrored.schemaIn(rows) : new byte[0]);
    return new Effect(Effect.Kind.REPEATED, Station.CODEC.toBytes(station));
  }
}
