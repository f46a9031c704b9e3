package dev.understudy.state.runs.difference;

import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.state.ids.RequestIds;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.ImportFiles;
import dev.understudy.state.runs.ImportedPieces;
import dev.understudy.state.runs.OrderedRows;
import dev.understudy.state.runs.RunEngine;
import dev.understudy.state.runs.RunImport;
import dev.understudy.state.runs.RunState;
import dev.understudy.state.runs.Shard;
import dev.understudy.state.runs.SnapshotBlocks;
import dev.understudy.state.runs.block.Item;
import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.block.KeyRange;
import dev.understudy.state.runs.block.SharedKeys;
import dev.understudy.state.runs.file.Piece;
import dev.understudy.state.runs.file.Positions;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.RunBuilder;
import dev.understudy.state.runs.file.RunList;
import dev.understudy.state.runs.file.SharedIds;
import dev.understudy.state.runs.file.StoredRuns;
import dev.understudy.state.runs.file.StoredStream;
import dev.understudy.state.runs.file.Tier;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a new tier for each of the receiver's shards, which need not be like the sender's. The copy
 * is those tiers on the runs that are here already, so it is listed and installed as any other.
 */
public final class DifferenceBlocks implements RunImport.Blocks {
  private final Map<Integer, Held> held = new HashMap<>();
  private final byte[] identity;
  private final PartitionRanges partitions;
  private final boolean isStream;
  private final int idWindowMillis;
  private final int level;

  // These belong to the bulk worker, until the last block has been read.
  private final Map<Shard, Target> targets = new LinkedHashMap<>();
  private final Map<Integer, Target> targetOfPartition = new HashMap<>();
  private final Encoder ids = new Encoder(0);
  private final List<Target> all = new ArrayList<>();
  private @Nullable Positions positions;
  private Positions floors = Positions.NONE;
  private long oldestHour;
  private @Nullable Stretch stretch;
  private int partition = -1;
  private int partitionsLeft;
  private @Nullable KeyBound group;
  private KeyBound itemsEnd = KeyRange.START;
  private boolean hasEnded;

  private record Held(RunState state, Position position) {}

  /** What becomes of one shard. */
  private static final class Target {
    /** Null for a new one. */
    final @Nullable Shard shard;

    final boolean isShared;
    final Positions.Builder positions = new Positions.Builder();
    final Set<Integer> kept = new HashSet<>();
    final List<Piece> pieces = new ArrayList<>();

    Target(@Nullable Shard shard, boolean isShared) {
      this.shard = shard;
      this.isShared = isShared;
    }

    KeyBound startOf(int partition) {
      return isShared ? SharedKeys.startOf(partition) : KeyRange.START;
    }

    KeyBound endOf(int partition) {
      return isShared ? SharedKeys.startOf(partition + 1) : KeyRange.END;
    }

    /** A list of runs without bounds is the quickest to read. */
    Tier tier() {
      return pieces.size() == 1 ? Tier.of(pieces.get(0).run()) : new Tier(pieces);
    }
  }

  /** Partitions that follow one another and have one target share their runs. */
  private static final class Stretch {
    final Target target;
    final ImportedPieces pieces;
    long deletions;

    Stretch(Target target, ImportedPieces pieces) {
      this.target = target;
      this.pieces = pieces;
    }
  }

  /**
   * For a stream, or some of its partitions. The states must have stored all that they have
   * applied.
   */
  public DifferenceBlocks(RunEngine engine, StoredStream stream, List<RunState> under) {
    this(engine, stream.identity(), stream.partitions(), true, under);
  }

  /** The same for a lone partition. */
  public DifferenceBlocks(RunEngine engine, int partition, Position end, List<RunState> under) {
    this(
        engine,
        SnapshotBlocks.identityOf(partition, end),
        PartitionRanges.of(partition),
        false,
        under);
  }

  private DifferenceBlocks(
      RunEngine engine,
      byte[] identity,
      PartitionRanges partitions,
      boolean isStream,
      List<RunState> under) {
    under.forEach(state -> held.put(state.partition, new Held(state, state.storedPosition())));
    this.identity = identity;
    this.partitions = partitions;
    this.isStream = isStream;
    idWindowMillis = engine.host.settings().idWindowMillis();
    level = engine.host.events().level();
  }

  @Override
  public void read(byte[] block, ImportFiles files) {
    for (Decoder in = new Decoder(block); in.remaining() > 0; ) {
      DifferenceRecord kind = DifferenceRecord.read(in);
      require(
          !hasEnded && (kind == DifferenceRecord.HEAD) == (positions == null),
          OrderedRows.DISORDER);
      switch (kind) {
        case HEAD -> {
          readHead(in);
          RunBuilder builder = files.builder();
          builder.style =
              new RunBuilder.Style(floors.size() == 0, builder.style.compresses(), null);
        }
        case PARTITION -> beginPartition(in.getVarInt(), files);
        case IDS -> {
          int length = in.getCount();
          require(group == null, OrderedRows.DISORDER);
          ids.putRaw(block, in.skip(length), length);
        }
        case GROUP -> beginGroup(in.getBytes(), files);
        case END -> {
          endPartition(null, files);
          require(partitionsLeft == 0, "it lacks a partition");
          hasEnded = true;
        }
        default -> readItem(kind, in, files.builder());
      }
    }
  }

  private void readHead(Decoder in) {
    require(in.getVar() == DifferenceRecord.VERSION, "it has an unknown format");
    require(Arrays.equals(in.getBytes(), identity), "it is of another state");
    oldestHour = in.getSigned();
    Positions ends = Positions.decode(in);
    floors = Positions.decode(in);
    for (int place = 0; place < floors.size(); place++) {
      int number = floors.partitionAt(place);
      Held here = held.get(number);
      if (floors.at(place).index() == 0 && (here == null || here.position.index() == 0)) {
        // It was first used during the absence.
        continue;
      }
      if (here == null
          || !leadsTo(floors.at(place), here.position)
          || !leadsTo(here.position, ends.positionOf(number))) {
        throw new MalformedException(
            "partition " + number + " here is not on the way of the difference");
      }
      Target target =
          targets.computeIfAbsent(
              here.state.shard, shard -> added(new Target(shard, shard.isShared)));
      target.kept.add(number);
      targetOfPartition.put(number, target);
    }
    Target ofWhole = all.stream().filter(target -> target.isShared).findFirst().orElse(null);
    for (int place = 0; place < ends.size(); place++) {
      int number = ends.partitionAt(place);
      require(partitions.contains(number), "it has another's partition");
      if (!targetOfPartition.containsKey(number)) {
        ofWhole = ofWhole == null ? added(new Target(null, isStream)) : ofWhole;
        targetOfPartition.put(number, ofWhole);
      }
      Objects.requireNonNull(targetOfPartition.get(number)).positions.add(number, ends.at(place));
      partitionsLeft += ends.at(place).equals(floors.positionOf(number)) ? 0 : 1;
    }
    positions = ends;
  }

  private Target added(Target target) {
    all.add(target);
    return target;
  }

  private static boolean leadsTo(Position earlier, Position later) {
    return earlier.equals(later)
        || (earlier.index() < later.index() && earlier.term() <= later.term());
  }

  private void beginPartition(int number, ImportFiles files) {
    Target target = targetOfPartition.get(number);
    if (target == null || number <= partition || endOf(number).equals(floors.positionOf(number))) {
      throw new MalformedException("partition " + number + " is out of order");
    }
    endPartition(target, files);
    stretch =
        stretch == null
            ? new Stretch(target, new ImportedPieces(files, target.startOf(number)))
            : stretch;
    partition = number;
    partitionsLeft--;
  }

  private Position endOf(int number) {
    return Objects.requireNonNull(positions).positionOf(number);
  }

  /** The run ends too, unless the next partition has the same target. */
  private void endPartition(@Nullable Target next, ImportFiles files) {
    Stretch open = stretch;
    if (open == null) {
      return;
    }
    endGroup(files.builder());
    group = null;
    byte[] own = ids.toBytes();
    if (own.length > 0) {
      // Malformed ids are refused now, and not at the partition's first write.
      RequestIds.decode(own, idWindowMillis);
    }
    if (next != open.target) {
      open.target.pieces.addAll(
          open.pieces.end(open.target.endOf(partition), isFirst -> endRun(files, isFirst)));
      stretch = null;
    }
    ids.clear();
  }

  private Run endRun(ImportFiles files, boolean isFirst) {
    Stretch open = Objects.requireNonNull(stretch);
    boolean isShared = open.target.isShared;
    byte[] own = isFirst && !isShared ? ids.toBytes() : new byte[0];
    // The deadline for erasing counts from the deletion, and not from its arrival.
    Run run =
        isShared
            ? files.builder().endSharedRun(level, open.deletions, 0, oldestHour)
            : files.builder().endRun(own, open.deletions, 0, oldestHour);
    run.throughIndex = isShared ? 0 : endOf(partition).index();
    open.deletions = 0;
    return run;
  }

  private void beginGroup(byte[] key, ImportFiles files) {
    KeyBound next = KeyBound.before(key);
    require(
        stretch != null && next.compareTo(group == null ? KeyRange.START : group) > 0,
        OrderedRows.DISORDER);
    endGroup(files.builder());
    Objects.requireNonNull(stretch).pieces.betweenGroups(isFirst -> endRun(files, isFirst));
    group = next;
    itemsEnd = KeyRange.START;
  }

  /** A shared run has the ids in place of a group before the first. */
  private void endGroup(RunBuilder builder) {
    boolean isShared = Objects.requireNonNull(stretch).target.isShared;
    byte[] prefix = isShared ? SharedKeys.prefixOf(partition) : SharedKeys.NO_PREFIX;
    if (group != null) {
      builder.endGroup(SharedKeys.under(prefix, group));
    } else if (isShared) {
      builder.addIds(prefix, new SharedIds(endOf(partition).index(), ids.toBytes()), level);
    }
  }

  private void readItem(DifferenceRecord kind, Decoder in, RunBuilder builder) {
    boolean isGap = kind == DifferenceRecord.GAP;
    KeyBound low = readBound(in, isGap);
    KeyBound high = isGap ? readBound(in, true) : new KeyBound().set(low, true);
    require(
        group != null && itemsEnd.compareTo(low) <= 0 && low.compareTo(high) < 0,
        OrderedRows.DISORDER);
    itemsEnd = high;
    if (kind == DifferenceRecord.ROW) {
      int length = in.getCount();
      builder.addRow(low, in.array(), in.skip(length), length);
    } else if (isGap) {
      byte[] gap = Item.gap(low, high);
      builder.add(Item.GAP, gap, 0, gap.length);
    } else {
      byte[] deletion = new byte[Item.size(low.length, 0)];
      Item.begin(deletion, 0, Item.DELETED, low, 0);
      builder.add(Item.DELETED, deletion, 0, deletion.length);
      Objects.requireNonNull(stretch).deletions++;
    }
  }

  private static KeyBound readBound(Decoder in, boolean hasSide) {
    byte[] key = in.getBytes();
    return hasSide && in.getBoolean() ? KeyBound.after(key) : KeyBound.before(key);
  }

  @Override
  public List<StoredRuns> shards() throws IOException {
    if (!hasEnded) {
      throw new IOException("the difference ends early");
    }
    List<StoredRuns> shards = new ArrayList<>();
    for (Target target : all) {
      RunList under = RunList.EMPTY;
      if (target.shard != null) {
        if (!target.kept.stream().allMatch(this::isAsItWas)) {
          throw new IOException("the state that it was to lie on has changed");
        }
        under = target.shard.stored().without(number -> !target.kept.contains(number)).runs();
      }
      shards.add(
          new StoredRuns(
              target.positions.build(),
              target.isShared,
              under.forAnotherShard().under(target.tier())));
    }
    return shards;
  }

  private boolean isAsItWas(int number) {
    Held was = Objects.requireNonNull(held.get(number));
    return !was.state.isClosed()
        && was.state.stop() == null
        && was.state.storedPosition().equals(was.position);
  }

  @Override
  public byte[] identity() {
    return identity;
  }

  @Override
  public boolean expects(StoredRuns shard) {
    Positions brought = shard.positions();
    return isStream
        && !shard.isEmpty()
        && IntStream.range(0, brought.size())
            .map(brought::partitionAt)
            .allMatch(partitions::contains);
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new MalformedException("a difference is wrong: " + otherwise);
    }
  }
}
