package dev.understudy.state.runs.shipping;

import dev.understudy.env.BlockingReads;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.DiskStore;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.runs.RunEngine;
import dev.understudy.state.runs.Shard;
import dev.understudy.state.runs.block.KeyRange;
import dev.understudy.state.runs.compaction.Flush;
import dev.understudy.state.runs.compaction.MergeRule;
import dev.understudy.state.runs.compaction.PieceRewrite;
import dev.understudy.state.runs.compaction.Rewrite;
import dev.understudy.state.runs.file.Piece;
import dev.understudy.state.runs.file.Positions;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.RunBuilder;
import dev.understudy.state.runs.file.RunFile;
import dev.understudy.state.runs.file.RunList;
import dev.understudy.state.runs.file.ShardCodec;
import dev.understudy.state.runs.file.StoredRuns;
import dev.understudy.state.runs.file.Tier;
import dev.understudy.state.runs.memtable.FrozenMemtable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Hands runs to a copy as they are. Only memtables, and pieces that are cut, are made into new runs
 * on the way. It writes nothing, so it works on a full disk too.
 */
public final class FileExport implements Snapshots.Export {
  private final RunEngine engine;
  private final Snapshots.Export rows;
  private final BlockingReads reads;
  private final Set<ByteBuffer> known = new HashSet<>();
  private final ArrayDeque<Part> parts = new ArrayDeque<>();
  private boolean isReading;
  private boolean isClosed;

  /** Some blocks of the copy. */
  private interface Part {
    /** Null after the last. */
    byte @Nullable [] next();

    /** Whether {@link #next} is for the bulk worker. */
    default boolean reads() {
      return true;
    }

    /** It is told on the loop. */
    default void onFailed(DiskStore.Failure failure) {}
  }

  private record Outcome(byte @Nullable [] block, DiskStore.@Nullable Failure failure) {}

  private FileExport(RunEngine engine, Snapshots.Export rows, byte[] atHand) {
    this.engine = engine;
    this.rows = rows;
    reads = engine.host.env().disk().blockingReads();
    for (Decoder in = new Decoder(atHand); in.remaining() > 0; ) {
      known.add(ByteBuffer.wrap(in.getBytes()));
    }
  }

  /**
   * Does {@link Snapshots.Export#asFiles} for an export of those partitions, in ascending order.
   * Small states go as rows, which merges them, and so do runs of earlier releases, unless there
   * are bad places.
   *
   * @param identity what the receiver must expect
   * @param isShared whether it expects shared runs
   */
  public static @Nullable FileExport of(
      Snapshots.Export rows,
      List<FrozenPartition> frozen,
      byte[] identity,
      boolean isShared,
      byte[] atHand) {
    // A flush may have ended between the freezing of two partitions, which then part company.
    Map<List<Object>, List<FrozenPartition>> shards = new LinkedHashMap<>();
    for (FrozenPartition each : frozen) {
      List<Object> same = List.of(each.state().shard, each.stored().runs());
      shards.computeIfAbsent(same, none -> new ArrayList<>()).add(each);
    }
    if (frozen.isEmpty()) {
      return null;
    }
    RunEngine engine = frozen.get(0).state().shard.engine;
    if (!rows.hasBadPlaces()
        && (MergeRule.isSmall(rows.estimatedBytes(), engine.pieceBytes())
            || !shards.values().stream()
                .allMatch(each -> canShip(each.get(0).stored(), isShared)))) {
      return null;
    }
    FileExport export = new FileExport(engine, rows, atHand);
    export.add(Shipped.HEAD.begin().putVar(Shipped.VERSION).putBytes(identity));
    shards.values().forEach(export::addShard);
    export.add(Shipped.END.begin());
    return export;
  }

  private static boolean canShip(StoredRuns stored, boolean isShared) {
    return stored.isShared() == isShared
        && stored.runs().pieces().stream()
            .allMatch(piece -> piece.run().seal.checksum() != Run.Seal.NO_CHECKSUM);
  }

  private void addShard(List<FrozenPartition> members) {
    Shard shard = members.get(0).state().shard;
    Positions.Builder positions = new Positions.Builder();
    Set<Integer> wanted = new HashSet<>();
    List<FrozenMemtable> memtables = new ArrayList<>();
    for (FrozenPartition member : members) {
      positions.add(member.state().partition, member.position());
      wanted.add(member.state().partition);
      memtables.addAll(member.memtables());
    }
    RunList runs = members.get(0).stored().without(partition -> !wanted.contains(partition)).runs();
    for (int i = runs.tiers.size() - 1; i >= 0; i--) {
      boolean isLowest = i == runs.tiers.size() - 1;
      runs.tiers.get(i).pieces.forEach(piece -> addPiece(shard, runs, piece, isLowest));
      add(Shipped.TIER.begin());
    }
    if (!memtables.isEmpty()) {
      Collections.reverse(memtables);
      var style = new RunBuilder.Style(runs.isEmpty(), false, null);
      Flush flush = new Flush(shard, memtables, style, engine.hour());
      add(Shipped.RUN.begin().putBytes(new byte[0]).putVar(0));
      parts.add(
          new Rebuilt(
              shard, flush, () -> new Piece(Objects.requireNonNull(flush.made), KeyRange.ALL)));
      add(Shipped.TIER.begin());
    }
    Encoder end = Shipped.SHARD.begin().putBoolean(shard.isShared);
    positions.build().encode(end);
    add(end);
  }

  private void addPiece(Shard shard, RunList all, Piece piece, boolean isLowest) {
    // Its row in this node's list says which bytes it has, and which of them count.
    Encoder name = engine.host.events().owner().encode(new Encoder(64));
    ShardCodec.encode(piece, name);
    if (known.contains(ByteBuffer.wrap(name.toBytes()))) {
      add(Shipped.KNOWN_PIECE.begin().putBytes(name.toBytes()));
      return;
    }
    add(Shipped.RUN.begin().putBytes(name.toBytes()).putVar(piece.bytes()));
    Run run = piece.run();
    if (rows.hasBadPlaces() && !run.badPlaces.isEmpty()) {
      parts.add(new Whole(piece, run.asDamagedCopy()));
      return;
    } else if (!piece.isCut() && !run.isSuspect && run.seal.checksum() != Run.Seal.NO_CHECKSUM) {
      parts.add(new Whole(piece, null));
      return;
    }
    RunList alone = new RunList(List.of(new Tier(List.of(piece))));
    var style = new RunBuilder.Style(isLowest, engine.compresses(alone.tiers, isLowest), null);
    PieceRewrite rewrite =
        new PieceRewrite(shard, alone, piece.range(), Long.MAX_VALUE, style, engine.hour());
    parts.add(
        new Rebuilt(
            shard, run == all.withIds() ? rewrite : rewrite.withoutIds(), () -> rewrite.made));
  }

  private void add(Encoder block) {
    parts.add(new Ready(new ArrayDeque<>(List.of(block.toBytes()))));
  }

  private static byte[] describe(Piece piece) {
    Encoder out = Shipped.PIECE.begin();
    ShardCodec.encode(piece, out);
    return out.toBytes();
  }

  /** A block of bytes, which are yet to be put after its first. */
  private static byte[] roomFor(long leftBytes) {
    byte[] block = new byte[(int) Math.min(Snapshots.BLOCK_BYTES, 1 + leftBytes)];
    block[0] = Shipped.BYTES.tag();
    return block;
  }

  private record Ready(ArrayDeque<byte[]> blocks) implements Part {
    @Override
    public byte @Nullable [] next() {
      return blocks.poll();
    }

    @Override
    public boolean reads() {
      return false;
    }
  }

  private final class Whole implements Part {
    private final Piece piece;
    private final Run run;
    private final CRC32C checksum = new CRC32C();
    private long offset;
    private boolean hasEnded;

    /** What arrives if bytes are wrong or missing, or null if the copy is then to fail. */
    private final @Nullable Run damaged;

    Whole(Piece piece, @Nullable Run damaged) {
      this.piece = piece;
      this.damaged = damaged;
      run = piece.run();
      offset = run.start;
    }

    @Override
    public byte @Nullable [] next() {
      if (offset == run.end()) {
        byte[] end = hasEnded ? null : describe(sent());
        hasEnded = true;
        return end;
      }
      byte[] block = roomFor(run.end() - offset);
      if (damaged == null) {
        run.fill(reads, offset, block, 1, block.length - 1);
      } else {
        run.fillWhatIsLeft(reads, offset, block, 1, block.length - 1);
      }
      checksum.update(block, 1, block.length - 1);
      offset += block.length - 1;
      if (offset == run.end() && !isSound() && damaged == null) {
        throw new DiskStore.Failure(true, new IOException(run.file.name + " fails its checksum"));
      }
      return block;
    }

    private boolean isSound() {
      return checksum.getValue() == run.seal.checksum();
    }

    private Piece sent() {
      Run arrives = damaged == null || isSound() ? run.unmarked() : damaged;
      return new Piece(arrives, piece.range(), piece.bytes());
    }

    @Override
    public boolean reads() {
      return offset < run.end();
    }

    /** The next attempt reads it block by block, and so finds the place, if that still counts. */
    @Override
    public void onFailed(DiskStore.Failure failure) {
      run.isSuspect = true;
    }
  }

  private final class Rebuilt implements Part {
    private final Shard shard;
    private final Rewrite rewrite;
    private final Supplier<@Nullable Piece> made;
    private final ArrayDeque<byte[]> ready = new ArrayDeque<>();
    private @Nullable RunBuilder builder;
    private boolean hasEnded;

    Rebuilt(Shard shard, Rewrite rewrite, Supplier<@Nullable Piece> made) {
      this.shard = shard;
      this.rewrite = rewrite;
      this.made = made;
    }

    @Override
    public byte @Nullable [] next() {
      while (ready.isEmpty() && !hasEnded) {
        builder = builder == null ? new RunBuilder(new RunFile(0), new Encoder(0)) : builder;
        step(builder);
      }
      return ready.poll();
    }

    private void step(RunBuilder into) {
      hasEnded = rewrite.step(into, Snapshots.BLOCK_BYTES / 2, reads);
      if (rewrite.failure != null) {
        throw rewrite.failure;
      }
      Encoder out = into.output();
      for (int at = 0; at < out.length(); at += ready.getLast().length - 1) {
        byte[] block = roomFor(out.length() - at);
        System.arraycopy(out.array(), at, block, 1, block.length - 1);
        ready.add(block);
      }
      into.onWritten();
      Piece piece = hasEnded ? made.get() : null;
      if (piece != null) {
        ready.add(describe(piece));
      }
    }

    @Override
    public boolean reads() {
      return ready.isEmpty() && !hasEnded;
    }

    @Override
    public void onFailed(DiskStore.Failure failure) {
      shard.health.onFailed("a copy", failure);
    }
  }

  @Override
  public long index() {
    return rows.index();
  }

  @Override
  public long term() {
    return rows.term();
  }

  @Override
  public long estimatedBytes() {
    return rows.estimatedBytes();
  }

  @Override
  public void next(Consumer<byte @Nullable []> then, Runnable failed) {
    Part part = parts.peek();
    if (part == null) {
      then.accept(null);
    } else if (!part.reads()) {
      give(part.next(), then, failed);
    } else {
      isReading = true;
      engine
          .host
          .env()
          .offloadBulk(() -> read(part), outcome -> onRead(part, outcome, then, failed));
    }
  }

  private static Outcome read(Part part) {
    try {
      return new Outcome(part.next(), null);
    } catch (DiskStore.Failure failure) {
      return new Outcome(null, failure);
    }
  }

  private void onRead(
      Part part, Outcome outcome, Consumer<byte @Nullable []> then, Runnable failed) {
    isReading = false;
    if (isClosed) {
      rows.close();
    } else if (outcome.failure == null) {
      give(outcome.block, then, failed);
    } else {
      part.onFailed(outcome.failure);
      failed.run();
    }
  }

  private void give(byte @Nullable [] block, Consumer<byte @Nullable []> then, Runnable failed) {
    if (block == null) {
      parts.remove();
      next(then, failed);
    } else {
      then.accept(block);
    }
  }

  /** The export of rows holds the files. */
  @Override
  public void close() {
    if (!isClosed && !isReading) {
      rows.close();
    }
    isClosed = true;
  }
}
