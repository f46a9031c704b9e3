package dev.understudy.state;

import dev.understudy.service.Versions;
import dev.understudy.state.calls.CallLimits;
import dev.understudy.state.copy.CopySettings;
import java.util.function.Consumer;

/**
 * How a node keeps its applied state.
 *
 * @param ballastBytes modelled state of each partition, for which the emulator charges copies. Like
 *     state on disk, it is neither rewritten by a checkpoint nor read at start-up.
 * @param idWindowMillis for how long request ids are remembered in the terms that this node leads.
 *     It decides what a write does, so replicas take it from the log.
 * @param idBytes beyond this weight of request ids in all partitions, the window is shortened
 * @param writeBackBytes how much of the heap a worker's changes may take before they go to files.
 *     Those on their way there take up to half as much again.
 * @param cacheBytes what a worker may take outside the heap for blocks that it has read
 * @param loggedBy the version of the service that ran the calls in the first release's logs, or
 *     empty
 * @param pageCacheBytes about how much of a loop's files the system can keep in memory
 */
public record StateSettings(
    long ballastBytes,
    int idWindowMillis,
    long idBytes,
    long writeBackBytes,
    long cacheBytes,
    CopySettings copy,
    CallLimits calls,
    String loggedBy,
    long pageCacheBytes) {
  public static final StateSettings DEFAULTS =
      new StateSettings(
          0,
          300_000,
          64 << 20,
          48 << 20,
          16 << 20,
          CopySettings.DEFAULTS,
          CallLimits.DEFAULTS,
          Versions.name(Versions.UNNAMED),
          Long.MAX_VALUE);

  private static final int LONGEST_WINDOW_MILLIS = 86_400_000;

  public StateSettings {
    if (ballastBytes < 0 || writeBackBytes < 1) {
      throw new IllegalArgumentException("ballast must be at least 0, and write-back at least 1");
    }
    if (idWindowMillis < 1 || idWindowMillis > LONGEST_WINDOW_MILLIS) {
      throw new IllegalArgumentException("the window of request ids must be from 1 ms to a day");
    }
  }

  public StateSettings withBallastBytes(long bytes) {
    return with(draft -> draft.ballastBytes = bytes);
  }

  public StateSettings withIdWindowMillis(int millis) {
    return with(draft -> draft.idWindowMillis = millis);
  }

  public StateSettings withIdBytes(long bytes) {
    return with(draft -> draft.idBytes = bytes);
  }

  public StateSettings withWriteBackBytes(long bytes) {
    return with(draft -> draft.writeBackBytes = bytes);
  }

  public StateSettings withCacheBytes(long bytes) {
    return with(draft -> draft.cacheBytes = bytes);
  }

  public StateSettings withPageCacheBytes(long bytes) {
    return with(draft -> draft.pageCacheBytes = bytes);
  }

  public StateSettings withCopy(CopySettings settings) {
    return with(draft -> draft.copy = settings);
  }

  public StateSettings withCalls(CallLimits limits) {
    return with(draft -> draft.calls = limits);
  }

  public boolean wasLoggedBy(long version) {
    return Versions.name(version).equals(loggedBy);
  }

  public StateSettings withLoggedBy(String version) {
    return with(draft -> draft.loggedBy = version);
  }

  private StateSettings with(Consumer<Draft> change) {
    Draft draft = new Draft();
    change.accept(draft);
    return new StateSettings(
        draft.ballastBytes,
        draft.idWindowMillis,
        draft.idBytes,
        draft.writeBackBytes,
        draft.cacheBytes,
        draft.copy,
        draft.calls,
        draft.loggedBy,
        draft.pageCacheBytes);
  }

  private final class Draft {
    long ballastBytes = ballastBytes();
    int idWindowMillis = idWindowMillis();
    long idBytes = idBytes();
    long writeBackBytes = writeBackBytes();
    long cacheBytes = cacheBytes();
    CopySettings copy = copy();
    CallLimits calls = calls();
    String loggedBy = loggedBy();
    long pageCacheBytes = pageCacheBytes();
  }
}
