package dev.understudy.state.runs.compaction;

import dev.understudy.env.Environment;
import dev.understudy.env.SlicedWalk;
import dev.understudy.env.Space;
import dev.understudy.log.StoredDeadline;
import dev.understudy.state.engine.Engine;
import dev.understudy.state.runs.RunEngine;
import dev.understudy.state.runs.Shard;
import dev.understudy.state.runs.file.Piece;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.RunFile;
import dev.understudy.state.runs.file.Tier;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives space back. A shared file goes only with its last run, so this dooms those that hold too
 * little, and their runs are then merged into other files. It is for the loop.
 */
public final class SpaceReclaimer {
  private static final long PERIOD_NANOS = 10_000_000_000L;

  /** Under load, most such files lose their last run by themselves within this time. */
  private static final long PATIENCE_NANOS = 25_000_000_000L;

  /** An erased byte counts as so many dead ones, since no merge is on its way to free it. */
  private static final int ERASED_WEIGHT = 4;

  // A file is sparse once more than this share of it is dead.
  private static final double USUAL_SHARE = 1 / 2.0;
  private static final double HURRIED_SHARE = 1 / 3.0;

  /** A merge that writes no more than this share of what is free always may, as a divisor. */
  private static final int LAST_ROOM_SHARE = 16;

  /** Each reading of the space has the directory measured anew. */
  private static final long SPACE_NANOS = 200_000_000;

  private static final long HURRY_GAP_NANOS = 3_000_000_000L;
  private static final long SMALL_FILE_BYTES = 1 << 20;
  private static final int SMALL_FILE_SHARE = 8;
  private static final int MOST_SMALL_FILES = 64;

  private final RunEngine engine;
  private final Environment env;
  private long nextHurryNanos;
  private long hurriedUntilNanos;
  private long nextTidyingNanos;
  private long staleHours = MergeRule.staleHours(Long.MAX_VALUE);
  private long storeBytes;
  private boolean wasTight;
  private @Nullable Space space;
  private long nextSpaceNanos;

  /** What has been written since the space was read. */
  private long unseenBytes;

  /** What copies have been promised. */
  public long reservedBytes;

  private long reviewedHour = Long.MIN_VALUE;

  public SpaceReclaimer(RunEngine engine) {
    this.engine = engine;
    env = engine.host.env();
  }

  public void start() {
    env.schedule(
        PERIOD_NANOS,
        () -> {
          sweep(PATIENCE_NANOS, USUAL_SHARE);
          start();
        });
  }

  /** Runs are dated by the hour, so for a short time it rewrites whatever may hide a row. */
  public void purgeWithin(long ageNanos) {
    if (!MergeRule.purgesWithin(ageNanos)) {
      StoredDeadline.keep(
          env,
          Engine.DEADLINE_FILE,
          () -> Math.max(ageNanos / 2, MergeRule.rewriteNanos(engine.catalog.storeBytes())),
          new Purge());
    }
  }

  private final class Purge implements StoredDeadline.Chore {
    @Override
    public long begin(long lastMark) {
      review(SpaceReclaimer::purgeNow);
      return 0;
    }

    @Override
    public boolean isDone() {
      return engine.catalog.files().stream().noneMatch(file -> file.isDoomed)
          && engine.shards().stream()
              .flatMap(shard -> shard.runs().pieces().stream())
              .noneMatch(piece -> piece.run().isOverdue);
    }
  }

  private static void purgeNow(Shard shard) {
    for (Tier tier : shard.runs().tiers) {
      for (Piece piece : tier.pieces) {
        Run run = piece.run();
        run.isOverdue = tier != shard.runs().lowest();
        // The others in a shared file must leave it together with the rows that are to go.
        boolean isShared = run.bytes() < run.file.length && shard.runs().tiers.size() > 1;
        run.file.isDoomed |= isShared || hasDeadBytes(piece);
      }
    }
  }

  private static boolean hasDeadBytes(Piece piece) {
    return piece.isCut() || piece.run().file.liveBytes < piece.run().file.length;
  }

  /** Space is wanted now. */
  public void hurry() {
    hurriedUntilNanos = env.nanos() + HURRY_GAP_NANOS;
    if (env.nanos() >= nextHurryNanos) {
      nextHurryNanos = env.nanos() + HURRY_GAP_NANOS;
      engine.catalog.hurry();
      engine.flushDeletions();
      sweep(0, HURRIED_SHARE);
    }
  }

  /** On a disk that is short of space, the files that a merge has thinned out go first. */
  void onMerged() {
    if (conditions().isShortOfSpace() && env.nanos() >= nextTidyingNanos) {
      nextTidyingNanos = env.nanos() + SPACE_NANOS;
      sweep(0, HURRIED_SHARE);
    }
  }

  public long freeBytes() {
    if (env.nanos() >= nextSpaceNanos) {
      nextSpaceNanos = env.nanos() + SPACE_NANOS;
      space = env.disk().space();
      unseenBytes = 0;
    }
    return space == null ? Long.MAX_VALUE : Math.max(0, space.freeBytes() - unseenBytes);
  }

  /**
   * A file of this size takes no further shard's run. What replaces a run frees nothing until the
   * others have left too, so a row of merges could otherwise use up the disk. It is more than a
   * small file has, or those would be joined again and again.
   */
  long sharedFileBytes() {
    return 2 * MergeRule.crampedPieceBytes(freeBytes()) / SMALL_FILE_SHARE;
  }

  public void onWritten(long bytes) {
    unseenBytes += bytes;
  }

  public MergeRule.Conditions conditions() {
    long freeBytes = freeBytes();
    double spareShare =
        MergeRule.spareShare(freeBytes, storeBytes, env.nanos() < hurriedUntilNanos);
    // What merges free comes back only later. Counted twice, a row of them leaves the log half.
    long takenBytes = unseenBytes + 2 * engine.merger.promisedBytes() + reservedBytes;
    long leftBytes = Math.max(0, freeBytes - takenBytes);
    // Both the active and the frozen memtables have yet to be written.
    long besideFlushes = leftBytes - 2 * engine.mostUnwrittenBytes();
    long roomBytes = Math.min(leftBytes / 2, Math.max(leftBytes / LAST_ROOM_SHARE, besideFlushes));
    return new MergeRule.Conditions(
        engine.hour(), staleHours, roomBytes, spareShare, engine.pieceBytes());
  }

  private void sweep(long patienceNanos, double mostDeadShare) {
    Collection<RunFile> files = engine.catalog.files();
    storeBytes = engine.catalog.storeBytes();
    staleHours = MergeRule.staleHours(engine.catalog.plainBytes());
    double deadShare = Math.min(mostDeadShare, conditions().spareShare());
    boolean tooManySmall = files.stream().filter(this::isSmall).count() > MOST_SMALL_FILES;
    boolean doomed = false;
    long now = env.nanos();
    for (RunFile file : files) {
      // A difference erases a state, and lists most of its runs again.
      long unusedBytes = file.length - file.liveBytes;
      long deadBytes = unusedBytes + (ERASED_WEIGHT - 1) * Math.min(unusedBytes, file.erasedBytes);
      boolean sparse = deadBytes > file.length * deadShare || (tooManySmall && isSmall(file));
      if (file.liveBytes == 0 || !sparse) {
        file.sparseSinceNanos = 0;
        continue;
      }
      file.sparseSinceNanos = file.sparseSinceNanos == 0 ? now : file.sparseSinceNanos;
      if (now - file.sparseSinceNanos >= patienceNanos && !file.isDoomed) {
        env.reached("a sparse file of runs is emptied");
        file.isDoomed = true;
        doomed = true;
      }
    }
    // A merge that did not fit may do so now.
    boolean isTight = conditions().roomBytes() < storeBytes;
    boolean mayFit = isTight || wasTight;
    wasTight = isTight;
    if (doomed || mayFit || reviewedHour != engine.hour()) {
      reviewedHour = engine.hour();
      review(shard -> shard.runs().pieces().forEach(this::doomIfOld));
    }
  }

  private void review(Consumer<Shard> doom) {
    List<Shard> shards = engine.shards();
    SlicedWalk slicedWalk = new SlicedWalk(env);
    slicedWalk.through(
        shards, doom, () -> slicedWalk.through(shards, engine.merger::consider, () -> {}));
  }

  private void doomIfOld(Piece piece) {
    long hours = Math.abs(reviewedHour - piece.run().tally.sinceHour());
    piece.run().file.isDoomed |= hours >= MergeRule.SHARED_FILE_HOURS && hasDeadBytes(piece);
  }

  /** No merge makes a piece that small, but for the last of a tier. */
  private boolean isSmall(RunFile file) {
    return file.liveBytes > 0
        && file.length < engine.pieceBytes() / SMALL_FILE_SHARE
        && file.length < SMALL_FILE_BYTES;
  }
}
