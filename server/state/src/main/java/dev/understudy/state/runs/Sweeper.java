package dev.understudy.state.runs;

import dev.understudy.env.Environment;
import dev.understudy.env.Space;
import dev.understudy.env.Stroll;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives space back. A shared file goes only with its last run, so this dooms those that hold too
 * little, and their runs are then merged into other files. It is for the loop.
 */
final class Sweeper {
  private static final long PERIOD_NANOS = 10_000_000_000L;

  /** Under load, most such files lose their last run by themselves within this time. */
  private static final long PATIENCE_NANOS = 25_000_000_000L;

  /** An erased byte counts as so many dead ones, since no merge is on its way to free it. */
  private static final int ERASED_WEIGHT = 4;

  // A file is sparse once more than this share of it is dead, as a divisor.
  private static final int USUAL_SHARE = 2;
  private static final int HURRIED_SHARE = 3;

  /** The disk is short of space with less than this share of the store free, as a divisor. */
  private static final int SHORT_SHARE = 5;

  /** Each reading of the space has the directory measured anew. */
  private static final long SPACE_NANOS = 200_000_000;

  private static final long HURRY_GAP_NANOS = 3_000_000_000L;
  private static final long SMALL_FILE_BYTES = 1 << 20;
  private static final int MOST_SMALL_FILES = 64;

  private final RunEngine engine;
  private final Environment env;
  private long nextHurryNanos;
  private long staleHours = MergeRule.staleHours(Long.MAX_VALUE);
  private long storeBytes;
  private boolean wasTight;
  private @Nullable Space space;
  private long nextSpaceNanos;
  private long reviewedHour = Long.MIN_VALUE;

  Sweeper(RunEngine engine) {
    this.engine = engine;
    env = engine.host.env();
  }

  void start() {
    env.schedule(
        PERIOD_NANOS,
        () -> {
          sweep(PATIENCE_NANOS, USUAL_SHARE);
          start();
        });
  }

  /** Space is wanted now. */
  void hurry() {
    if (env.nanos() >= nextHurryNanos) {
      nextHurryNanos = env.nanos() + HURRY_GAP_NANOS;
      engine.flushDeletions();
      sweep(0, HURRIED_SHARE);
    }
  }

  long storeBytes() {
    return storeBytes;
  }

  long freeBytes() {
    if (env.nanos() >= nextSpaceNanos) {
      nextSpaceNanos = env.nanos() + SPACE_NANOS;
      space = env.disk().space();
    }
    return space == null ? Long.MAX_VALUE : space.freeBytes();
  }

  MergeRule.Conditions conditions() {
    long freeBytes = freeBytes();
    return new MergeRule.Conditions(
        engine.hour(), staleHours, freeBytes / 2, freeBytes < storeBytes / SHORT_SHARE);
  }

  private void sweep(long patienceNanos, int deadShare) {
    Collection<RunFile> files = engine.catalog.files();
    storeBytes = files.stream().mapToLong(file -> file.liveBytes).sum();
    staleHours = MergeRule.staleHours(storeBytes);
    boolean tooManySmall = files.stream().filter(Sweeper::isSmall).count() > MOST_SMALL_FILES;
    boolean doomed = false;
    long now = env.nanos();
    for (RunFile file : files) {
      long deadBytes = file.length - file.liveBytes + (ERASED_WEIGHT - 1) * file.erasedBytes;
      boolean sparse = deadBytes > file.length / deadShare || (tooManySmall && isSmall(file));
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
      List<RunState> states = engine.states();
      Stroll stroll = new Stroll(env);
      stroll.through(
          states,
          state -> state.stored().runs().forEach(this::doomIfOld),
          () -> stroll.through(states, engine.merger::consider, () -> {}));
    }
  }

  private void doomIfOld(Run run) {
    boolean isOld = Math.abs(reviewedHour - run.tally.sinceHour()) >= staleHours;
    run.file.isDoomed |= isOld && run.file.liveBytes < run.file.length;
  }

  private static boolean isSmall(RunFile file) {
    return file.liveBytes > 0 && file.length < SMALL_FILE_BYTES;
  }
}
