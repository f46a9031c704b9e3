package dev.understudy.state.machine;

import dev.understudy.protocol.Effect;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads entries that a partition's history is known to have: the last before each term that
 * {@linkplain dev.understudy.protocol.IdRules#followsDoubt followed a doubt}, and its very last.
 */
public record AskLandmarks() implements SystemCommand {
  public static final Codec<List<EntryId>> RESULT = Records.listOf(Records.codec(EntryId.class));

  public Effect runOn(PartitionMachine machine) {
    List<EntryId> known = new ArrayList<>(machine.landmarks());
    known.add(new EntryId(machine.position().term(), machine.position().index()));
    return new Effect(Effect.Kind.REPEATED, RESULT.toBytes(known));
  }
}
