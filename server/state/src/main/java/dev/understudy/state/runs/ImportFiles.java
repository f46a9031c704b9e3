package dev.understudy.state.runs;

import dev.understudy.env.Completion;
import dev.understudy.env.Disk.Lane;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.runs.file.RunBuilder;
import dev.understudy.state.runs.file.RunFile;
import dev.understudy.state.runs.file.RunOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The files of a copy that arrives as rows. They are compressed and cut as a merge's are, so they
 * take about what the sender's do, and the next merge needs room for only a piece. The loop and the
 * bulk worker take turns at it, but the loop may close it at any time.
 */
public final class ImportFiles {
  private final RunEngine engine;
  private final boolean isCut;

  // These belong to the loop.
  private final List<RunOutput> unclosed = new ArrayList<>(2);
  private final List<RunFile> closed = new ArrayList<>();
  private long closedBytes;

  private RunOutput current;
  private @Nullable RunOutput next;
  private long pieceBytes;
  private long hour;

  ImportFiles(RunEngine engine, boolean isCut) {
    this.engine = engine;
    this.isCut = isCut;
    current = newOutput();
  }

  private RunOutput newOutput() {
    var output = new RunOutput(engine.host.env(), engine.catalog, Lane.BULK, new Encoder(0));
    unclosed.add(output);
    return output;
  }

  /** Comes on the loop before the bulk worker adds about so many bytes. */
  void expect(long bytes) {
    hour = engine.hour();
    RunBuilder builder = builder();
    long allBytes = bytes() + bytes;
    if (engine.outgrowsCacheWith(allBytes)) {
      builder.style = new RunBuilder.Style(builder.style.isLowest(), true, null);
    }
    pieceBytes = engine.pieceBytesWith(allBytes);
    if (isCut && next == null && builder.position() + bytes >= pieceBytes) {
      next = newOutput();
    }
  }

  /** It changes with each {@link #beginNext}. */
  public RunBuilder builder() {
    return current.builder;
  }

  long hour() {
    return hour;
  }

  boolean isFull() {
    return next != null && builder().position() >= pieceBytes;
  }

  /** It must be full, and its run ended. */
  void beginNext() {
    RunBuilder.Style style = builder().style;
    current = Objects.requireNonNull(next);
    next = null;
    builder().style = style;
  }

  /** What it has made so far. */
  long bytes() {
    return closedBytes + builder().position();
  }

  /** Writes what is worth it. The last write leaves all files synced. */
  void write(boolean isLast, Completion done) {
    RunOutput first = unclosed.get(0);
    if (first != current) {
      first.write(true, Completion.orFail(() -> onFullWritten(first, isLast, done), done));
    } else if (isLast || builder().output().length() >= Snapshots.BLOCK_BYTES / 4) {
      current.write(isLast, done);
    } else {
      done.onComplete(null);
    }
  }

  private void onFullWritten(RunOutput full, boolean isLast, Completion done) {
    if (unclosed.remove(full)) {
      engine.catalog.hold(full.file);
      closed.add(full.file);
      closedBytes += full.file.length;
      full.close();
      write(isLast, done);
    }
  }

  /** Each file goes unless one of its runs has been listed. */
  void close() {
    unclosed.forEach(RunOutput::close);
    unclosed.clear();
    closed.forEach(engine.catalog::release);
    closed.clear();
  }
}
