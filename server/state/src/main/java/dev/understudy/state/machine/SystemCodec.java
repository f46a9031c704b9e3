package dev.understudy.state.machine;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Records;
import dev.understudy.service.consumers.GroupCommand;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A {@link SystemCommand} in bytes: four zeros, four letters for its kind, and its record. */
final class SystemCodec {
  private static final List<Kind<?>> KINDS =
      List.of(
          kind("DLV1", Deliver.class, Deliver.CODEC),
          kind("RST1", RestoreStep.class),
          kind("UPG1", Upgrade.class),
          kind("EXP1", ExpireEvents.class),
          kind(GroupCommand.LETTERS, ManageGroup.class, ManageGroup.CODEC),
          kind("POS1", SavePosition.class),
          kind("REC1", CountRecovery.class),
          kind("OWD1", ReadOwed.class),
          kind("GRS1", ListGroups.class),
          kind("DUE1", ListDue.class),
          kind("LOA1", TryLoad.class),
          kind("CHK1", CheckStates.class),
          kind("VIT1", VisitIfThere.class),
          kind("DUM1", ListDueMessages.class),
          kind("FIR1", Fire.class),
          kind("OFF1", PutOff.class),
          kind("SET1", Settle.class),
          kind("BKL1", ListBacklogs.class),
          kind("PCL1", ListParcels.class),
          kind("FLD1", ListFailed.class),
          kind("PUT1", ListPutOff.class),
          kind("RSV1", ResolveFailed.class),
          kind("RSM1", ResumeTimers.class),
          kind("VIS1", Visit.class),
          kind("JOB1", ReadJob.class),
          kind("JFL1", ListJobFailures.class),
          kind("END1", MarkJob.class),
          kind("LIN1", RunLine.class),
          kind("LNS1", ReadLines.class),
          kind("IMP1", NoteImports.class),
          kind("IML1", ListImports.class),
          kind("KEY1", ReadKey.class),
          kind("ERA1", EraseKey.class),
          kind("MIR1", MirrorStep.class),
          kind("STA1", AskStation.class),
          kind("LMK1", AskLandmarks.class),
          kind("STG1", ReadStaged.class),
          kind("ENL1", Transition.Enlist.class),
          kind("PRO1", Transition.Promote.class),
          kind("PRP1", Transition.PromotePaused.class),
          kind("SEA1", Transition.Seal.class));

  private record Kind<T extends SystemCommand>(long mark, Class<T> type, Codec<T> codec) {
    byte[] encode(SystemCommand command) {
      Encoder out = new Encoder(256).putLong(mark);
      codec.encode(type.cast(command), out);
      return out.toBytes();
    }
  }

  private SystemCodec() {}

  private static <T extends Record & SystemCommand> Kind<T> kind(String letters, Class<T> type) {
    return kind(letters, type, Records.codec(type));
  }

  private static <T extends SystemCommand> Kind<T> kind(
      String letters, Class<T> type, Codec<T> codec) {
    long mark = new Decoder(letters.getBytes(StandardCharsets.US_ASCII)).getInt();
    return new Kind<>(mark << Integer.SIZE, type, codec);
  }

  static boolean isIn(byte[] bytes, int offset, int length) {
    return typeIn(bytes, offset, length) != null;
  }

  static @Nullable Class<?> typeIn(byte[] bytes, int offset, int length) {
    Kind<?> kind =
        length >= Long.BYTES && bytes[offset] == 0
            ? kindOf(new Decoder(bytes, offset, length).getLong())
            : null;
    return kind == null ? null : kind.type;
  }

  static byte[] encode(SystemCommand command) {
    for (Kind<?> kind : KINDS) {
      if (kind.type == command.getClass()) {
        return kind.encode(command);
      }
    }
    throw new IllegalStateException(command.getClass() + " has no letters");
  }

  static SystemCommand decode(Decoder in) {
    return Objects.requireNonNull(kindOf(in.getLong())).codec.decode(in);
  }

  private static @Nullable Kind<?> kindOf(long mark) {
    for (Kind<?> kind : KINDS) {
      if (kind.mark == mark) {
        return kind;
      }
    }
    return null;
  }
}
