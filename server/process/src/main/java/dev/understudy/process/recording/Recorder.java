package dev.understudy.process.recording;

import dev.understudy.env.Environment;
import dev.understudy.env.LeftThread;
import dev.understudy.process.ProcessRole;
import dev.understudy.process.support.Blocks;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes a loop's recording, from its start until it is full. Only calls that are made within a
 * recorded event or work are on the record, and any other passes straight through.
 *
 * <p>A loop and its workers share a few flags and tallies, and no recording could tell which value
 * each of them saw. So while it records, they take turns: the loop waits for each piece of work.
 * That costs speed, which is why it is off by default: see journal/replay.md.
 */
@SuppressWarnings("EnumOrdinal")
public final class Recorder implements Tape {
  private static final long WRITE_DELAY_NANOS = 5_000_000;

  /** The loop waits in slices, so that a pause of the process does not use up its patience. */
  private static final int PATIENCE_SLICES = 25;

  private static final long SLICE_MILLIS = 10;

  private final Environment world;
  private final Executor loop;
  private final Path file;
  private final OutputStream out;
  private final long mostBytes;

  @SuppressWarnings("ThreadLocalUsage") // A process has one recorder for each loop, for good.
  private final ThreadLocal<@Nullable Strip> current = new ThreadLocal<>();

  private Strip block = new Strip();
  private int eventStart;
  private long writtenBytes;
  private int callbacks;
  private boolean writeDue;
  private volatile boolean ended;

  /** A run of items. A number is written as its difference from the last of its kind. */
  private static final class Strip {
    final Encoder out = new Encoder(256);
    final long[] last = new long[RecordKind.ALL.length];
  }

  private Recorder(Environment world, Executor loop, Path file, long mostBytes) throws IOException {
    this.world = world;
    this.loop = loop;
    this.file = file;
    this.mostBytes = mostBytes;
    out = RecordingFile.create(file);
  }

  /** Starts a program on its loop, with a new recording in the directory. */
  public static ProcessRole start(
      Program program,
      String name,
      Environment world,
      Executor loop,
      Path directory,
      long mostBytes) {
    Setup.Head head = new Setup.Head(name, System.currentTimeMillis(), program.setup());
    Recorder recorder;
    try {
      String fileName = name.replace(':', '-') + "-" + head.wallMillis() + RecordingFile.SUFFIX;
      recorder =
          new Recorder(
              world, loop, Files.createDirectories(directory).resolve(fileName), mostBytes);
      byte[] first = Setup.Head.CODEC.toBytes(head);
      Blocks.append(recorder.out, first, first.length);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    recorder.current.set(recorder.block);
    TapedRole role = new TapedRole(recorder, recorder.new Recorded(), program, null);
    recorder.current.remove();
    role.start.fire();
    return role;
  }

  @Override
  public long number(RecordKind item, LongSupplier source) {
    long value = source.getAsLong();
    Strip strip = current.get();
    if (strip != null) {
      strip.out.putByte(item.ordinal()).putSigned(value - strip.last[item.ordinal()]);
      strip.last[item.ordinal()] = value;
    }
    return value;
  }

  @Override
  public byte[] bytes(RecordKind item, Supplier<byte[]> source) {
    byte[] value = source.get();
    Strip strip = current.get();
    if (strip != null) {
      strip.out.putByte(item.ordinal()).putBytes(value);
    }
    return value;
  }

  @Override
  public void output(RecordKind item, long digest) {
    Strip strip = current.get();
    if (strip != null) {
      strip.out.putByte(item.ordinal()).putSigned(digest);
    }
  }

  @Override
  public void act(Runnable action) {
    action.run();
  }

  @Override
  public boolean isReplaying() {
    return false;
  }

  @Override
  public Callback expect(boolean repeatedly, Consumer<Decoder> handler) {
    int id = current.get() == null ? -1 : callbacks++;
    return new Callback() {
      @Override
      public int id() {
        return id;
      }

      @Override
      public void fire(Consumer<Encoder> argument) {
        if (id >= 0 && current.get() != null) {
          end("a callback came from within another");
        }
        if (id < 0 || ended) {
          Encoder bytes = new Encoder(0);
          argument.accept(bytes);
          handler.accept(new Decoder(bytes.array(), 0, bytes.length()));
        } else {
          runEvent(id, argument, handler);
        }
      }
    };
  }

  private void runEvent(int id, Consumer<Encoder> argument, Consumer<Decoder> handler) {
    Encoder bytes = block.out;
    int start = bytes.putByte(RecordKind.EVENT.ordinal()).putVar(id).putInt(0).length();
    argument.accept(bytes);
    bytes.setInt(start - Integer.BYTES, bytes.length() - start);
    current.set(block);
    try {
      handler.accept(new Decoder(bytes.array(), start, bytes.length() - start));
    } catch (RuntimeException | Error crash) {
      bytes(RecordKind.CRASH, () -> crash.toString().getBytes(StandardCharsets.UTF_8));
      write();
      throw crash;
    } finally {
      current.set(null);
    }
    eventStart = bytes.length();
    if (ended) {
      return;
    } else if (writtenBytes + eventStart > mostBytes) {
      end("it reached its size limit");
    } else if (!writeDue) {
      writeDue = true;
      world.schedule(WRITE_DELAY_NANOS, this::write);
    }
  }

  private void write() {
    writeDue = false;
    if (!ended) {
      try {
        Blocks.append(out, block.out.array(), block.out.length());
      } catch (IOException failure) {
        stop("it cannot be written: " + failure.getMessage());
      }
      writtenBytes += block.out.length();
      block.out.clear();
      Arrays.fill(block.last, 0);
      eventStart = 0;
    }
  }

  /** An event that is under way is left out. */
  private void end(String reason) {
    if (!ended) {
      Strip last = new Strip();
      last.out
          .putRaw(block.out.array(), 0, eventStart)
          .putByte(RecordKind.END.ordinal())
          .putString(reason);
      block = last;
      write();
      stop(reason);
    }
  }

  private void stop(String reason) {
    current.remove();
    if (!ended) {
      ended = true;
      world.log(
          Environment.Level.WARN, "The recording " + file + " has ended, since " + reason + ".");
    }
  }

  @Override
  public <T> void offload(int worker, Supplier<T> work, Consumer<T> then) {
    if (current.get() == null) {
      send(worker, work, then);
    } else {
      Job<T> job = new Job<>(work, then, worker >= 0);
      send(worker, job::run, Job::onReturned);
    }
  }

  private <T> void send(int worker, Supplier<T> work, Consumer<T> then) {
    if (worker < 0) {
      world.offloadBulk(work, then);
    } else {
      world.offload(worker, work, then);
    }
  }

  /** Work is two events: one for having run, with all that it read, and one for its result. */
  private final class Job<T> {
    private final Supplier<T> work;
    private final boolean takesTurns;
    private final Callback ran;
    private final Callback returned;
    private final Strip strip = new Strip();
    private final CompletableFuture<Boolean> turn = new CompletableFuture<>();
    private final CountDownLatch done = new CountDownLatch(1);
    private @Nullable T result;
    private @Nullable Throwable failure;
    private boolean isOnTape;

    /** Bulk work shares nothing with the loop, so it need not take turns. */
    Job(Supplier<T> work, Consumer<T> then, boolean takesTurns) {
      this.work = work;
      this.takesTurns = takesTurns;
      ran = expect(this::rethrow);
      returned = expect(() -> then.accept(result));
    }

    Job<T> run() {
      if (takesTurns && !ended) {
        loop.execute(this::lendTurn);
        turn.join();
      }
      current.set(ended ? null : strip);
      try {
        result = work.get();
      } catch (RuntimeException | Error thrown) {
        failure = thrown;
      }
      current.set(null);
      done.countDown();
      return this;
    }

    /** Work that is stuck must not stop the loop, so that goes on beside it in the end. */
    private void lendTurn() {
      turn.complete(true);
      try {
        for (int slice = 0; slice < PATIENCE_SLICES && !ended && !isOnTape; slice++) {
          if (done.await(SLICE_MILLIS, TimeUnit.MILLISECONDS)) {
            putOnTape(false);
          }
        }
      } catch (InterruptedException interrupted) {
        Thread.currentThread().interrupt();
      }
    }

    void onReturned() {
      if (!isOnTape) {
        putOnTape(takesTurns);
      }
      returned.fire();
    }

    private void putOnTape(boolean overlapped) {
      isOnTape = true;
      ran.fire(out -> out.putBoolean(overlapped).putRaw(strip.out.array(), 0, strip.out.length()));
    }

    private void rethrow() {
      if (failure instanceof RuntimeException exception) {
        throw exception;
      } else if (failure instanceof Error error) {
        throw error;
      }
    }
  }

  private final class Recorded extends TapedEnvironment {
    Recorded() {
      super(Recorder.this);
    }

    @Override
    protected Environment world() {
      return world;
    }

    @Override
    protected void onHalt(String reason) {
      write();
      world.halt(reason);
    }

    @Override
    public @Nullable LeftThread replaceWorker(int worker) {
      end("a slow call was left to run beside the others");
      return world.replaceWorker(worker);
    }

    @Override
    public void log(Level level, String message) {
      world.log(level, message);
    }
  }
}
