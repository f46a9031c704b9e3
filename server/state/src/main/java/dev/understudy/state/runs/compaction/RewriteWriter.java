package dev.understudy.state.runs.compaction;

import dev.understudy.env.BlockingReads;
import dev.understudy.env.Completion;
import dev.understudy.env.Disk.Lane;
import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.runs.file.Catalog;
import dev.understudy.state.runs.file.RunOutput;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the runs of many {@link Rewrite}s into one file, one file at a time. It works in short
 * steps on the bulk worker, so that flushes, merges and copies take turns.
 */
public final class RewriteWriter {
  private static final int STEP_BYTES = 1 << 20;
  private static final int SLICE_BYTES = 64 << 10;

  /** For so long in a step it may let other threads go first. Urgent work may wait behind it. */
  private static final long LONGEST_GIVEN_NANOS = 20_000_000;

  /** A step that took longer was mostly waiting, and the work may become urgent in a long rest. */
  private static final long LONGEST_BUSY_NANOS = 10_000_000;

  private final Environment env;
  private final Catalog catalog;
  private final Lane lane;
  private final BlockingReads reads;
  private final BooleanSupplier mayRest;
  private Encoder buffer = Encoder.sharing(0);

  /**
   * While it may rest, it takes about a quarter of a core, gives way to other threads, and syncs in
   * pieces too small to hold up the log.
   */
  public RewriteWriter(Environment env, Catalog catalog, Lane lane, BooleanSupplier mayRest) {
    this.env = env;
    this.catalog = catalog;
    this.lane = lane;
    this.mayRest = mayRest;
    reads = env.disk().blockingReads();
  }

  /** After a success the runs are synced. Those that the completion does not list are deleted. */
  public void write(List<? extends Rewrite> rewrites, Completion done) {

    new Job(rewrites, done).step();
  }

  private final class Job {
    private final RunOutput output = new RunOutput(env, catalog, lane, buffer);
    private final int stepBytes = env.rarely("the store writes in tiny steps") ? 512 : STEP_BYTES;
    private final List<? extends Rewrite> rewrites;
    private final Completion done;
    private int ended;

    Job(List<? extends Rewrite> rewrites, Completion done) {
      this.rewrites = rewrites;
      this.done = done;
    }

    void step() {
      if (ended == rewrites.size() - 1 && !rewrites.get(ended).isWanted()) {
        // All that is left is of no use, and may be very large.
        output.builder.abandonRun();
        ended++;
      }
      long startNanos = env.nanos();
      long spareNanos = mayRest.getAsBoolean() ? LONGEST_GIVEN_NANOS : 0;
      env.offloadBulk(
          () -> fill(spareNanos),
          isLast ->
              output.write(
                  isLast || (mayRest.getAsBoolean() && output.unsyncedBytes() >= STEP_BYTES),
                  failure -> onWritten(isLast, startNanos, failure)));
    }

    /** A whole step would keep the loop or a worker off its core for some milliseconds. */
    private boolean fill(long spareNanos) {
      long givenNanos = 0;
      for (int bytes = 0; bytes < stepBytes; ) {
        givenNanos += givenNanos < spareNanos && bytes > 0 ? env.giveWay() : 0;
        bytes = Math.min(stepBytes, bytes + SLICE_BYTES);
        while (ended < rewrites.size() && rewrites.get(ended).step(output.builder, bytes, reads)) {
          ended++;
        }
        if (output.builder.output().wholeLength() < bytes) {
          break;
        }
      }
      output.prepare();
      return ended == rewrites.size();
    }

    private void onWritten(boolean isLast, long startNanos, @Nullable IOException failure) {
      if (isLast || failure != null) {

        buffer = buffer.array().length > 3 * STEP_BYTES ? Encoder.sharing(0) : buffer;
        done.onComplete(failure);
        output.close();
      } else if (mayRest.getAsBoolean()) {
        long tookNanos = env.nanos() - startNanos;
        env.schedule(tookNanos + 2 * Math.min(tookNanos, LONGEST_BUSY_NANOS), this::step);
      } else {
        step();
      }
    }
  }
}
