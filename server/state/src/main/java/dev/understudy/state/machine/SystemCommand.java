package dev.understudy.state.machine;

import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.rows.KeyedStore;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A command that a primary runs for the framework. It takes the place of a service's call, in a
 * read or in a {@link Write}, and begins with a mark where that has its method's id. So a node
 * refuses it from a client, as it does any unknown method.
 *
 * <p>It has no request id. Each kind is safe to repeat because of the state that it reads.
 */
public sealed interface SystemCommand
    permits RestoreStep,
        Upgrade,
        ListDue,
        ListDueMessages,
        Fire,
        PutOff,
        ExpireEvents,
        ManageGroup,
        ListGroups,
        ReadOwed,
        SavePosition,
        CountRecovery,
        Deliver,
        Settle,
        Unbundle,
        ListBacklogs,
        ListParcels,
        ListFailed,
        ListPutOff,
        ResolveFailed,
        ResumeTimers,
        Visit,
        VisitIfThere,
        TryLoad,
        CheckStates,
        ReadKey,
        EraseKey,
        ReadJob,
        ListJobFailures,
        MarkJob,
        NoteImports,
        ListImports,
        RunLine,
        ReadLines,
        ListLineJobs,
        MirrorStep,
        ReadStaged,
        Transition,
        AskStation,
        AskLandmarks {
  /** No cluster has this feature level. */
  int NO_LEVEL = Integer.MAX_VALUE;

  /** The feature level from which an operator may send it, or {@link #NO_LEVEL}. */
  default int operatorsLevel(boolean asWrite) {
    return SystemCodec.operatorsLevel(this, asWrite);
  }

  /** The service's call that it runs, if it runs one. */
  default byte @Nullable [] call() {
    return null;
  }

  /**
   * Comes just before that call, as a part of it. It changes the rows so that the call cannot run
   * again, or returns false if they show that it must not run.
   */
  default boolean claim(KeyedStore store) {
    return true;
  }

  default byte[] encode() {
    return SystemCodec.encode(this);
  }

  /** For a request. A slow primary would take it for a retry of any other with the same id. */
  default Write toWrite(RandomGenerator random) {
    return new Write(random.nextLong(), 0, 0, 0, encode());
  }

  /**
   * The write with which a primary logs an encoded command of its own accord. The partition and the
   * cluster stand for its id, so that each has other random numbers: a restored cluster's terms and
   * indexes begin anew.
   */
  static Write writeOf(long cluster, int partition, byte[] command) {
    long sequence = cluster & Long.MAX_VALUE;
    return new Write(partition, sequence, 0, sequence, command);
  }

  static boolean isIn(Write write) {
    return SystemCodec.isIn(write.bytes(), write.offset(), write.length());
  }

  /** The same for one kind, which it tells without decoding. */
  static boolean isIn(Write write, Class<? extends SystemCommand> kind) {
    return SystemCodec.typeIn(write.bytes(), write.offset(), write.length()) == kind;
  }

  /** Null if the write is a service's call. */
  static @Nullable SystemCommand in(Write write) {
    return in(write.bytes(), write.offset(), write.length());
  }

  /** The same for any command. Throws {@link MalformedException} on bad input. */
  static @Nullable SystemCommand in(byte[] bytes, int offset, int length) {
    return SystemCodec.isIn(bytes, offset, length)
        ? SystemCodec.decode(new Decoder(bytes, offset, length))
        : null;
  }

  /** The service's call that an entry's write has run, whoever made it, or null if it ran none. */
  static byte @Nullable [] callOf(Entry entry) {
    Write write = entry.write();
    Effect effect = entry.effect();
    SystemCommand command = write == null ? null : in(write);
    if (command == null) {
      return write == null || write.length() == 0 ? null : write.command();
    }
    return effect == null || effect.result().length == 0 ? null : command.call();
  }
}
