package dev.understudy.state.machine;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.protocol.wire.Records;
import dev.understudy.service.consumers.GroupCommand;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A {@link SystemCommand} in bytes: four zeros, four letters for its kind, and its record. The
 * table also says which kinds an operator may send.
 */
final class SystemCodec {
  private static final List<Kind<?>> KINDS =
      List.of(
          kind("DLV1", Deliver.class, Deliver.CODEC),
          kind("RST1", RestoreStep.class).operatorsRead().operatorsWrite(Levels.FIRST),
          kind("UPG1", Upgrade.class),
          kind("EXP1", ExpireEvents.class),
          kind(GroupCommand.LETTERS, ManageGroup.class, ManageGroup.CODEC),
          kind("POS1", SavePosition.class),
          kind("REC1", CountRecovery.class),
          kind("OWD1", ReadOwed.class),
          kind("GRS1", ListGroups.class),
          kind("DUE1", ListDue.class),
          kind("LOA1", TryLoad.class).operatorsRead(),
          kind("CHK1", CheckStates.class).operatorsRead(),
          kind("VIT1", VisitIfThere.class).operatorsWrite(Levels.FIRST),
          kind("DUM1", ListDueMessages.class),
          kind("FIR1", Fire.class),
          kind("OFF1", PutOff.class),
          kind("SET1", Settle.class),
          kind("UNB1", Unbundle.class),
          kind("BKL1", ListBacklogs.class),
          kind("PCL1", ListParcels.class),
          kind("FLD1", ListFailed.class).operatorsRead(),
          kind("PUT1", ListPutOff.class).operatorsRead(),
          kind("RSV1", ResolveFailed.class).operatorsWrite(Levels.FIRST),
          kind("RSM1", ResumeTimers.class).operatorsWrite(Levels.FIRST),
          kind("VIS1", Visit.class).operatorsWrite(Levels.FIRST),
          kind("JOB1", ReadJob.class).operatorsRead(),
          kind("JFL1", ListJobFailures.class).operatorsRead(),
          kind("END1", MarkJob.class).operatorsWrite(Levels.FIRST),
          kind("LIN1", RunLine.class, RunLine.CODEC).operatorsWrite(Levels.THIRD),
          kind("LNJ1", ListLineJobs.class).operatorsRead(),
          kind("LNS1", ReadLines.class).operatorsRead(),
          kind("IMP1", NoteImports.class).operatorsWrite(Levels.THIRD),
          kind("IML1", ListImports.class).operatorsRead(),
          kind("KEY1", ReadKey.class).operatorsRead(),
          kind("ERA1", EraseKey.class).operatorsWrite(Levels.THIRD),
          kind("MIR1", MirrorStep.class),
          kind("STA1", AskStation.class).operatorsRead(),
          kind("LMK1", AskLandmarks.class),
          kind("STG1", ReadStaged.class),
          kind("ENL1", Transition.Enlist.class).operatorsWrite(Levels.FIRST),
          kind("PRO1", Transition.Promote.class).operatorsWrite(Levels.FIRST),
          kind("PRP1", Transition.PromotePaused.class).operatorsWrite(Levels.FIRST),
          kind("SEA1", Transition.Seal.class).operatorsWrite(Levels.FIRST));

  private record Kind<T extends SystemCommand>(
      long mark, Class<T> type, Codec<T> codec, int readLevel, int writeLevel) {
    Kind<T> operatorsRead() {
      return new Kind<>(mark, type, codec, Levels.FIRST, writeLevel);
    }

    Kind<T> operatorsWrite(int fromLevel) {
      return new Kind<>(mark, type, codec, readLevel, fromLevel);
    }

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
    return new Kind<>(
        mark << Integer.SIZE, type, codec, SystemCommand.NO_LEVEL, SystemCommand.NO_LEVEL);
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
    return kindOf(command).encode(command);
  }

  static int operatorsLevel(SystemCommand command, boolean isWrite) {
    Kind<?> kind = kindOf(command);
    return isWrite ? kind.writeLevel : kind.readLevel;
  }

  static SystemCommand decode(Decoder in) {
    return Objects.requireNonNull(kindOf(in.getLong())).codec.decode(in);
  }

  private static Kind<?> kindOf(SystemCommand command) {
    for (Kind<?> kind : KINDS) {
      if (kind.type == command.getClass()) {
        return kind;
      }
    }
    throw new IllegalStateException(command.getClass() + " has no letters");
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
