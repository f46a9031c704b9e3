package dev.understudy.state.runs;

import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.state.DiskStore;
import dev.understudy.state.Donors;
import dev.understudy.state.PartitionState.Answer;
import dev.understudy.state.PartitionState.Completed;
import dev.understudy.state.Stop;
import dev.understudy.state.calls.StagedRuns;
import dev.understudy.state.calls.StoreCalls;
import dev.understudy.state.copy.Copies;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.StateEvents;
import dev.understudy.state.ids.RequestIds;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.block.SharedKeys;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.RunList;
import dev.understudy.state.runs.repair.BadRead;
import dev.understudy.state.runs.repair.Holes;
import dev.understudy.state.runs.repair.ReadRetryPause;
import dev.understudy.state.runs.repair.RunHealth;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The loop's side of one partition's state in the disk store. All calls go to its worker. */
public final class RunState implements ShardedState {

  private static final String RESUMING =
      ". It has the request ids. `resume` keeps every row and gives those up: a retry of an earlier write is told that its outcome is unknown, or runs again if its id is dated in the future, and a partition that a restore or a switchover has closed is opened";

  public final int partition;

  public final Shard shard;

  /** Whether damage has left nothing of use. */
  private boolean isUnreadable;

  /**
   * What its work waits for in a {@link ReadRetryPause}, so that more would only fill the queue.
   */
  private @Nullable BadRead awaited;

  public final RunHealth health;

  final Layers layers;
  private final RunEngine engine;
  private final RunWorker worker;

  private final StoreCalls calls;
  private final Runnable onReady = this::onReady;
  private StateEvents events;
  private boolean takesCalls;
  private boolean hasFailedToMend;
  private @Nullable Donors donors;
  private @Nullable Stop toldFlaw;
  private Position durable;
  private Position stored;
  private long storedBytes;

  /** Whether it has been flushed since its events were last told of a list. */
  private boolean hasAdvanced;

  /** Every flush writes all request ids, however few its rows. */
  private int idsBytes;

  /** It must be durable. A state that is known to be damaged says so at its first use. */
  RunState(
      RunEngine engine, Shard shard, int partition, Position position, @Nullable String damage) {
    this.engine = engine;
    this.shard = shard;
    this.partition = partition;
    events = engine.host.events();
    worker = shard.worker;
    health = shard.health;
    layers = new Layers(this, position, damage);
    calls = new StoreCalls(worker.callHost, partition, layers.track, layers);
    calls.startAfter(position.index());
    durable = position;
    stored = position;
    storedBytes = position.index() == 0 ? 0 : shard.bytesOfEach();
    isUnreadable = damage != null;
    Run withIds = shard.isShared ? null : shard.runs().withIds();
    idsBytes = withIds == null ? 0 : withIds.idsLength;
  }

  /** It is part of a stream's state, which hears from it in the node's place. */
  public void reportTo(StateEvents stream) {
    events = stream;
  }

  void onPaused(BadRead failure) {
    onFailedRead("a call", failure);
    awaited = failure.run.isFlawed && !layers.goesWithout(failure) ? failure : null;
    worker.queue.setHalted(layers.track, awaited != null);
    if (awaited != null) {
      worker.wake();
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
      worker.queue.setHalted(layers.track, false);
      engine.host.env().schedule(0, onReady);
    }
  }

  /** Takes who read, as in "a call". */
  public void onFailedRead(String reader, DiskStore.Failure failure) {
    if (shard.isShared && failure instanceof BadRead read) {
      read.groups = SharedKeys.rangeOf(partition);
    }
    health.onFailed(reader, failure);
  }

  /** What its own rows suffer from. */
  public @Nullable Stop flaw() {
    return health.stopOf(partition);
  }

  void tellHealth() {
    Stop flaw = flaw();
    if (!isClosed() && !Objects.equals(flaw, toldFlaw)) {
      toldFlaw = flaw;
      events.onHealth(partition, flaw);
    }
  }

  @Override
  public @Nullable Stop stop() {
    if (awaited == null || !health.isHopeless(awaited)) {
      return flaw();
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

  /** How far a list has it that no crash can take back. */
  public long durableIndex() {
    return durable.index();
  }

  /** How far the store's next list has it. */
  public Position storedPosition() {
    return stored;
  }

  /** In a shard of many it is an estimate. */
  public long storedBytes() {
    return storedBytes;
  }

  /** Returns what is to run once that is durable. */
  Runnable onFlushed(Position position, int flushedIdsBytes) {
    stored = position;
    idsBytes = flushedIdsBytes;
    hasAdvanced = true;
    return () -> onDurable(position);
  }

  void onListed(long bytesOfEach) {
    long addedBytes = stored.index() == 0 ? 0 : bytesOfEach - storedBytes;
    storedBytes += addedBytes;
    if (addedBytes != 0 || hasAdvanced) {
      events.onListed(addedBytes, hasAdvanced);
    }
    hasAdvanced = false;
  }

  void afterWorker(Runnable work, Runnable then) {
    worker.queue.add(
        layers.track,
        () -> {
          work.run();
          return work;
        },
        unused -> then.run());
  }

  @Override
  public RunEngine engine() {
    return engine;
  }

  @Override
  public List<Shard> shards() {
    return List.of(shard);
  }

  @Override
  public List<RunState> partitionStates() {
    return List.of(this);
  }

  @Override
  public long appliedIndex() {
    return calls.appliedIndex();
  }

  @Override
  public void listParts(List<Object> found) {
    Collections.addAll(found, this, health);
    calls.listLoopParts(found);
  }

  /** Reads what a call or a section needs. The caller must keep the sum. */
  public long warm() {
    return (takesCalls ? 1 : 0) + calls.warm();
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
    calls.apply(entry, answer);
  }

  @Override
  public void apply(Entries run) {
    calls.apply(run);
  }

  /** Where its next section may go, with {@link #stagedPage}. */
  public StagedRuns stagedRuns() {
    return worker.callHost.stagedRuns;
  }

  public int stagedPage() {
    return calls.stagedPage();
  }

  @Override
  public boolean canRunAfter(long index) {
    return appliedIndex() >= index;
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
    if (appliedIndex() == durable.index()) {
      onDurable(durable);
    } else {
      engine.catalog.hurry();
      worker.queue.add(layers.track, () -> worker.freeze(layers));
    }
  }

  @Override
  public void export(Consumer<Snapshots.@Nullable Export> then) {
    if (flaw() == null) {
      RunExport.open(engine, worker, layers, RunExport.Scope.ALL, then);
    } else {
      then.accept(null);
    }
  }

  @Override
  public void exportAsItIs(Snapshots.Forgone forgone, Consumer<Snapshots.@Nullable Export> then) {
    if (flaw() == null) {
      export(then);
    } else if (awaited == null
        && !isUnreadable
        && health.hasGivenUpOnRows()
        && forgone.includes(partition)) {
      RunExport.open(engine, worker, layers, RunExport.Scope.AS_IT_IS, then);
    } else {
      then.accept(null);
    }
  }

  @Override
  public void exportPart(byte[] part, Consumer<Snapshots.@Nullable Export> then) {
    exportRows(part, null, then);
  }

  /** The same with an {@link Snapshots.Export#streamEnd}. */
  public void exportRows(
      byte[] part, @Nullable Position streamEnd, Consumer<Snapshots.@Nullable Export> then) {
    if (awaited == null && !isUnreadable) {
      var scope = new RunExport.Scope(Holes.CODEC.fromBytes(part), streamEnd, false);
      RunExport.open(engine, worker, layers, scope, then);
    } else {
      hasFailedToMend |= isUnreadable;
      then.accept(null);
    }
  }

  /** Takes whether the export was of rows that another replica lacks. */
  void onFailedExport(DiskStore.Failure failure, boolean wasToMend) {
    onFailedRead("a copy", failure);
    hasFailedToMend |= wasToMend && failure instanceof BadRead read && health.isHopeless(read);
  }

  /** Whether it has been asked for rows that another replica lacks, and lacks them too. */
  public boolean hasFailedToMend() {
    return hasFailedToMend && (isUnreadable || flaw() != null);
  }

  @Override
  public void mend(Donors others, Function<Snapshots, Copies> fetcher) {
    donors = others;
    shard.mend(fetcher);
  }

  /** Null unless it has been asked to mend itself. */
  public @Nullable Donors donors() {
    return isClosed() ? null : donors;
  }

  @Override
  public void close() {
    if (!isClosed()) {
      calls.close();
      shard.onOpenMembers(-1);
      RunList last = shard.runs();
      engine.catalog.hold(last);
      afterWorker(layers::close, () -> engine.catalog.release(last));
    }
  }

  /** Whether damage may have been why it was given up. */
  boolean isDamaged() {
    return isUnreadable || stop() != null;
  }

  /** Any thread may ask. */
  public boolean isClosed() {
    return calls.isClosed();
  }

  private void onDurable(Position position) {
    if (!isClosed()) {
      durable = position;
      events.onDurable(partition, position, idsBytes);
    }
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
