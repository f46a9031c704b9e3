package dev.understudy.state.machine;

import dev.understudy.protocol.Effect;

/** Reads the first {@link StagedCopy.Piece} from a number on. A primary asks only itself. */
public record ReadStaged(long from) implements SystemCommand {
  public Effect runOn(PartitionMachine machine) {
    return new Effect(Effect.Kind.REPEATED, StagedCopy.firstPieceIn(machine.rows()::rows, from));
  }
}
