package dev.understudy.state.calls;

import dev.understudy.env.Environment;
import dev.understudy.service.ClassReloads;
import dev.understudy.service.Versions;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.state.HeldBackPartitions;
import dev.understudy.state.rows.GroupTable;
import dev.understudy.state.rows.GuardedStore;
import dev.understudy.state.saved.HeapMachine;
import dev.understudy.state.saved.HeapRows;
import dev.understudy.state.work.Invocation;
import dev.understudy.state.work.Track;
import dev.understudy.state.work.WorkQueue;

/**
 * Finds out whether a new version's slow load ever ends. It works on a copy of the state and keeps
 * nothing, so the partition serves on its old version meanwhile.
 */
final class LoadTrial implements WorkQueue.Task {
  private final CallHost shared;
  private final HeldBackPartitions holdbacks;
  private final int partition;
  private final long version;
  private final int patience;
  private final long explainedBytes;
  private final HeapRows.Saved saved;
  private final Track track = new Track();
  private final Load load = new Load();

  /** It has the limits of the call that it repeats. */
  LoadTrial(HeapCall slow, long version, HeapRows.Saved saved) {
    shared = slow.runner.shared;
    partition = slow.runner.partition;
    patience = slow.patience();
    explainedBytes = slow.explainedBytes();
    this.version = version;
    this.saved = saved;
    holdbacks = shared.host.events().holdbacks();
  }

  void start() {
    holdbacks.beginTrial();
    shared.queue.add(this);
  }

  @Override
  public Track track() {
    return track;
  }

  @Override
  public boolean isCall() {
    return true;
  }

  @Override
  public Invocation run() {
    return load;
  }

  @Override
  public void finish() {
    if (load.isAbandoned()) {
      return;
    }
    Throwable failure = load.failure();
    holdbacks.endTrial(partition, failure != null);
    if (failure != null) {
      holdbacks.rest(shared.host.env());
      shared
          .host
          .env()
          .log(Environment.Level.ALARM, UpgradeJob.alarmOf(partition, version, failure));
    }
  }

  @Override
  public int weightBytes() {
    return 0;
  }

  private final class Load extends Invocation {
    private volatile int part;

    @Override
    protected void body() {
      GroupTable copy = new GroupTable(shared.tableSeed);
      new HeapRows(copy.rows(SystemGroups.heapState())).write(saved.version(), saved.state());
      HeapMachine heap =
          new HeapMachine(Versions.of(shared.host.service()), new GuardedStore(copy), copy);
      heap.load(version, true);
      heap.requireStoredIsKept();
      part = 1;
      heap.save();
    }

    @Override
    protected void onStopped() {
      shared.reloads.onStopped(
          shared.reloads.generation(), new ClassReloads.Work("a trial of load", null));
    }

    @Override
    protected int part() {
      return part;
    }

    @Override
    protected String name() {
      return "The trial of load in partition " + partition;
    }

    @Override
    protected boolean isAbandoned() {
      return version != shared.host.enabledVersion();
    }

    @Override
    protected int patience() {
      return patience;
    }

    @Override
    protected long memoryBytes() {
      return Long.MAX_VALUE;
    }

    @Override
    protected long explainedBytes() {
      return explainedBytes;
    }
  }
}
