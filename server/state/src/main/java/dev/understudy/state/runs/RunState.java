package dev.understudy.state.runs;

import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.state.Donors;
import dev.understudy.state.PartitionState.Answer;
import dev.understudy.state.PartitionState.Completed;
import dev.understudy.state.Stop;
import dev.understudy.state.calls.StoreCalls;
import dev.understudy.state.copy.Copies;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.engine.StateEvents;
import dev.understudy.state.ids.RequestIds;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.block.BlockCache;
import dev.understudy.state.runs.compaction.MergeRule;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.StoredRuns;
import dev.understudy.state.runs.memtable.FrozenMemtable;
import dev.understudy.state.runs.repair.BadRead;
import dev.understudy.state.runs.repair.Holes;
import dev.understudy.state.runs.repair.ReadRetryPause;
import dev.understudy.state.runs.repair.RunHealth;
import dev.understudy.state.runs.repair.RunRepair;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The loop's side of one partition's state in the disk store. All calls go to its worker. */
public final class RunState implements LiveState {
  /** A larger run is too old for most of its rows to be read soon. */
  private static final int CACHED_RUN_SHARE = 64;

  private static final String RESUMING =
      ". It has the request ids. `resume` keeps every row and gives those up: a retry of an earlier write is told that its outcome is unknown, or runs again if its id is dated in the future, and a partition that a restore or a switchover has closed is opened";

  public final int partition;

  /** Whether damage has left nothing of use. */
  public boolean isUnreadable;

  /**
   * What its work waits for in a {@link ReadRetryPause}, so that more would only fill the queue.
   */
  private @Nullable BadRead awaited;

  public final RunHealth health;

  private final RunEngine engine;
  private final RunWorker worker;
  private final Layers layers;
  private final StoreCalls calls;
  private final Runnable onReady = this::onReady;
  private StateEvents events;
  private boolean takesCalls;
  private boolean isBeingMended;
  private long appliedIndex;
  private Position durable;
  private StoredRuns stored;
  private int surplus;

  /** It must be durable. A state that is known to be damaged says so at its first use. */
  RunState(RunEngine engine, StoredRuns stored, @Nullable String damage) {
    this.engine = engine;
    this.stored = stored;
    events = engine.host.events();
    partition = stored.partition();
    worker = engine.workerOf(partition);
    health = new RunHealth(engine, this);
    layers = new Layers(this, worker, stored, damage);
    calls = new StoreCalls(worker.callHost, partition, layers.track, layers);
    appliedIndex = stored.position().index();
    durable = stored.position();
    isUnreadable = damage != null;
    // These are for the worker, which lets go of them when it has others.
    engine.catalog.hold(stored.runs());
    countSurplus();
  }

  /** It is part of a stream's state, which hears from it in the node's place. */
  public void reportTo(StateEvents stream) {
    events = stream;
  }

  /** No write may wait for merges that damage rules out. */
  private void countSurplus() {
    Stop stop = health.stop();
    List<Run> runs = isClosed() ? List.of() : stored.runs();
    if (stop != null && stop.lasts()) {
      runs = runs.stream().takeWhile(run -> !run.isFlawed).toList();
    }
    int before = surplus;
    surplus = MergeRule.surplus(runs);
    engine.onSurplus(before, surplus);
  }

  public int surplus() {
    return surplus;
  }

  public boolean uses(Run run) {
    return !isClosed() && stored.runs().contains(run);
  }

  public boolean needs(BadRead place) {
    return uses(place.run) && (!place.isOfIds() || place.run == stored.runs().get(0));
  }

  void onPaused(BadRead failure) {
    health.onFailed("a call", failure);
    awaited = failure.run.isFlawed && !layers.goesWithout(failure) ? failure : null;
    if (awaited != null) {
      events.onPaused(partition);
    }
  }

  /** Whether it has been given a write to run since its last term ended. */
  public boolean takesCalls() {
    return takesCalls;
  }

  public boolean isPaused() {
    return awaited != null;
  }

  /** Work that still cannot go on pauses again. */
  public void endPause() {
    if (awaited != null) {
      awaited = null;
      engine.host.env().schedule(0, onReady);
    }
  }

  public void onHealthChanged() {
    countSurplus();
    engine.merger.consider(this);
    events.onHealth(partition, health.stop());
  }

  @Override
  public @Nullable Stop stop() {
    if (awaited == null || !health.isHopeless(awaited)) {
      return health.stop();
    }
    return Stop.unreadable(awaited.getMessage() + (mayGiveUpIds() ? RESUMING : ""));
  }

  /** The ids also say that a partition is closed, as a standby's are. */
  private boolean mayGiveUpIds() {
    return awaited != null && awaited.isOfIds() && engine.host.events().role().source() == null;
  }

  @Override
  public boolean onResumed() {
    if (!mayGiveUpIds()) {
      return false;
    }
    layers.replacedIds =
        RequestIds.afterLoss(
                engine.host.settings().idWindowMillis(), engine.host.events().wallMillis())
            .encode();
    endPause();
    checkpoint();
    return true;
  }

  @Override
  public void awaitPeer() {
    health.awaitPeer();
  }

  public StoredRuns stored() {
    return stored;
  }

  /** The cache that a new run of this size should be in from the start, if any. */
  public @Nullable BlockCache cacheFor(long bytes) {
    BlockCache cache = worker.readers.cache;
    return takesCalls && bytes < cache.capacity / CACHED_RUN_SHARE ? cache : null;
  }

  public void onFlushed(List<FrozenMemtable> frozen, Run made) {
    List<Run> runs = new ArrayList<>(stored.runs());
    runs.add(0, made);
    made.throughIndex = frozen.get(0).position().index();
    engine.spaceReclaimer.onWritten(made.bytes());
    become(frozen.get(0).position(), runs, frozen.size());
    engine.merger.consider(this);
    engine.garbageEstimator.consider(this);
  }

  public void onMerged(List<Run> merged, Run made) {
    List<Run> runs = new ArrayList<>(stored.runs());
    runs.set(runs.indexOf(merged.get(0)), made);
    runs.removeAll(merged);
    made.throughIndex = merged.get(0).throughIndex;
    engine.spaceReclaimer.onWritten(made.bytes());
    become(stored.position(), runs, 0);
  }

  private void become(Position position, List<Run> runs, int flushed) {
    List<Run> old = stored.runs();
    StoredRuns next = new StoredRuns(partition, position, List.copyOf(runs));
    stored = next;
    countSurplus();
    engine.catalog.list(this, next, flushed == 0 ? () -> {} : () -> onDurable(position));
    events.onListed(next.bytes() - Run.bytesOf(old), flushed > 0);
    engine.catalog.hold(next.runs());
    afterWorker(() -> layers.use(next.runs(), flushed), () -> engine.catalog.release(old));
  }

  private void afterWorker(Runnable work, Runnable then) {
    worker.queue.add(
        layers.track,
        () -> {
          work.run();
          return work;
        },
        unused -> then.run());
  }

  @Override
  public long appliedIndex() {
    return appliedIndex;
  }

  @Override
  public void listParts(List<Object> found) {
    found.add(this);
    calls.listLoopParts(found);
  }

  @Override
  public boolean isBusy() {
    return awaited != null || worker.busy.holdsBack(onReady);
  }

  @Override
  public boolean isBehind() {
    return worker.behind.holdsBack(onReady);
  }

  @Override
  public long queueNanos() {
    return worker.queue.openNanos();
  }

  @Override
  public long laterCallNanos() {
    return worker.queue.laterCallNanos();
  }

  @Override
  public long ownQueueNanos() {
    return worker.queue.backlogNanos(calls.track);
  }

  @Override
  public void apply(Entry entry, @Nullable Answer answer) {
    appliedIndex = entry.index();
    calls.apply(entry, answer);
  }

  @Override
  public void apply(Entries run) {
    appliedIndex = run.lastIndex();
    calls.apply(run);
  }

  @Override
  public boolean canRunAfter(long index) {
    return appliedIndex >= index;
  }

  @Override
  public void run(Entry draft, Completed then) {
    takesCalls = true;
    calls.run(draft, then);
  }

  @Override
  public void endTerm() {
    takesCalls = false;
    calls.endTerm();
  }

  @Override
  public void read(byte[] command, Answer answer) {
    calls.read(command, answer);
  }

  @Override
  public void checkpoint() {
    if (appliedIndex == durable.index()) {
      onDurable(durable);
    } else {
      worker.queue.add(layers.track, () -> worker.freeze(layers));
    }
  }

  @Override
  public void export(Consumer<Snapshots.@Nullable Export> then) {
    if (health.stop() == null) {
      RunExport.open(engine, worker, layers, null, then);
    } else {
      then.accept(null);
    }
  }

  @Override
  public void exportPart(byte[] part, Consumer<Snapshots.@Nullable Export> then) {
    if (awaited == null && !isUnreadable) {
      RunExport.open(engine, worker, layers, Holes.CODEC.fromBytes(part), then);
    } else {
      then.accept(null);
    }
  }

  @Override
  public void mend(Donors donors, Function<Snapshots, Copies> fetcher) {
    if (!isBeingMended && !runsToMend().isEmpty()) {
      isBeingMended = true;
      new RunRepair(engine, this, runsToMend(), donors, fetcher).start();
    }
  }

  /** The newest that its parity cannot mend, and those under it. */
  public List<Run> runsToMend() {
    return isClosed()
        ? List.of()
        : stored.runs().stream().dropWhile(run -> !run.isFlawed || !run.isBeyondMending).toList();
  }

  public void onMendingEnded() {
    isBeingMended = false;
  }

  @Override
  public void close() {
    if (!isClosed()) {
      calls.close();
      List<Run> last = stored.runs();
      countSurplus();
      afterWorker(layers::close, () -> engine.catalog.release(last));
    }
  }

  /** Any thread may ask. */
  public boolean isClosed() {
    return calls.isClosed();
  }

  private void onDurable(Position position) {
    if (!isClosed()) {
      durable = position;
      events.onDurable(partition, position, idsLength());
    }
  }

  /** Every run has all request ids, however few its rows. */
  private int idsLength() {
    return stored.runs().isEmpty() ? 0 : stored.runs().get(0).idsLength;
  }

  private void onReady() {
    if (!isClosed()) {
      events.onReady(partition);
    }
  }

  public void onDamaged(String reason) {
    isUnreadable = true;
    if (!isClosed()) {
      events.onDamaged(partition, reason);
    }
  }
}
