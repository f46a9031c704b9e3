package dev.understudy.process.recording;

import dev.understudy.process.support.Blocks;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.protocol.wire.Records;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives a process the inputs of its recording, one event at a time, and checks its outputs. */
@SuppressWarnings("EnumOrdinal")
public final class Player implements Tape, AutoCloseable {
  public final Path file;
  public final Setup.Head head;
  private final InputStream stream;
  private final Map<Integer, Consumer<Decoder>> handlers = new HashMap<>();
  private Strip strip = new Strip(new Decoder(new byte[0]));
  private int callbacks;
  private long firstNanos;
  private long nanos;
  private @Nullable String difference;
  public long events;
  public long outputs;

  /** How often work had been too slow for its loop to wait. */
  public long overlaps;

  /** Why a replay has stopped. */
  public sealed interface Ending {}

  public record Finished(String reason) implements Ending {}

  /** The recorded process stopped at the same place. */
  public record Crashed(Throwable cause) implements Ending {}

  public record Differed(String how, Throwable where) implements Ending {}

  /** Unwinds the code under replay. */
  public static final class Unwinding extends Error {
    private static final long serialVersionUID = 1;

    public Unwinding(String reason) {
      super(reason);
    }
  }

  private record Strip(Decoder in, long[] last) {
    Strip(Decoder in) {
      this(in, new long[RecordKind.ALL.length]);
    }

    RecordKind peek() {
      return in.remaining() == 0
          ? RecordKind.EVENT
          : Records.choose(RecordKind.ALL, in.array()[in.position()]);
    }
  }

  public Player(Path file) throws IOException {
    this.file = file;
    stream = RecordingFile.open(file);
    byte[] first = Blocks.next(stream, file);
    try {
      head = Setup.Head.CODEC.fromBytes(first == null ? new byte[0] : first);
    } catch (MalformedException bad) {
      throw new IllegalArgumentException(file + " is cut short, or is from another build", bad);
    }
  }

  /** The time since the recording began, as of the last reading of the clock. */
  public long elapsedNanos() {
    return nanos - firstNanos;
  }

  public long nanos() {
    return nanos;
  }

  /** Runs the next event. Returns null if there may be more. */
  public @Nullable Ending step() throws IOException {
    while (strip.in.remaining() == 0) {
      byte[] block = Blocks.next(stream, file);
      if (block == null) {
        return new Finished("the process was stopped, or still runs");
      }
      strip = new Strip(new Decoder(block));
    }
    Decoder in = strip.in;
    if (in.getByte() == RecordKind.END.ordinal()) {
      return new Finished(in.getString());
    }
    events++;
    Consumer<Decoder> handler = handlers.get(in.getVarInt());
    int length = in.getInt();
    try {
      if (handler == null) {
        throw differ("the recording has a callback that this code does not expect");
      }
      handler.accept(new Decoder(in.array(), in.skip(length), length));
      requireNext(RecordKind.EVENT);
      return null;
    } catch (RuntimeException | Error thrown) {
      if (difference == null && (thrown instanceof Unwinding || strip.peek() == RecordKind.CRASH)) {
        return new Crashed(thrown);
      }
      return new Differed(difference != null ? difference : mismatch(RecordKind.CRASH), thrown);
    }
  }

  /** A service may have caught an earlier difference, which is why that is remembered. */
  private void requireNext(RecordKind item) {
    RecordKind next = strip.peek() == RecordKind.END ? RecordKind.EVENT : strip.peek();
    if (next != item || difference != null) {
      throw differ(mismatch(item));
    }
  }

  private String mismatch(RecordKind item) {
    String recorded = strip.peek().action;
    if (strip.peek() == RecordKind.CRASH) {
      Decoder rest = strip.in.fork();
      rest.getByte();
      recorded += " with " + rest.getString();
    }
    return "this code goes on to %s, where the recorded process went on to %s"
        .formatted(item.action, recorded);
  }

  private Unwinding differ(String how) {
    difference = difference == null ? how : difference;
    return new Unwinding(difference);
  }

  private Decoder take(RecordKind item) {
    requireNext(item);
    strip.in.getByte();
    return strip.in;
  }

  @Override
  public long number(RecordKind item, LongSupplier world) {
    long value = strip.last[item.ordinal()] + take(item).getSigned();
    strip.last[item.ordinal()] = value;
    if (item == RecordKind.NANOS) {
      firstNanos = firstNanos == 0 ? value : firstNanos;
      nanos = Math.max(nanos, value);
    }
    return value;
  }

  @Override
  public byte[] bytes(RecordKind item, Supplier<byte[]> world) {
    return take(item).getBytes();
  }

  @Override
  public void output(RecordKind item, long digest) {
    if (take(item).getSigned() != digest) {
      throw differ(
          "this code goes on to " + item.action + " as recorded, but not with the same contents");
    }
    outputs++;
  }

  @Override
  public Callback expect(boolean repeatedly, Consumer<Decoder> handler) {
    int id = callbacks++;
    handlers.put(id, repeatedly ? handler : handler.andThen(in -> handlers.remove(id)));
    return new Callback() {
      @Override
      public int id() {
        return id;
      }

      @Override
      public void fire(Consumer<Encoder> argument) {
        throw new IllegalStateException("only the recording fires callbacks");
      }

      @Override
      public void forget() {
        handlers.remove(id);
      }
    };
  }

  @Override
  public <T> void offload(int worker, Supplier<T> work, Consumer<T> then) {
    List<T> result = new ArrayList<>(1);
    expect(
        false,
        in -> {
          overlaps += in.getBoolean() ? 1 : 0;
          Strip ofLoop = strip;
          strip = new Strip(in);
          try {
            result.add(work.get());
            requireNext(RecordKind.EVENT);
          } finally {
            strip = ofLoop;
          }
        });
    expect(() -> then.accept(result.get(0)));
  }

  @Override
  public void act(Runnable action) {}

  @Override
  public boolean isReplaying() {
    return true;
  }

  @Override
  public void close() throws IOException {
    stream.close();
  }
}
