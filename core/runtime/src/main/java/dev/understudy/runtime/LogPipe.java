package dev.understudy.runtime;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * A server's standard error or output, written by a thread of its own, so that a reader that has
 * stopped holds up no loop. What does not fit meanwhile is dropped, and a later line says how much.
 */
public final class LogPipe extends OutputStream {
  private static final long MAX_WAITING_BYTES = 4 << 20;
  private static final long LAST_WORDS_SECONDS = 1;

  private static volatile List<LogPipe> installed = List.of();

  private final PrintStream sink;
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(OwnThreads.factory("log-pipe"));
  private long waitingBytes;
  private long droppedBytes;

  LogPipe(OutputStream sink) {
    this.sink = new PrintStream(sink, true, StandardCharsets.UTF_8);
    // The first line may be the one that says that no thread can be started.
    writer.execute(() -> {});
  }

  /** From now on the process must call {@link #drain} before it ends. */
  public static void install() {
    LogPipe err = new LogPipe(new FileOutputStream(FileDescriptor.err));
    LogPipe out = new LogPipe(new FileOutputStream(FileDescriptor.out));
    installed = List.of(err, out);
    System.setErr(new PrintStream(err, false, StandardCharsets.UTF_8));
    System.setOut(new PrintStream(out, false, StandardCharsets.UTF_8));
  }

  @Override
  public void write(int single) {
    write(new byte[] {(byte) single}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (droppedBytes > 0 || waitingBytes + length > MAX_WAITING_BYTES) {
      if (droppedBytes == 0) {
        writer.execute(
            () ->
                sink.println(
                    "\n"
                        + takeDroppedBytes()
                        + " bytes of this log were dropped, since nobody read it"));
      }
      droppedBytes += length;
      return;
    }
    byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
    waitingBytes += length;
    writer.execute(
        () -> {
          sink.writeBytes(copy);
          onWritten(length);
        });
  }

  private synchronized void onWritten(int length) {
    waitingBytes -= length;
  }

  private synchronized long takeDroppedBytes() {
    long dropped = droppedBytes;
    droppedBytes = 0;
    return dropped;
  }

  /** Waits briefly for what the installed pipes, if any, have not written yet. */
  public static void drain() {
    installed.stream()
        .map(pipe -> pipe.written().completeOnTimeout(true, LAST_WORDS_SECONDS, TimeUnit.SECONDS))
        .toList()
        .forEach(CompletableFuture::join);
  }

  CompletableFuture<Boolean> written() {
    return CompletableFuture.supplyAsync(() -> true, writer);
  }
}
