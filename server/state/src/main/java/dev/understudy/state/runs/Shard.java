package dev.understudy.state.runs;

import dev.understudy.state.Stop;
import dev.understudy.state.copy.Copies;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.block.BlockCache;
import dev.understudy.state.runs.compaction.MergeRule;
import dev.understudy.state.runs.difference.Floor;
import dev.understudy.state.runs.file.Piece;
import dev.understudy.state.runs.file.Positions;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.RunList;
import dev.understudy.state.runs.file.StoredRuns;
import dev.understudy.state.runs.file.Tier;
import dev.understudy.state.runs.memtable.FrozenMemtable;
import dev.understudy.state.runs.repair.BadRead;
import dev.understudy.state.runs.repair.RunHealth;
import dev.understudy.state.runs.repair.RunRepair;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Partitions that have one list of runs and one worker: a lone one, or those of a stream. Sharing
 * is this node's own affair, so they stay together whatever becomes of their stream. It is for the
 * loop.
 */
public final class Shard {
  /** A larger run is too old for most of its rows to be read soon. */
  private static final int CACHED_RUN_SHARE = 64;

  /** Up to so many times its size, the system's cache still has the rows that are read often. */
  private static final int TIMES_THE_PAGE_CACHE = 4;

  /** One of its first partitions. */
  public final int name;

  public final boolean isShared;
  public final RunHealth health;
  final RunWorker worker;

  /** This belongs to the worker. */
  final ChangedLayers.OfShard changed = new ChangedLayers.OfShard();

  public final RunEngine engine;

  /** They stay until they are erased, though they may be closed. */
  private final List<RunState> members = new ArrayList<>(1);

  private volatile int openMembers;
  private StoredRuns stored;
  private List<Floor> floors = List.of();
  private long flushes;
  private int surplus;
  private boolean isUnreadable;
  private boolean isBeingMended;

  Shard(RunEngine engine, RunWorker worker, int name, StoredRuns stored) {
    this.engine = engine;
    this.worker = worker;
    this.name = name;
    this.stored = stored;
    isShared = stored.isShared();
    health = new RunHealth(engine, this);
    markRunsBeyondMemory();
  }

  public StoredRuns stored() {
    return stored;
  }

  public RunList runs() {
    return stored.runs();
  }

  public List<RunState> members() {
    return List.copyOf(members);
  }

  RunState add(int partition, Position position, @Nullable String damage) {
    RunState member = new RunState(engine, this, partition, position, damage);
    members.add(member);
    isUnreadable |= damage != null;
    onOpenMembers(1);
    return member;
  }

  void onOpenMembers(int more) {
    int before = openMembers;
    openMembers = before + more;
    if (before == 0 || isClosed()) {
      countSurplus();
    }
  }

  /** Any thread may ask. */
  public boolean isClosed() {
    return openMembers == 0;
  }

  /** Whether damage has left nothing of use. */
  public boolean isUnreadable() {
    return isUnreadable;
  }

  /** Whether it is fit to take another partition. */
  public boolean isSound() {
    return isShared && !isClosed() && !isUnreadable && health.stop() == null;
  }

  /** A partition's part of its bytes. Keys are spread by hash, so they are about alike. */
  public long bytesOfEach() {
    return runs().bytes / Math.max(1, stored.positions().size());
  }

  /** The newest tiers are read most, so they get the shard's share of the system's cache. */
  private void markRunsBeyondMemory() {
    double share = runs().bytes / (double) Math.max(1, engine.catalog.storeBytes());
    double leftBytes = TIMES_THE_PAGE_CACHE * share * engine.host.settings().pageCacheBytes();
    for (Tier tier : runs().tiers) {
      leftBytes -= tier.bytes;
      for (Piece piece : tier.pieces) {
        piece.run().isBeyondMemory = leftBytes < 0;
      }
    }
  }

  /** No write may wait for merges that damage rules out. */
  private void countSurplus() {
    Stop stop = health.stop();
    List<Tier> tiers = isClosed() ? List.of() : runs().tiers;
    if (stop != null && stop.lasts()) {
      tiers = tiers.stream().takeWhile(tier -> !tier.hasAny(run -> run.isFlawed)).toList();
    }
    int before = surplus;
    surplus = MergeRule.surplus(tiers);
    engine.onSurplus(before, surplus);
  }

  public int surplus() {
    return surplus;
  }

  public boolean uses(Run run) {
    return !isClosed() && runs().has(run);
  }

  /** Whether it still has those very tiers, one on another. */
  public boolean has(List<Tier> tiers) {
    return !isClosed() && Collections.indexOfSubList(runs().tiers, tiers) >= 0;
  }

  public boolean needs(BadRead place) {
    return uses(place.run) && !place.isOfFormerIds(stored);
  }

  public void onHealthChanged() {
    countSurplus();
    engine.merger.consider(this);
    members().forEach(RunState::tellHealth);
  }

  public void onDamaged(String reason) {
    isUnreadable = true;
    members().forEach(member -> member.onDamaged(reason));
  }

  /** The cache that a new run of this size should be in from the start, if any. */
  public @Nullable BlockCache cacheFor(long bytes) {
    BlockCache cache = worker.readers.cache;
    boolean isRecent = bytes < cache.capacity / CACHED_RUN_SHARE;
    return isRecent && members.stream().anyMatch(RunState::takesCalls) ? cache : null;
  }

  /** The memtables are by partition, and a partition's are newest first. */
  public void onFlushed(List<FrozenMemtable> frozen, Run made) {
    List<FrozenMemtable> newest = new ArrayList<>();
    for (FrozenMemtable each : frozen) {
      if (newest.isEmpty() || newest.get(newest.size() - 1).state() != each.state()) {
        newest.add(each);
      }
    }
    Positions.Builder later = new Positions.Builder();
    List<Runnable> onceDurable = new ArrayList<>(newest.size());
    for (FrozenMemtable each : newest) {
      later.add(each.state().partition, each.position());
      onceDurable.add(each.state().onFlushed(each.position(), each.ids().length));
    }
    Positions positions = stored.positions().with(later.build());
    made.flushNumber = ++flushes;
    if (runs().isEmpty()) {
      floors.forEach(each -> each.onDeletionsDropped(List.of(Tier.of(made))));
    }
    StoredRuns next = new StoredRuns(positions, isShared, runs().under(Tier.of(made)));
    engine.spaceReclaimer.onWritten(made.bytes());
    become(
        next,
        frozen,
        () -> engine.catalog.list(this, next, () -> onceDurable.forEach(Runnable::run)));
    engine.merger.consider(this);
    engine.garbageEstimator.consider(this);
  }

  /** It must {@linkplain #has have} the old tiers. */
  public void onMerged(List<Tier> old, List<Tier> merged, @Nullable Run made) {
    List<Tier> tiers = new ArrayList<>(runs().tiers);
    int first = Collections.indexOfSubList(tiers, old);
    if (first + old.size() == tiers.size()) {
      floors.forEach(floor -> floor.onDeletionsDropped(old));
    }
    if (made != null) {
      made.flushNumber =
          new RunList(old)
              .pieces().stream().mapToLong(piece -> piece.run().flushNumber).max().orElse(0);
    }
    tiers.subList(first, first + old.size()).clear();
    tiers.addAll(first, merged);
    StoredRuns next = new StoredRuns(stored.positions(), isShared, new RunList(tiers));
    engine.spaceReclaimer.onWritten(made == null ? 0 : made.bytes());
    become(next, List.of(), () -> engine.catalog.list(this, next, () -> {}));
    if (tiersAboveFloors() > 0) {
      // Those may hide most of the new run, and only a sample has them merged with it.
      engine.garbageEstimator.consider(this);
    }
  }

  /** Keeps what changes from now on apart from what it has stored, as long as it can. */
  public Floor addFloor() {
    Floor floor = new Floor(flushes, stored.positions(), worker.noteChangedGroups());
    floors = Stream.concat(floors.stream(), Stream.of(floor)).toList();
    return floor;
  }

  public void removeFloor(Floor floor) {
    boolean heldMergesBack = tiersAboveFloors() > 0;
    floors = floors.stream().filter(each -> each != floor).toList();
    worker.stopNotingChangedGroups();
    if (heldMergesBack) {
      engine.merger.consider(this);
    }
  }

  /** How many of its newest tiers had better not be merged with the others. */
  public int tiersAboveFloors() {
    int count = 0;
    for (Floor floor : floors) {
      count = Math.max(count, floor.isLost() ? 0 : floor.tiersAbove(runs().tiers));
    }
    return count;
  }

  /** Those members must be closed. Returns whether it has none left. */
  boolean erase(IntPredicate gone) {
    members.removeIf(member -> gone.test(member.partition));
    floors.forEach(floor -> floor.onErased(gone));
    StoredRuns left = stored.without(gone);
    if (members.isEmpty()) {
      engine.catalog.unlist(this);
    } else if (!left.equals(stored)) {
      become(left, List.of(), () -> engine.catalog.unlistAllBut(this, left));
      health.onRunsReplaced();
      engine.merger.consider(this);
    }
    return members.isEmpty();
  }

  private void become(StoredRuns next, List<FrozenMemtable> flushed, Runnable list) {
    RunList old = runs();
    engine.catalog.hold(old);
    stored = next;
    countSurplus();
    list.run();
    markRunsBeyondMemory();
    List<Layers> readers = new ArrayList<>(members.size());
    long bytesOfEach = bytesOfEach();
    for (RunState member : members) {
      member.onListed(bytesOfEach);
      if (!member.isClosed()) {
        readers.add(member.layers);
      }
    }
    worker.queue.add(() -> handOver(readers, next, flushed), busy -> releaseAfter(busy, old));
  }

  /** It runs on the worker, and returns those whose layers another thread is reading. */
  private static List<Layers> handOver(
      List<Layers> readers, StoredRuns next, List<FrozenMemtable> flushed) {
    flushed.forEach(each -> each.state().layers.flushed++);
    List<Layers> busy = new ArrayList<>(0);
    for (Layers layers : readers) {
      layers.nextStored = next;
      if (layers.track.isAside()) {
        busy.add(layers);
      } else {
        layers.useNextRuns();
      }
    }
    return busy;
  }

  private void releaseAfter(List<Layers> busy, RunList old) {
    for (Layers layers : busy) {
      engine.catalog.hold(old);
      layers.state.afterWorker(layers::useNextRuns, () -> engine.catalog.release(old));
    }
    engine.catalog.release(old);
  }

  void mend(Function<Snapshots, Copies> fetcher) {
    if (!isBeingMended && !tiersToMend().isEmpty()) {
      isBeingMended = true;
      new RunRepair(engine, this, tiersToMend(), fetcher).start();
    }
  }

  /** The newest that its parity cannot mend, and those under it. */
  public List<Tier> tiersToMend() {
    return isClosed()
        ? List.of()
        : runs().tiers.stream()
            .dropWhile(tier -> !tier.hasAny(run -> run.isFlawed && run.isBeyondMending))
            .toList();
  }

  public void onMendingEnded() {
    isBeingMended = false;
  }
}
