package dev.understudy.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import dev.understudy.env.Nanos;
import dev.understudy.protocol.wire.Checksums;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.util.function.LongSupplier;

/**
 * Begins a round of a chore once in each period, however often the process starts. A small file
 * says how much of the period has passed, and whether its round has ended. Without a sound one, as
 * in a directory of an earlier release, a period begins now.
 *
 * <p>A start counts the time since that file was written, but no more than may lie between two
 * writes. So neither a long outage nor a step of the clock makes fresh data overdue.
 */
public final class StoredDeadline {
  private static final int FORMAT = 1;
  private static final int BODY_BYTES = 2 + 3 * Long.BYTES;
  private static final int FILE_BYTES = BODY_BYTES + Integer.BYTES;
  private static final int WRITES_IN_A_PERIOD = 4;
  private static final int LOOKS_IN_A_PERIOD = 12;
  private static final long LONGEST_PAUSE_NANOS = 90 * Nanos.SECOND;

  /** Work that takes a while, and whose progress a restart forgets. */
  public interface Chore {
    /** Begins a round. It takes what the last one has returned, or 0, and that is stored. */
    long begin(long lastMark);

    /** Goes on with the round that returned that mark, so long ago, before a restart. */
    default void resume(long mark, long passedNanos) {
      begin(mark);
    }

    /** Whether nothing is left of the round that was begun or resumed last. */
    boolean isDone();

    /** Comes first, with what the last round has returned, or 0. */
    default void onStart(long mark) {}
  }

  private final Environment env;
  private final String name;
  private final LongSupplier periodNanos;
  private final Chore chore;
  private long begunNanos;
  private long mark;
  private boolean isUnfinished;
  private boolean mustResume;
  private long nextWriteNanos;
  private boolean isWriting;

  private StoredDeadline(Environment env, String name, LongSupplier periodNanos, Chore chore) {
    this.env = env;
    this.name = name;
    this.periodNanos = periodNanos;
    this.chore = chore;
    begunNanos = env.nanos();
  }

  /** The chore is left alone for a moment, in which the node loads its partitions. */
  public static void keep(Environment env, String file, LongSupplier periodNanos, Chore chore) {
    new StoredDeadline(env, file, periodNanos, chore).read();
  }

  private void read() {
    if (env.disk().filesAtStart().containsKey(name)) {
      DiskFile file = env.disk().open(name, Disk.Lane.READ);
      file.read(0, FILE_BYTES, this::onRead, failure -> pause());
      file.close();
    } else {
      pause();
    }
  }

  private void onRead(byte[] bytes) {
    if (bytes.length == FILE_BYTES
        && new Decoder(bytes, BODY_BYTES, Integer.BYTES).getInt()
            == Checksums.of(bytes, 0, BODY_BYTES)
        && bytes[0] == FORMAT) {
      Decoder in = new Decoder(bytes, 1, BODY_BYTES - 1);
      long sinceNanos = MILLISECONDS.toNanos(env.wallMillis() - in.getLong());
      begunNanos = env.nanos() - in.getLong() - Math.max(0, Math.min(sinceNanos, gapNanos()));
      mark = in.getLong();
      isUnfinished = in.getBoolean();
      mustResume = isUnfinished;
      chore.onStart(mark);
    }
    pause();
  }

  private long gapNanos() {
    return Math.max(Nanos.SECOND, periodNanos.getAsLong() / WRITES_IN_A_PERIOD);
  }

  private long usualPauseNanos() {
    return Math.min(LONGEST_PAUSE_NANOS, periodNanos.getAsLong() / LOOKS_IN_A_PERIOD);
  }

  private long passedNanos() {
    return env.nanos() - begunNanos;
  }

  private void pause() {
    env.schedule(usualPauseNanos(), this::look);
  }

  private void look() {
    if (passedNanos() >= periodNanos.getAsLong()) {
      begunNanos = env.nanos();
      mark = chore.begin(mark);
      isUnfinished = true;
      nextWriteNanos = 0;
    } else if (mustResume) {
      chore.resume(mark, passedNanos());
    } else if (isUnfinished && chore.isDone()) {
      isUnfinished = false;
      nextWriteNanos = 0;
    }
    mustResume = false;
    if (!isWriting && env.nanos() >= nextWriteNanos) {
      write();
    }
    long idleNanos =
        isUnfinished
            ? usualPauseNanos()
            : Math.max(usualPauseNanos(), nextWriteNanos - env.nanos());
    long leftNanos = Math.max(0, periodNanos.getAsLong() - passedNanos());
    env.schedule(Math.min(idleNanos, leftNanos), this::look);
  }

  private void write() {
    Encoder out = new Encoder(FILE_BYTES).putByte(FORMAT).putLong(env.wallMillis());
    out.putLong(passedNanos()).putLong(mark).putBoolean(isUnfinished);
    out.putInt(Checksums.of(out.array(), 0, BODY_BYTES));
    isWriting = true;
    nextWriteNanos = env.nanos() + gapNanos();
    // After a failure the earlier file stands, and the next write makes up for it.
    SmallFiles.replace(
        env.disk(), Disk.Lane.BULK, name, out.toBytes(), failure -> isWriting = false);
  }
}
