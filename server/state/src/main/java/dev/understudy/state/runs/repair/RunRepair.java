package dev.understudy.state.runs.repair;

import dev.understudy.env.Completion;
import dev.understudy.env.Disk.Lane;
import dev.understudy.env.Environment;
import dev.understudy.state.Donors;
import dev.understudy.state.copy.Copies;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.RunEngine;
import dev.understudy.state.runs.RunImport;
import dev.understudy.state.runs.RunState;
import dev.understudy.state.runs.compaction.Rewrite;
import dev.understudy.state.runs.compaction.RewriteWriter;
import dev.understudy.state.runs.file.Run;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to replace a flawed run, and those under it, with one run that has another replica's
 * rows in its {@link Holes}. That replica may be damaged elsewhere. It may also be behind, as long
 * as it has all that the flawed run had, since the layers above hold every later change. It is for
 * the loop. See journal/mending-from-a-damaged-peer.md.
 */
public final class RunRepair implements Snapshots {
  private static final long LOOK_NANOS = 500_000_000;

  /** The holes may have changed by then. */
  private static final long PATIENCE_NANOS = 300_000_000_000L;

  private final RunEngine engine;
  private final Environment env;
  private final RunState state;
  private final List<Run> runs;
  private final Donors donors;
  private final Copies copies;
  private @Nullable Holes holes;
  private @Nullable Patch patch;
  private long progressNanos;

  /** Whether another thread reads the runs. */
  private boolean isAtWork;

  private record Patch(Run rows, long index) {}

  /** The runs are the state's lowest, and the first is flawed. */
  public RunRepair(
      RunEngine engine,
      RunState state,
      List<Run> runs,
      Donors donors,
      Function<Snapshots, Copies> fetcher) {
    this.engine = engine;
    this.state = state;
    this.runs = runs;
    this.donors = donors;
    env = engine.host.env();
    copies = fetcher.apply(this);
  }

  public void start() {
    engine.catalog.hold(runs);
    isAtWork = true;
    search(new HoleSearch(runs, env.disk().blockingReads()));
    look();
  }

  private void search(HoleSearch search) {
    env.offloadRead(
        search::step,
        hasEnded -> {
          if (!hasEnded && isWanted()) {
            search(search);
            return;
          }
          isAtWork = false;
          holes = hasEnded ? search.result() : null;
          if (holes != null && !holes.all().isEmpty()) {
            long minIndex = runs.get(0).throughIndex;
            copies.receive(state.partition, minIndex, donors.addresses(), true, () -> {});
          }
        });
  }

  private boolean isWanted() {
    return runs.equals(state.runsToMend());
  }

  private void look() {
    if (isAtWork || copies.progress().stream().anyMatch(copy -> copy.bytesPerSecond() > 0)) {
      progressNanos = env.nanos();
    }
    if (!isAtWork && (!isWanted() || env.nanos() - progressNanos > PATIENCE_NANOS)) {
      copies.cancel(state.partition);
      dropPatch();
      engine.catalog.release(runs);
      state.onMendingEnded();
      return;
    } else if (!isAtWork && patch != null) {
      use(patch);
    }
    env.schedule(LOOK_NANOS, this::look);
  }

  @Override
  public byte[] wantedPart(int partition) {
    return Holes.CODEC.toBytes(Objects.requireNonNull(holes));
  }

  @Override
  public boolean hasRoomFor(long bytes) {
    return Run.bytesOf(runs) <= engine.spaceReclaimer.conditions().roomBytes();
  }

  @Override
  public void export(int partition, long minIndex, Consumer<@Nullable Export> then) {
    then.accept(null);
  }

  @Override
  public Import startImport(int partition, long index, long term) {
    Position position = new Position(index, term);
    return RunImport.ofPartition(
        engine,
        partition,
        position,
        (from, made, done) -> onFetched(from, position, made.runs().get(0), done));
  }

  private void onFetched(RunImport from, Position position, Run rows, Completion done) {
    if (!donors.isOfThisHistory().test(position)) {
      done.onComplete(new IOException("its state may have writes that were given up"));
      return;
    }
    engine.catalog.hold(List.of(rows));
    patch = new Patch(rows, position.index());
    from.abandon();
    done.onComplete(null);
  }

  private void use(Patch fetched) {
    if (state.stored().position().index() < fetched.index) {
      // A restart would otherwise find rows that are ahead of their state.
      state.checkpoint();
    } else if (!engine.isMending
        && hasRoomFor(0)
        && runs.stream().noneMatch(run -> run.isMerging)) {
      Rewrite rewrite =
          Rewrite.patching(state, runs, Objects.requireNonNull(holes), fetched.rows, engine.hour());
      setWriting(true);
      new RewriteWriter(env, engine.catalog, Lane.BULK, () -> true)
          .write(List.of(rewrite), failure -> onWritten(rewrite, failure));
    }
  }

  private void setWriting(boolean isWriting) {
    isAtWork = isWriting;
    engine.isMending = isWriting;
    runs.forEach(run -> run.isMerging = isWriting);
  }

  private void onWritten(Rewrite rewrite, @Nullable IOException failure) {
    setWriting(false);
    dropPatch();
    if (failure == null && rewrite.made != null && !state.isClosed()) {
      env.log(
          Environment.Level.WARN,
          "Partition " + state.partition + " has got its damaged rows back from another replica.");
      state.onMerged(runs, rewrite.made);
      state.health.onRunsReplaced();
    }
    engine.merger.consider(state);
  }

  private void dropPatch() {
    if (patch != null) {
      engine.catalog.release(List.of(patch.rows));
      patch = null;
    }
  }
}
