package dev.understudy.state.runs;

import dev.understudy.env.Completion;
import dev.understudy.env.OnWorker;
import dev.understudy.state.DiskStore;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.Engine;
import dev.understudy.state.engine.Host;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.compaction.Flusher;
import dev.understudy.state.runs.compaction.GarbageEstimator;
import dev.understudy.state.runs.compaction.MergeRule;
import dev.understudy.state.runs.compaction.Merger;
import dev.understudy.state.runs.compaction.SpaceReclaimer;
import dev.understudy.state.runs.compaction.WriteFailures;
import dev.understudy.state.runs.file.Catalog;
import dev.understudy.state.runs.file.Piece;
import dev.understudy.state.runs.file.RunList;
import dev.understudy.state.runs.file.StoreManifest;
import dev.understudy.state.runs.file.StoreOpening;
import dev.understudy.state.runs.file.StoredRuns;
import dev.understudy.state.runs.file.Tier;
import dev.understudy.state.runs.repair.RunRepair;
import dev.understudy.state.runs.repair.Scrubber;
import dev.understudy.state.work.ProcessDamage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The disk store of one loop. Its workers share the files, so their number may change freely. */
public final class RunEngine implements Engine {
  /** 2^32 over the golden ratio. It spreads evenly the strides in which partitions are placed. */
  private static final int SCATTER = 0x9E3779B9;

  /** With a larger surplus in one shard, writes wait for the merges. */
  private static final int MOST_RUNS = 25;

  private static final int UNWRITTEN_SHARE = 8;
  private static final long LEAST_UNWRITTEN_BYTES = 256 << 10;

  public final Host host;
  public final WriteFailures writeFailures;
  public final Catalog catalog;
  final Flusher flusher;
  public final Merger merger;

  public final SpaceReclaimer spaceReclaimer;
  final GarbageEstimator garbageEstimator;
  private final List<RunWorker> workers = new ArrayList<>();

  /** Every partition that has a state here, though it may be closed. */
  private final Map<Integer, RunState> states = new LinkedHashMap<>();

  private final Set<Shard> shards = new LinkedHashSet<>();
  private final boolean hasTinyPieces;

  /** Whether a {@link RunRepair} writes. One at a time does, as each counts on the free space. */
  public boolean isMending;

  private boolean isOpen;
  private int withManyRuns;
  private int withTooManyRuns;

  public RunEngine(Host host, DiskStore store) {
    this.host = host;
    hasTinyPieces = host.env().rarely("the store cuts tiny pieces");
    writeFailures = new WriteFailures(host);
    catalog = new Catalog(host, writeFailures);
    flusher = new Flusher(this);
    merger = new Merger(this);
    spaceReclaimer = new SpaceReclaimer(this);
    garbageEstimator = new GarbageEstimator(this);
    while (workers.size() < store.workers()) {
      OnWorker env = new OnWorker(host.env(), workers.size());
      workers.add(
          new RunWorker(
              this,
              new Host(env, host.service(), host.settings(), host.observer(), host.events())));
    }
  }

  @Override
  public void open(Consumer<TreeMap<Integer, Position>> then) {
    new StoreOpening(host.env(), catalog, manifest -> onOpened(manifest, then)).start();
  }

  private void onOpened(
      @Nullable StoreManifest manifest, Consumer<TreeMap<Integer, Position>> then) {
    TreeMap<Integer, Position> positions = new TreeMap<>();
    if (manifest != null) {
      if (!catalog.files().isEmpty() && !host.events().admits(manifest.owner(), "The disk store")) {
        return;
      }
      for (StoredRuns stored : manifest.latest()) {
        adopt(stored);
        for (int i = 0; i < stored.positions().size(); i++) {
          positions.put(stored.positions().partitionAt(i), stored.positions().at(i));
        }
      }
      catalog.onOpened(manifest);
    }
    isOpen = true;
    spaceReclaimer.start();
    new Scrubber(this).start();
    // Writes may be waiting for a merge that the last process did not finish.
    shards.forEach(this::considerMerging);

    then.accept(positions);
  }

  /** Makes those runs the states of partitions that have none. The durable list must have them. */
  public void adopt(StoredRuns stored) {
    Shard shard = newShard(stored.partition(), stored);
    String damage = damageOf(stored);
    for (int i = 0; i < stored.positions().size(); i++) {
      int partition = stored.positions().partitionAt(i);
      states.put(partition, shard.add(partition, stored.positions().at(i), damage));
    }
    catalog.adopt(shard, stored);
    shard.health.adoptBadPlaces();
    if (isOpen) {
      considerMerging(shard);
    }
  }

  private void considerMerging(Shard shard) {
    merger.consider(shard);
    garbageEstimator.consider(shard);
  }

  /** Shared ones take the workers in turn, since they are too few for a hash to spread them. */
  private Shard newShard(int partition, StoredRuns stored) {
    RunWorker worker =
        stored.isShared()
            ? Collections.min(workers, Comparator.comparingInt(each -> each.sharedShards))
            : workerOf(partition);
    Shard shard = new Shard(this, worker, partition, stored);
    shards.add(shard);
    worker.sharedShards += shard.isShared ? 1 : 0;
    return shard;
  }

  public boolean has(int partition) {
    return states.containsKey(partition);
  }

  private static @Nullable String damageOf(StoredRuns stored) {
    return stored.runs().pieces().stream()
        .map(Piece::run)
        .filter(run -> run.end() > run.file.length)
        .map(run -> run.file.name + " is missing or cut short")
        .findFirst()
        .orElse(null);
  }

  @Override
  public RunState attach(int partition, Position position) {
    return states.computeIfAbsent(
        partition,
        unused ->
            newShard(partition, new StoredRuns(partition, position, RunList.EMPTY))
                .add(partition, position, null));
  }

  /**
   * The same for a partition of a stream. A new state joins that shard if it can, or begins one.
   */
  public RunState attachBeside(int partition, @Nullable Shard neighbours) {
    RunState state = states.get(partition);
    if (state == null) {
      boolean joins = neighbours != null && neighbours.isSound();
      Shard shard =
          joins
              ? Objects.requireNonNull(neighbours)
              : newShard(partition, StoredRuns.NOTHING_SHARED);
      state = shard.add(partition, Position.EMPTY, null);
      states.put(partition, state);
    }
    return state;
  }

  @Override
  public void tellKnownDamage(int partition) {
    RunState state = states.get(partition);
    String damage =
        state == null || !state.shard.isUnreadable() ? null : damageOf(state.shard.stored());
    if (state != null && damage != null) {
      state.onDamaged(damage);
    }
  }

  @Override
  public Snapshots.Import startImport(int partition, Position position, Consumer<LiveState> built) {
    return startImport(new SnapshotBlocks(host, partition, position, false), built);
  }

  /** The blocks are of one lone partition. */
  public Snapshots.Import startImport(RunImport.Blocks blocks, Consumer<LiveState> built) {
    return RunImport.ofOneShard(
        this,
        blocks,
        true,
        (from, stored, done) -> {
          catalog.list(from, stored, () -> {});
          from.endOnceListed(() -> install(from, stored, built), done);
        });
  }

  /** Hands over an imported state, whose taker closes the old one, and then erases that. */
  private void install(RunImport from, StoredRuns stored, Consumer<LiveState> built) {
    Shard shard = newShard(stored.partition(), stored);
    RunState imported = shard.add(stored.partition(), stored.position(), null);
    catalog.transfer(from, shard);
    shard.health.adoptBadPlaces();
    keepWhatIsMissingIn(stored);
    RunState old = states.put(stored.partition(), imported);
    built.accept(imported);
    eraseAll(old == null ? List.of() : List.of(old), any -> stored.position());
    considerMerging(shard);
  }

  /** The states that a copy with bad places replaces may have an earlier form of those rows. */
  public void keepWhatIsMissingIn(StoredRuns copy) {
    Set<Integer> flawed = new HashSet<>();
    for (Piece piece : copy.runs().pieces()) {
      piece.run().badPlaces.forEach(place -> place.partitions().stream().forEach(flawed::add));
    }
    IntStream.range(0, copy.positions().size())
        .map(copy.positions()::partitionAt)
        .filter(flawed::contains)
        .mapToObj(states::get)
        .filter(old -> old != null && old.storedPosition().index() > 0)
        .map(old -> old.shard)
        .distinct()
        .forEach(shard -> catalog.setAside(shard.stored().without(each -> !flawed.contains(each))));
  }

  @Override
  public void erase(int partition) {
    erase(List.of(partition), any -> Position.EMPTY);
  }

  /** The same for many, where states at those positions are about to take their places. */
  public void erase(List<Integer> partitions, IntFunction<Position> replacements) {
    eraseAll(
        partitions.stream().map(states::remove).filter(Objects::nonNull).toList(), replacements);
  }

  private void eraseAll(List<RunState> gone, IntFunction<Position> replacements) {
    Map<Shard, List<RunState>> byShard = new LinkedHashMap<>();
    gone.forEach(
        state -> byShard.computeIfAbsent(state.shard, none -> new ArrayList<>()).add(state));
    byShard.forEach((shard, members) -> erase(shard, members, replacements));
  }

  private void erase(Shard shard, List<RunState> gone, IntFunction<Position> replacements) {
    Set<Integer> numbers = new HashSet<>();
    Set<Integer> kept = new HashSet<>();
    for (RunState state : gone) {
      numbers.add(state.partition);
      // A damaged state may have been given up for want of a better one, with most rows intact.
      if (state.isDamaged()
          && replacements.apply(state.partition).index() < state.storedPosition().index()) {
        kept.add(state.partition);
      }
      state.close();
    }
    if (!kept.isEmpty()) {
      catalog.setAside(shard.stored().without(partition -> !kept.contains(partition)));
    }
    if (shard.erase(numbers::contains)) {
      shards.remove(shard);
      shard.worker.sharedShards -= shard.isShared ? 1 : 0;
    }
  }

  @Override
  public void syncErasures(Completion done) {
    host.env().atEndOfTurn(() -> catalog.syncErasures(done));
  }

  @Override
  public void giveBackSpace() {
    catalog.arrived.dropUnused();
    spaceReclaimer.hurry();
  }

  @Override
  public long owedBytes() {
    return merger.promisedBytes() + workers.stream().mapToLong(each -> each.unwrittenBytes).sum();
  }

  @Override
  public void reserve(long bytes) {
    spaceReclaimer.reservedBytes = bytes;
  }

  @Override
  public void purgeWithin(long ageNanos) {
    spaceReclaimer.purgeWithin(ageNanos);
  }

  @Override
  public long storedBytes(int partition) {
    RunState state = states.get(partition);
    return state == null ? 0 : state.storedBytes();
  }

  public List<Shard> shards() {
    return List.copyOf(shards);
  }

  /** What one step of a merge writes. */
  public long pieceBytes() {
    return pieceBytesWith(0);
  }

  /** The same once the store has so much more. */
  long pieceBytesWith(long moreBytes) {
    if (!catalog.hasPieces()) {
      return Long.MAX_VALUE;
    }
    return MergeRule.pieceBytes(
        catalog.storeBytes() + moreBytes, spaceReclaimer.freeBytes(), hasTinyPieces);
  }

  /**
   * Whether a rewrite of those tiers compresses. Room is counted in stored bytes, so what has been
   * compressed must stay so. Merges that are behind have no time to begin with it.
   */
  public boolean compresses(List<Tier> tiers, boolean isCold) {
    return tiers.stream().anyMatch(Tier::isCompressed)
        || (isCold && outgrowsCacheWith(0) && !hasManyRuns());
  }

  /** A store that fits in the caches has no cold blocks to compress. */
  boolean outgrowsCacheWith(long moreBytes) {
    return catalog.hasPieces()
        && (catalog.plainBytes() + moreBytes) / workers.size() > host.settings().cacheBytes();
  }

  RunWorker workerOf(int partition) {
    return workers.get(workerOf(partition, workers.size()));
  }

  /** Which of so many workers has a partition. */
  public static int workerOf(int partition, int workers) {
    return (int) ((Integer.toUnsignedLong(partition * SCATTER) * workers) >>> 32);
  }

  /** Has the deletions that wait in memtables reach the files. */
  public void flushDeletions() {
    workers.forEach(RunWorker::freezeDeletions);
  }

  /** How much a worker's memtables may hold. The gauge of free space does not see them. */
  long diskRoomOfAWorker() {
    return mostUnwrittenBytes() / workers.size();
  }

  public long mostUnwrittenBytes() {
    return Math.max(LEAST_UNWRITTEN_BYTES, spaceReclaimer.freeBytes() / UNWRITTEN_SHARE);
  }

  public long hour() {
    return TimeUnit.MILLISECONDS.toHours(host.env().wallMillis());
  }

  /** A shard's {@link MergeRule#surplus} has changed. */
  void onSurplus(int before, int now) {
    boolean hadTooMany = hasTooManyRuns();
    withManyRuns += Boolean.compare(now >= MergeRule.MANY_RUNS, before >= MergeRule.MANY_RUNS);
    withTooManyRuns += Boolean.compare(now > MOST_RUNS, before > MOST_RUNS);
    if (hadTooMany && !hasTooManyRuns()) {
      host.env().atEndOfTurn(() -> workers.forEach(RunWorker::wake));
    }
  }

  public boolean hasManyRuns() {
    return withManyRuns > 0;
  }

  boolean hasTooManyRuns() {
    return withTooManyRuns > 0;
  }

  /** As {@link RunState#isBusy}, for one who has work for any worker. */
  public boolean isBusy(Runnable onReady) {
    for (RunWorker worker : workers) {
      if (worker.busy.holdsBack(onReady)) {
        return true;
      }
    }
    return false;
  }

  /** The same for {@link RunState#isBehind}. */
  public boolean isBehind(Runnable onReady) {
    return workers.stream().anyMatch(worker -> worker.behind.holdsBack(onReady));
  }

  @Override
  public boolean isSaturated() {
    for (RunWorker worker : workers) {
      if (worker.isSaturated()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public long queueNanos() {
    return workers.stream().mapToLong(worker -> worker.queue.lastingNanos()).max().orElse(0);
  }

  @Override
  public boolean isFailing() {
    return writeFailures.isPresent() && workers.stream().anyMatch(RunWorker::isFull);
  }

  @Override
  public long stalledNanos() {
    long longest = 0;
    for (RunWorker worker : workers) {
      longest = Math.max(longest, worker.stalledNanos());
    }
    return longest;
  }

  @Override
  public @Nullable ProcessDamage processDamage() {
    ProcessDamage worst = null;
    for (RunWorker worker : workers) {
      ProcessDamage processDamage = worker.queue.processDamage();
      if (processDamage != null && (worst == null || processDamage.fatal())) {
        worst = processDamage;
      }
    }
    return worst;
  }
}
