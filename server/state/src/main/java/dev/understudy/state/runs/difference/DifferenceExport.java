package dev.understudy.state.runs.difference;

import dev.understudy.env.BlockingReads;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.DiskStore;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.GroupWalk;
import dev.understudy.state.runs.MergedCursor;
import dev.understudy.state.runs.RunEngine;
import dev.understudy.state.runs.Shard;
import dev.understudy.state.runs.block.Item;
import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.block.SharedKeys;
import dev.understudy.state.runs.file.Positions;
import dev.understudy.state.runs.file.Tier;
import dev.understudy.state.runs.memtable.FrozenMemtable;
import dev.understudy.state.runs.shipping.FrozenPartition;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Hands a copy the newest state of every row that has changed above its shard's {@link Floor}. */
public final class DifferenceExport implements Snapshots.Export {
  /** Bounds a block for which most is passed over. */
  private static final int STEPS_A_BLOCK = 20_000;

  private final RunEngine engine;
  private final Snapshots.Export whole;
  private final Runnable release;
  private final BlockingReads reads;
  private final long baseIndex;
  private long estimatedBytes;
  private boolean isReading;
  private boolean isClosed;

  // These belong to the bulk worker.
  private final ArrayDeque<Part> parts = new ArrayDeque<>();
  private final Encoder block = new Encoder(256);
  private boolean hasEnded;

  private record Outcome(byte @Nullable [] block, DiskStore.@Nullable Failure failure) {}

  /** Every row of an export. Its files are held until the release is run. */
  public static Snapshots.Export fromNothing(
      RunEngine engine, FrozenPartition.Holder whole, Runnable release) {
    return new DifferenceExport(engine, whole, Map.of(), 0, release);
  }

  DifferenceExport(
      RunEngine engine,
      FrozenPartition.Holder whole,
      Map<Shard, Floor> floors,
      long baseIndex,
      Runnable release) {
    this.engine = engine;
    this.whole = whole;
    this.baseIndex = baseIndex;
    this.release = release;
    reads = engine.host.env().disk().blockingReads();
    Positions.Builder positions = new Positions.Builder();
    Positions.Builder floorPositions = new Positions.Builder();
    long oldestHour = engine.hour();
    for (FrozenPartition each : whole.frozen()) {
      int partition = each.state().partition;
      positions.add(partition, each.position());
      List<Tier> tiers = each.stored().runs().tiers;
      Floor floor = floors.get(each.state().shard);
      Position kept = floor == null ? null : floor.positionOf(partition);
      if (floor == null || kept == null) {
        add(new Part(each, tiers, null));
        continue;
      }
      floorPositions.add(partition, kept);
      if (!kept.equals(each.position())) {
        List<Tier> above = tiers.subList(0, floor.tiersAbove(tiers));
        add(new Part(each, above, floor.changed));
        for (Tier tier : above) {
          oldestHour = Math.min(oldestHour, tier.tally().sinceHour());
        }
      }
    }
    DifferenceRecord.HEAD
        .begin(block)
        .putVar(DifferenceRecord.VERSION)
        .putBytes(whole.identity())
        .putSigned(oldestHour);
    positions.build().encode(block);
    floorPositions.build().encode(block);
  }

  private void add(Part part) {
    parts.add(part);
    FrozenPartition of = part.frozen;
    estimatedBytes += Tier.bytesOf(part.tiers) / Math.max(1, of.stored().positions().size());
    estimatedBytes +=
        of.ids().length + of.memtables().stream().mapToLong(FrozenMemtable::bytes).sum();
  }

  /** One partition. */
  private final class Part {
    private final FrozenPartition frozen;
    private final List<Tier> tiers;

    /** Null if it goes whole. */
    private final @Nullable ChangedGroups changed;

    private int sentIdBytes;
    private @Nullable GroupWalk walk;
    private boolean isInGroup;
    private int groupHash;

    Part(FrozenPartition frozen, List<Tier> tiers, @Nullable ChangedGroups changed) {
      this.frozen = frozen;
      this.tiers = tiers;
      this.changed = changed;
    }

    /** Adds at most one record, and returns false once there is none left. */
    boolean step() {
      if (walk == null) {
        DifferenceRecord.PARTITION.begin(block).putVar(frozen.state().partition);
        walk = frozen.walk(tiers, reads, null);
      } else if (sentIdBytes < frozen.ids().length) {
        int length = Math.min(Snapshots.BLOCK_BYTES, frozen.ids().length - sentIdBytes);
        DifferenceRecord.IDS.begin(block).putVar(length).putRaw(frozen.ids(), sentIdBytes, length);
        sentIdBytes += length;
      } else if (isInGroup && walk.items().next()) {
        putItem(walk.items());
      } else if (walk.nextGroup()) {
        byte[] key = SharedKeys.inside(frozen.prefix(), walk.group).key();
        groupHash = changed == null ? 0 : changed.hashOf(key);
        isInGroup = changed == null || changed.mayHave(frozen.state().partition, groupHash);
        if (isInGroup) {
          DifferenceRecord.GROUP.begin(block).putBytes(key);
        }
      } else {
        return false;
      }
      return true;
    }

    private void putItem(MergedCursor items) {
      Item item = items.item();
      // A row that has not been put since the base is at the receiver as it is here.
      if (item.kind == Item.ROW
          && changed != null
          && !changed.mayHaveRow(frozen.state().partition, groupHash, item.low)) {
        return;
      } else if (item.kind == Item.ROW) {
        int length = item.end - item.bodyAt;
        putKey(item.low, DifferenceRecord.ROW.begin(block))
            .putVar(length)
            .putRaw(item.bytes, item.bodyAt, length);
      } else if (changed != null && item.kind == Item.DELETED) {
        putKey(item.low, DifferenceRecord.DELETED.begin(block));
      } else if (changed != null) {
        putKey(items.near, DifferenceRecord.GAP.begin(block)).putBoolean(items.near.after);
        putKey(items.far, block).putBoolean(items.far.after);
      }
    }
  }

  private static Encoder putKey(KeyBound key, Encoder out) {
    return out.putVar(key.length).putRaw(key.bytes, key.at, key.length);
  }

  @Override
  public long index() {
    return whole.index();
  }

  @Override
  public long term() {
    return whole.term();
  }

  @Override
  public long baseIndex() {
    return baseIndex;
  }

  @Override
  public long estimatedBytes() {
    return estimatedBytes;
  }

  @Override
  public void next(Consumer<byte @Nullable []> then, Runnable failed) {
    if (hasEnded) {
      then.accept(null);
      return;
    }
    isReading = true;
    engine.host.env().offloadBulk(this::nextBlock, outcome -> onRead(outcome, then, failed));
  }

  private Outcome nextBlock() {
    try {
      for (int left = STEPS_A_BLOCK;
          left > 0 && !hasEnded && block.length() < Snapshots.BLOCK_BYTES;
          left--) {
        if (parts.isEmpty()) {
          DifferenceRecord.END.begin(block);
          hasEnded = true;
        } else if (!parts.element().step()) {
          parts.remove();
        }
      }
      byte[] bytes = block.toBytes();
      block.clear();
      return new Outcome(bytes, null);
    } catch (DiskStore.Failure failure) {
      return new Outcome(null, failure);
    }
  }

  private void onRead(Outcome outcome, Consumer<byte @Nullable []> then, Runnable failed) {
    isReading = false;
    if (isClosed) {
      release.run();
    } else if (outcome.failure == null) {
      then.accept(Objects.requireNonNull(outcome.block));
    } else {
      parts.element().frozen.state().onFailedRead("a copy", outcome.failure);
      failed.run();
    }
  }

  @Override
  public void close() {
    if (!isClosed && !isReading) {
      release.run();
    }
    isClosed = true;
  }
}
