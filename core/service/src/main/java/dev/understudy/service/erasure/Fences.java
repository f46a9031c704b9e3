package dev.understudy.service.erasure;

import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.rows.SystemRows;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a partition's writes from before an erasure from those after it, by their makers' clocks.
 *
 * <p>An erasure's <i>fence</i> lies a whole allowed skew after it has run, so every earlier write
 * has an earlier date. Its answer waits for another skew, so every write after that has a later
 * one. See journal/erasure-fences.md.
 *
 * <p>Below level 4 the next primary may hold no answer, so the fence lies at the erasing write's
 * own date, and the rows have only what release 0.7 knows.
 *
 * @param latestMillis the latest fence that was ever set, which spares most writes the look-up
 * @param standingMillis the same, as steps back of the time have lowered it
 * @param ceilings for each such step, to where it has lowered the fences from before it
 */
public record Fences(long latestMillis, long standingMillis, List<Long> ceilings) {
  /** By how much a clock that dates writes may differ from the cluster's time. */
  private static final long SKEW_MILLIS = 1000;

  /** For how long after an erasure has run its caller must not hear of it. */
  public static final long ANSWER_MILLIS = 2 * SKEW_MILLIS + 1;

  /** A fence or a date that is further ahead was made before the time stepped back. */
  private static final long AHEAD_MILLIS = 2 * SKEW_MILLIS;

  public static final Fences NONE = new Fences(Long.MIN_VALUE, Long.MIN_VALUE, List.of());

  static final byte[] GROUP = SystemGroups.ofPartition(SystemGroups.Space.ERASED);
  private static final byte[] ROW = {};

  public static Fences in(SystemRows store) {
    byte[] row = store.system(GROUP).get(ROW);
    if (row == null) {
      return NONE;
    }
    LongBuffer longs = ByteBuffer.wrap(row).asLongBuffer();
    long latest = longs.get();
    // There is only the first until the time has stepped back.
    long standing = longs.hasRemaining() ? longs.get() : latest;
    return new Fences(
        latest, standing, Stream.generate(longs::get).limit(longs.remaining()).toList());
  }

  public void saveIn(SystemRows store) {
    ByteBuffer row =
        ByteBuffer.allocate((ceilings.isEmpty() ? 1 : 2 + ceilings.size()) * Long.BYTES);
    row.putLong(latestMillis);
    if (!ceilings.isEmpty()) {
      row.putLong(standingMillis);
      ceilings.forEach(row::putLong);
    }
    store.system(GROUP).put(ROW, row.array());
  }

  public static boolean areKeptIn(byte[] group) {
    return Arrays.equals(group, GROUP);
  }

  /**
   * Notes an erasure that runs at that time.
   *
   * @param by null unless a caller's write erases
   * @param line null unless an imported line does
   */
  public static void raise(
      SystemRows store,
      byte[] key,
      @Nullable Write by,
      Erasure.@Nullable Line line,
      long wallMillis,
      int level) {
    Fences stored = in(store);
    Fences before = stored.at(wallMillis);
    Erasure last = Erasure.of(store, key);
    if (level >= Levels.FOURTH) {
      long millis = Math.max(before.fenceOf(last), wallMillis + SKEW_MILLIS + 1);
      last.next(millis, by, line, before.ceilings.size()).saveIn(store, key);
      before.with(millis).saveIn(store);
    } else {
      long ownMillis = by == null ? wallMillis : Math.min(by.madeMillis(), wallMillis);
      long millis = Math.max(before.fenceOf(last), ownMillis);
      last.next(millis, by, null, 0).saveBrieflyIn(store, key);
      stored.with(millis).saveIn(store);
    }
  }

  private Fences with(long millis) {
    return new Fences(Math.max(latestMillis, millis), Math.max(standingMillis, millis), ceilings);
  }

  /** Whether they must be lowered, or their keys would drop fresh writes until the time is back. */
  public boolean areAheadOf(long wallMillis) {
    return standingMillis > wallMillis + AHEAD_MILLIS;
  }

  /** As they stand at that time. Only {@link #saveIn} makes a lowering last. */
  public Fences at(long wallMillis) {
    long ceiling = wallMillis - AHEAD_MILLIS;
    return areAheadOf(wallMillis)
        ? new Fences(
            latestMillis, ceiling, Stream.concat(ceilings.stream(), Stream.of(ceiling)).toList())
        : this;
  }

  /** Whether a write with that date, which runs at the other time, is from before an erasure. */
  public boolean bars(SystemRows store, byte[] key, long madeMillis, long wallMillis) {
    if (madeMillis >= latestMillis) {
      return false;
    }
    Erasure erasure = Erasure.of(store, key);
    boolean isOfFormerTime = madeMillis > wallMillis + AHEAD_MILLIS;
    return madeMillis < (isOfFormerTime ? erasure.millis() : at(wallMillis).fenceOf(erasure));
  }

  /** Whether some allowed clock could still date a write to some key before its fence. */
  public boolean areAnyRecent(long wallMillis) {
    return standingMillis + SKEW_MILLIS > wallMillis;
  }

  /** From when on none can for that key. */
  public long settledMillis(SystemRows store, byte[] key, long wallMillis) {
    return at(wallMillis).fenceOf(Erasure.of(store, key)) + SKEW_MILLIS;
  }

  private long fenceOf(Erasure erasure) {
    return ceilings.stream().skip(erasure.setbacks()).reduce(erasure.millis(), Math::min);
  }
}
