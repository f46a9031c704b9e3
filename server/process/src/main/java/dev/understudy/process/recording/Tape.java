package dev.understudy.process.recording;

import dev.understudy.env.Completion;
import dev.understudy.protocol.wire.Checksums;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Stands between a process and the world. A {@link Recorder} asks the world and writes down what it
 * says. A {@link Player} reads that back, and never calls a supplier.
 */
public interface Tape {
  /** An input. */
  long number(RecordKind item, LongSupplier world);

  /** A longer one. */
  byte[] bytes(RecordKind item, Supplier<byte[]> world);

  /** Something that the process does, by its digest. */
  void output(RecordKind item, long digest);

  /** Registers what the world will call. Its argument is the bytes that it is fired with. */
  Callback expect(boolean repeatedly, Consumer<Decoder> handler);

  /** As {@link Environment#offload}, with -1 for the bulk worker. */
  <T> void offload(int worker, Supplier<T> work, Consumer<T> then);

  /** Does something to the world, or in a replay nothing. */
  void act(Runnable action);

  /** Whether there is no world, so that what it would call back with must be read instead. */
  boolean isReplaying();

  /** A way into the process. */
  interface Callback {
    /** Tells it from the others on this tape. */
    int id();

    void fire(Consumer<Encoder> argument);

    default void fire() {
      fire(out -> {});
    }

    /** It will not be fired again. */
    default void forget() {}
  }

  default Callback expect(Runnable task) {
    return expect(false, in -> task.run());
  }

  /** What to give the world in place of a completion. */
  default Completion completion(Completion done) {
    Callback ended =
        expect(
            false, in -> done.onComplete(in.getBoolean() ? new IOException(in.getString()) : null));
    return failure ->
        ended.fire(
            out -> {
              out.putBoolean(failure != null);
              if (failure != null) {
                out.putString(String.valueOf(failure.getMessage()));
              }
            });
  }

  static long digest(long context, byte[] bytes, int length) {
    return (int) (31 * context + Checksums.of(bytes, 0, length));
  }
}
