package dev.understudy.state.runs.repair;

import dev.understudy.env.BlockingReads;
import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.state.DiskStore;
import dev.understudy.state.Stop;
import dev.understudy.state.runs.RunEngine;
import dev.understudy.state.runs.RunState;
import dev.understudy.state.runs.Shard;
import dev.understudy.state.runs.block.SharedKeys;
import dev.understudy.state.runs.file.BadPlace;
import dev.understudy.state.runs.file.Parity;
import dev.understudy.state.runs.file.Piece;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.RunFile;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes every failed read of one shard's runs, whoever made it, and tries each bad place again
 * until it reads, its file's {@link Parity} has restored it, or its run is gone. It is for the
 * loop.
 */
public final class RunHealth {
  private static final long PAUSE_NANOS = 1_000_000_000L;

  /** An error that has lasted for so many tries is worth a copy. */
  private static final int PATIENT_TRIES = 5;

  /** Calls wait for so many, in which a sound replica may restart. */
  private static final int QUICK_TRIES = 10;

  private static final int TRIES_IN_A_MINUTE = QUICK_TRIES + 5;
  private static final long LONG_PAUSE_NANOS = 10 * PAUSE_NANOS;

  /** A replica that has just appeared says within this time whether it is whole. */
  private static final long PEER_NANOS = 3 * PAUSE_NANOS;

  private final RunEngine engine;
  private final Shard shard;
  private final List<Flaw> flaws = new ArrayList<>(0);
  private @Nullable Stop stop;

  /** Of any one place. */
  private volatile int mostTries;

  /** Whether a {@link RunRepair} has found no replica with the rows. Only a primary makes one. */
  boolean isMendingInVain;

  /** Null unless a peer is awaited. */
  private volatile @Nullable Timer peerWait;

  private record Attempt(boolean persists, List<Parity.Sector> restored) {}

  private static final class Flaw {
    final BadRead read;
    final String reason;

    /** Those that are known to need it. */
    final BitSet partitions = new BitSet(0);

    int tries;

    /** Whether it is one of its run's {@link Run#badPlaces}. */
    boolean isListed;

    Flaw(BadRead read, String reason) {
      this.read = read;
      this.reason = reason;
    }

    Stop stop() {
      Stop.Extent unread =
          tries < PATIENT_TRIES ? Stop.Extent.PART_FOR_NOW : Stop.Extent.PART_UNREAD;
      return new Stop(reason, read.isDamage() ? Stop.Extent.PART : unread, true);
    }
  }

  public RunHealth(RunEngine engine, Shard shard) {
    this.engine = engine;
    this.shard = shard;
  }

  /** Takes the places that the shard's runs have come with. Nobody is told before the first try. */
  public void adoptBadPlaces() {
    for (Piece piece : shard.runs().pieces()) {
      for (BadPlace place : piece.run().badPlaces) {
        BadRead read = piece.run().failureAt(place);
        Flaw flaw = flawOf(read, "its list says that " + read.getMessage());
        place.partitions().stream().forEach(flaw.partitions::set);
        flaw.isListed = true;
      }
    }
    stop = worstOf(flaws.stream());
  }

  /** Whether a copy would have to go without some rows, and can say so to its receiver. */
  public boolean hasGivenUpOnRows() {
    return mostTries >= QUICK_TRIES
        && isMendingInVain
        && flaws.stream().noneMatch(flaw -> flaw.read.run.badPlaces.isEmpty());
  }

  /** The worst of any partition. */
  public @Nullable Stop stop() {
    return stop;
  }

  public @Nullable Stop stopOf(int partition) {
    return stop == null
        ? null
        : worstOf(flaws.stream().filter(flaw -> flaw.partitions.get(partition)));
  }

  private static @Nullable Stop worstOf(Stream<Flaw> some) {
    return some.map(Flaw::stop).max(Comparator.comparing(Stop::extent)).orElse(null);
  }

  /**
   * Whether a call that needs a bad place is to fail, and not to be sent again. Any thread may ask.
   */
  public boolean failsCalls() {
    return mostTries >= QUICK_TRIES && peerWait == null;
  }

  /** See {@link dev.understudy.state.PartitionState#awaitPeer}. */
  public void awaitPeer() {
    if (stop != null) {
      if (peerWait != null) {
        peerWait.cancel();
      }
      peerWait = engine.host.env().schedule(PEER_NANOS, () -> peerWait = null);
    }
  }

  /** Whether work that cannot fail has waited long enough for that place. */
  public boolean isHopeless(BadRead read) {
    return failsCalls() && (read.isDamage() || mostTries >= TRIES_IN_A_MINUTE);
  }

  /** Takes who read, as in "a merge". */
  public void onFailed(String reader, DiskStore.Failure failure) {
    String reason = "a read for " + reader + " failed: " + failure.getMessage();
    if (!(failure instanceof BadRead read)) {
      shard.onDamaged(reason);
    } else if (!shard.uses(read.run)) {
      read.run.isBeyondMending = true;
    } else {
      Flaw flaw = flawOf(read, reason);
      for (RunState member : shard.members()) {
        if (!shard.isShared || read.groups.overlaps(SharedKeys.rangeOf(member.partition))) {
          flaw.partitions.set(member.partition);
        }
      }
      review();
    }
  }

  /** A lone partition has one for a run, since all of that is mended or replaced together. */
  private Flaw flawOf(BadRead read, String reason) {
    for (Flaw known : flaws) {
      if (known.read.run == read.run && (!shard.isShared || known.read.offset == read.offset)) {
        return known;
      }
    }
    read.run.isFlawed = true;
    Flaw flaw = new Flaw(read, reason);
    flaws.add(flaw);
    engine.host.env().schedule(PAUSE_NANOS, () -> tryAgain(flaw));
    return flaw;
  }

  private boolean isNeeded(Flaw flaw) {
    return shard.needs(flaw.read)
        && shard.members().stream().anyMatch(member -> flaw.partitions.get(member.partition));
  }

  private void tryAgain(Flaw flaw) {
    if (!flaws.contains(flaw)) {
      return;
    } else if (!isNeeded(flaw)) {
      forget(flaw);
      return;
    }
    Environment env = engine.host.env();
    BlockingReads reads = env.disk().blockingReads();
    RunFile held = flaw.read.run.file;
    engine.catalog.hold(held);
    boolean mends = flaw.stop().lasts();
    env.offloadRead(
        () -> {
          boolean persists = flaw.read.persists(reads);
          return new Attempt(persists, persists && mends ? flaw.read.restore(reads) : List.of());
        },
        attempt -> {
          engine.catalog.release(held);
          if (takesAny(flaw.read.run.file, attempt.restored)) {
            tryAgain(flaw);
          } else if (attempt.persists) {
            // The first may have raced with another shard's, which restored the same sector.
            flaw.read.run.isBeyondMending = mends && flaw.tries > 0;
            flaw.tries++;
            flaw.isListed |=
                flaw.tries >= QUICK_TRIES && engine.host.events().level() >= Levels.FOURTH;
            list(flaw.read.run);
            env.schedule(
                flaw.tries >= QUICK_TRIES ? LONG_PAUSE_NANOS : PAUSE_NANOS, () -> tryAgain(flaw));
            review();
          } else {
            forget(flaw);
          }
        });
  }

  private void list(Run run) {
    List<BadPlace> places =
        flaws.stream()
            .filter(flaw -> flaw.read.run == run && flaw.isListed && !flaw.partitions.isEmpty())
            .map(flaw -> flaw.read.place(PartitionRanges.of(flaw.partitions.stream().toArray())))
            .toList();
    if (!places.equals(run.badPlaces) && shard.uses(run)) {
      run.badPlaces = places;
      engine.catalog.onChanged();
    }
  }

  private boolean takesAny(RunFile file, List<Parity.Sector> restored) {
    boolean took = false;
    for (Parity.Sector sector : restored) {
      if (file.restore(sector)) {
        took = true;
        engine
            .host
            .env()
            .log(
                Environment.Level.WARN,
                "The sector at byte %d of %s is restored from its parity. The file will be rewritten."
                    .formatted(sector.offset(), file.name));
      }
    }
    if (took) {
      file.isDoomed = true;
      engine.shards().forEach(engine.merger::consider);
    }
    return took;
  }

  /** That partition has no rows in any bad place, or has none any more. */
  void onMended(RunState member) {
    flaws.stream()
        .filter(flaw -> shard.isShared)
        .forEach(flaw -> flaw.partitions.clear(member.partition));
    onRunsReplaced();
    member.endPause();
    review();
  }

  public void onRunsReplaced() {
    List.copyOf(flaws).stream().filter(flaw -> !isNeeded(flaw)).forEach(this::forget);
  }

  private void forget(Flaw flaw) {
    flaws.remove(flaw);
    isMendingInVain &= !flaws.isEmpty();
    list(flaw.read.run);
    if (flaws.stream().noneMatch(other -> other.read.run == flaw.read.run)) {
      flaw.read.run.isBeyondMending = false;
      flaw.read.run.isFlawed = false;
    }
    shard.members().forEach(RunState::endPause);

    review();
  }

  private void review() {
    mostTries = flaws.stream().mapToInt(flaw -> flaw.tries).max().orElse(0);
    if (!shard.isClosed()) {
      stop = worstOf(flaws.stream());
      shard.onHealthChanged();
    }
  }
}
