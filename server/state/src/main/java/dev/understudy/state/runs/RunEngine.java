package dev.understudy.state.runs;

import dev.understudy.env.Completion;
import dev.understudy.env.OnWorker;
import dev.understudy.state.DiskStore;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.Engine;
import dev.understudy.state.engine.Host;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.machine.Position;
import dev.understudy.state.work.Ailment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The disk store of one loop. Its workers share the files, so their number may change freely. */
public final class RunEngine implements Engine {
  /** 2^32 over the golden ratio. It spreads evenly the strides in which partitions are placed. */
  private static final int SCATTER = 0x9E3779B9;

  /** With a larger surplus in one partition, writes wait for the merges. */
  private static final int MOST_RUNS = 25;

  private static final int UNWRITTEN_SHARE = 8;
  private static final long LEAST_UNWRITTEN_BYTES = 256 << 10;

  final Host host;
  final Trouble trouble;
  final Catalog catalog;
  final Flusher flusher;
  final Merger merger;

  final Sweeper sweeper;
  final Appraiser appraiser;
  private final List<RunWorker> workers = new ArrayList<>();

  /** Every partition that has a state here, though it may be closed. */
  private final Map<Integer, RunState> states = new LinkedHashMap<>();

  /** Whether a {@link Mending} writes. One at a time does, as each counts on the free space. */
  boolean isMending;

  private int withManyRuns;
  private int withTooManyRuns;

  public RunEngine(Host host, DiskStore store) {
    this.host = host;
    trouble = new Trouble(host);
    catalog = new Catalog(host, trouble);
    flusher = new Flusher(this);
    merger = new Merger(this);
    sweeper = new Sweeper(this);
    appraiser = new Appraiser(this);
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
    new Opening(host.env(), catalog, manifest -> onOpened(manifest, then)).start();
  }

  private void onOpened(@Nullable Manifest manifest, Consumer<TreeMap<Integer, Position>> then) {
    TreeMap<Integer, Position> positions = new TreeMap<>();
    if (manifest != null) {
      if (!catalog.files().isEmpty() && !host.events().admits(manifest.owner(), "The disk store")) {
        return;
      }
      TreeMap<Integer, Stored> latest = new TreeMap<>();
      for (Stored stored : manifest.states()) {
        latest.merge(
            stored.partition(),
            stored,
            (one, other) -> one.position().index() > other.position().index() ? one : other);
      }
      for (Stored stored : latest.values()) {
        RunState state = new RunState(this, stored, damageOf(stored));
        states.put(stored.partition(), state);
        catalog.adopt(state, stored);
        positions.put(stored.partition(), stored.position());
      }
      catalog.onOpened(manifest);
    }
    sweeper.start();
    new Scrubber(this).start();
    // Writes may be waiting for a merge that the last process did not finish.
    states.values().forEach(merger::consider);
    states.values().forEach(appraiser::consider);
    then.accept(positions);
  }

  private static @Nullable String damageOf(Stored stored) {
    return stored.runs().stream()
        .filter(run -> run.end() > run.file.length)
        .map(run -> run.file.name + " is missing or cut short")
        .findFirst()
        .orElse(null);
  }

  @Override
  public LiveState attach(int partition, Position position) {
    return states.computeIfAbsent(
        partition, unused -> new RunState(this, new Stored(partition, position, List.of()), null));
  }

  @Override
  public void tellKnownDamage(int partition) {
    RunState state = states.get(partition);
    String damage = state == null ? null : damageOf(state.stored());
    if (state != null && damage != null) {
      state.onDamaged(damage);
    }
  }

  @Override
  public Snapshots.Import startImport(int partition, Position position, Consumer<LiveState> built) {
    return new RunImport(this, partition, position, built);
  }

  /** Hands over an imported state, whose taker closes the old one, and then erases that. */
  void install(RunImport from, Stored stored, Consumer<LiveState> built) {
    RunState imported = new RunState(this, stored, null);
    catalog.transfer(from, imported);
    RunState old = states.put(stored.partition(), imported);
    built.accept(imported);
    erase(old, stored.position());
  }

  @Override
  public void erase(int partition) {
    erase(states.remove(partition), Position.EMPTY);
  }

  /** A damaged state may have been given up for want of a better one, with most rows intact. */
  private void erase(@Nullable RunState state, Position replacement) {
    if (state != null) {
      boolean isDamaged = state.isUnreadable || state.stop() != null;
      if (isDamaged && replacement.index() < state.stored().position().index()) {
        catalog.setAside(state.stored());
      }
      state.close();
      catalog.unlist(state);
    }
  }

  @Override
  public void syncErasures(Completion done) {
    host.env().atEndOfTurn(() -> catalog.syncErasures(done));
  }

  @Override
  public void giveBackSpace() {
    sweeper.hurry();
  }

  @Override
  public long storedBytes(int partition) {
    RunState state = states.get(partition);
    return state == null ? 0 : state.stored().bytes();
  }

  List<RunState> states() {
    return List.copyOf(states.values());
  }

  RunWorker workerOf(int partition) {
    return workers.get(workerOf(partition, workers.size()));
  }

  /** Which of so many workers has a partition. */
  public static int workerOf(int partition, int workers) {
    return (int) ((Integer.toUnsignedLong(partition * SCATTER) * workers) >>> 32);
  }

  /** Has the deletions that wait in memtables reach the files. */
  void flushDeletions() {
    workers.forEach(RunWorker::freezeDeletions);
  }

  /** How much a worker's memtables may hold. The gauge of free space does not see them. */
  long diskRoomOfAWorker() {
    return mostUnwrittenBytes() / workers.size();
  }

  long mostUnwrittenBytes() {
    return Math.max(LEAST_UNWRITTEN_BYTES, sweeper.freeBytes() / UNWRITTEN_SHARE);
  }

  long hour() {
    return TimeUnit.MILLISECONDS.toHours(host.env().wallMillis());
  }

  /** A partition's {@link MergeRule#surplus} has changed. */
  void onSurplus(int before, int now) {
    boolean hadTooMany = hasTooManyRuns();
    withManyRuns += Boolean.compare(now >= MergeRule.MANY_RUNS, before >= MergeRule.MANY_RUNS);
    withTooManyRuns += Boolean.compare(now > MOST_RUNS, before > MOST_RUNS);
    if (hadTooMany && !hasTooManyRuns()) {
      host.env().atEndOfTurn(() -> workers.forEach(RunWorker::wake));
    }
  }

  boolean hasManyRuns() {
    return withManyRuns > 0;
  }

  boolean hasTooManyRuns() {
    return withTooManyRuns > 0;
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
    return trouble.isPresent() && workers.stream().anyMatch(RunWorker::isFull);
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
  public @Nullable Ailment ailment() {
    Ailment worst = null;
    for (RunWorker worker : workers) {
      Ailment ailment = worker.queue.ailment();
      if (ailment != null && (worst == null || ailment.fatal())) {
        worst = ailment;
      }
    }
    return worst;
  }
}
