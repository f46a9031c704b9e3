package dev.understudy.state.runs.repair;

import dev.understudy.env.BlockingReads;
import dev.understudy.env.Completion;
import dev.understudy.env.Disk.Lane;
import dev.understudy.env.Environment;
import dev.understudy.protocol.EntryId;
import dev.understudy.state.DiskStore;
import dev.understudy.state.Donors;
import dev.understudy.state.copy.Copies;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.RunEngine;
import dev.understudy.state.runs.RunImport;
import dev.understudy.state.runs.RunState;
import dev.understudy.state.runs.Shard;
import dev.understudy.state.runs.block.KeyRange;
import dev.understudy.state.runs.block.SharedKeys;
import dev.understudy.state.runs.block.StreamReader;
import dev.understudy.state.runs.compaction.PieceRewrite;
import dev.understudy.state.runs.compaction.RewriteWriter;
import dev.understudy.state.runs.file.Piece;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.RunBuilder;
import dev.understudy.state.runs.file.RunList;
import dev.understudy.state.runs.file.StoredRuns;
import dev.understudy.state.runs.file.Tier;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to replace what a flawed tier and those under it have of one partition with a piece
 * that has another replica's rows in its {@link Holes}. That replica may be damaged elsewhere. It
 * may also be behind, as long as it has all that the flawed run had, since the layers above hold
 * every later change. A partition that nobody can mend holds up no other: the rows of more and more
 * are asked for, and the first to come are used. It is for the loop. See
 * journal/mending-from-a-damaged-peer.md.
 */
public final class RunRepair implements Snapshots {
  private static final long LOOK_NANOS = 500_000_000;

  /** The holes may have changed by then. */
  private static final long PATIENCE_NANOS = 300_000_000_000L;

  /** Each of a partition's other nodes has been asked more than once by then. */
  private static final int HOPEFUL_ATTEMPTS = 8;

  private final RunEngine engine;
  private final Environment env;
  private final Shard shard;
  private final RunList runs;
  private final HoleSearch search;
  private final Copies copies;
  private final Map<Integer, Loss> losses = new TreeMap<>();
  private @Nullable Holes holes;
  private @Nullable Patch patch;
  private long progressNanos;

  /** Since the last partition was added to the losses. */
  private int attempts;

  /** What the source of the last offer has said of its stream, until that is imported. */
  private @Nullable Position streamEnd;

  /** Whether another thread reads the runs. */
  private boolean isAtWork;

  private record Loss(RunState state, Donors donors, Holes holes) {}

  private record Patch(Loss loss, Tier rows, long index) {}

  /** The tiers are the shard's lowest, and the first is flawed. */
  public RunRepair(
      RunEngine engine, Shard shard, List<Tier> tiers, Function<Snapshots, Copies> fetcher) {
    this.engine = engine;
    this.shard = shard;
    runs = new RunList(tiers);
    env = engine.host.env();
    search = new HoleSearch(runs, env.disk().blockingReads());
    copies = fetcher.apply(this);
  }

  public void start() {
    engine.catalog.hold(runs);
    isAtWork = true;
    search();
    look();
  }

  private void search() {
    env.offloadRead(
        search::step,
        hasEnded -> {
          if (!hasEnded && isWanted()) {
            search();
            return;
          }
          isAtWork = false;
          holes = hasEnded && isWanted() ? search.result() : null;
          askForOneMore();
        });
  }

  private void askForOneMore() {
    int before = losses.size();
    for (RunState member : shard.members()) {
      if (holes != null && losses.size() == before && !losses.containsKey(member.partition)) {
        consider(member, holes);
      }
    }
    shard.health.isMendingInVain |= losses.size() == before && isWanted();
  }

  /** A copy would carry these holes too, so nobody may count on a call to find them in time. */
  private boolean tellsOfUnknownHoles() {
    List<BadRead> unknown =
        search.failures.stream()
            .filter(read -> shard.members().stream().anyMatch(member -> isNewsTo(member, read)))
            .toList();
    search.failures.clear();
    unknown.forEach(read -> shard.health.onFailed("a repair", read));
    return !unknown.isEmpty();
  }

  private boolean isNewsTo(RunState member, BadRead read) {
    return shard.isShared
        && member.flaw() == null
        && read.groups.overlaps(SharedKeys.rangeOf(member.partition));
  }

  private void consider(RunState state, Holes holes) {
    Donors donors = state.donors();
    if (donors == null || state.flaw() == null) {
      return;
    }
    if (!holes.inside(shard.stored().prefixOf(state.partition)).all().isEmpty()) {
      losses.put(state.partition, new Loss(state, donors, holes));
      attempts = 0;
      long storedIndex = state.storedPosition().index();
      BlockingReads reads = env.disk().blockingReads();
      isAtWork = true;
      env.offloadRead(
          () -> throughIndex(state.partition, reads).orElse(storedIndex),
          minIndex -> {
            isAtWork = false;
            copies.receive(state.partition, minIndex, donors.addresses(), true, () -> {});
          });
    } else if (losses.isEmpty()
        && shard.isShared
        && runs.tiers.size()
            == shard.runs().tiers.stream()
                .dropWhile(tier -> !tier.hasAny(run -> run.isFlawed))
                .count()) {
      // Every flawed run has been searched, just now.
      shard.health.onMended(state);
    }
  }

  /** The entry after which the layers above hold every change, if the runs say. It may read. */
  private OptionalLong throughIndex(int partition, BlockingReads reads) {
    if (!shard.isShared) {
      return OptionalLong.of(runs.tiers.get(0).throughIndex());
    }
    try {
      long index =
          StoredRuns.sharedIdsOf(partition, runs, new StreamReader(reads, 0)).throughIndex();
      return index == 0 ? OptionalLong.empty() : OptionalLong.of(index);
    } catch (DiskStore.Failure inAHole) {
      return OptionalLong.empty();
    }
  }

  private boolean isWanted() {
    return runs.tiers.equals(shard.tiersToMend());
  }

  private void look() {
    if (isAtWork || copies.progress().stream().anyMatch(copy -> copy.bytesPerSecond() > 0)) {
      progressNanos = env.nanos();
    }
    if (!isAtWork && (!isWanted() || env.nanos() - progressNanos > PATIENCE_NANOS)) {
      losses.keySet().forEach(copies::cancel);
      dropPatch();
      engine.catalog.release(runs);
      shard.onMendingEnded();
      return;
    } else if (!isAtWork && patch != null) {
      losses.keySet().forEach(copies::cancel);
      use(patch.loss, patch);
    } else if (!isAtWork && attempts > HOPEFUL_ATTEMPTS && !tellsOfUnknownHoles()) {
      askForOneMore();
    }
    env.schedule(LOOK_NANOS, this::look);
  }

  @Override
  public byte[] wantedPart(int partition) {
    attempts++;
    return Holes.CODEC.toBytes(
        Objects.requireNonNull(losses.get(partition))
            .holes
            .inside(shard.stored().prefixOf(partition)));
  }

  @Override
  public boolean hasRoomFor(long bytes) {
    return (shard.isShared ? shard.bytesOfEach() : runs.bytes)
        <= engine.spaceReclaimer.conditions().roomBytes();
  }

  @Override
  public void export(int partition, long minIndex, Consumer<@Nullable Export> then) {
    then.accept(null);
  }

  @Override
  public void onPartOffered(int partition, EntryId end) {
    streamEnd = new Position(end.index(), end.term());
  }

  @Override
  public Import startImport(int partition, long index, long term) {
    Position position = new Position(index, term);
    Position ofStream = streamEnd;
    streamEnd = null;
    Loss loss = Objects.requireNonNull(losses.get(partition));
    return RunImport.ofPartition(
        engine,
        partition,
        position,
        shard.isShared,
        (from, made, done) -> onFetched(loss, from, position, ofStream, made.runs(), done));
  }

  private void onFetched(
      Loss loss,
      RunImport from,
      Position position,
      @Nullable Position ofStream,
      RunList rows,
      Completion done) {
    Donors donors = loss.donors;
    if (!donors.isOfThisHistory().test(position)
        && (ofStream == null || !donors.isOfThisStream().test(ofStream))) {
      done.onComplete(new IOException("its state may have writes that were given up"));
      return;
    }
    shard.health.isMendingInVain = false;
    attempts = 0;
    if (patch == null) {
      engine.catalog.hold(rows);
      patch = new Patch(loss, rows.lowest(), position.index());
    }
    from.abandon();
    done.onComplete(null);
  }

  private void use(Loss lost, Patch fetched) {
    if (lost.state.storedPosition().index() < fetched.index) {
      // A restart would otherwise find rows that are ahead of their state.
      lost.state.checkpoint();
    } else if (!engine.isMending
        && hasRoomFor(0)
        && runs.tiers.stream().noneMatch(tier -> tier.hasAny(run -> run.isMerging))) {
      KeyRange range = shard.stored().around(lost.state.partition);
      Run rows = fetched.rows.pieces.get(0).run();
      RunList readable = runs.without(search::hasLostRoot);
      // Only the newest ids count, and others may be damaged. If those went with their root, the
      // patch is of the same position.
      Run withIds = readable.withIds() == shard.runs().withIds() ? readable.withIds() : rows;
      PieceRewrite rewrite =
          new PieceRewrite(
                  shard,
                  readable.under(fetched.rows),
                  range,
                  Long.MAX_VALUE,
                  new RunBuilder.Style(true, engine.compresses(runs.tiers, false), null),
                  engine.hour())
              .only(
                  (run, group, item) -> run == rows || !lost.holes.cover(group, item),
                  shard.isShared ? null : withIds);
      setWriting(true);
      new RewriteWriter(env, engine.catalog, Lane.BULK, () -> true)
          .write(List.of(rewrite), failure -> onWritten(lost.state, range, rewrite.made, failure));
    }
  }

  private void setWriting(boolean isWriting) {
    isAtWork = isWriting;
    engine.isMending = isWriting;
    runs.pieces().forEach(piece -> piece.run().isMerging = isWriting);
  }

  private void onWritten(
      RunState state, KeyRange range, @Nullable Piece made, @Nullable IOException failure) {
    setWriting(false);
    dropPatch();
    if (failure == null && made != null && !state.isClosed() && shard.has(runs.tiers)) {
      env.log(
          Environment.Level.WARN,
          "Partition " + state.partition + " has got its damaged rows back from another replica.");
      made.run().throughIndex = runs.tiers.get(0).throughIndex();
      List<Tier> left = new ArrayList<>();
      runs.tiers.forEach(tier -> left.add(tier.without(range, shard.stored()::estimatedBytes)));
      left.add(left.remove(left.size() - 1).with(made));
      shard.onMerged(runs.tiers, left, made.run());
      shard.health.onMended(state);
    }
    engine.merger.consider(shard);
  }

  private void dropPatch() {
    if (patch != null) {
      engine.catalog.release(new RunList(List.of(patch.rows)));
      patch = null;
    }
  }
}
