package dev.understudy.state.runs.file;

import dev.understudy.env.TwoCopyFile;
import dev.understudy.protocol.wire.Checksums;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.engine.Owner;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.block.Block;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists every stored state. Its file has it twice, since all of them are lost with it. */
public record StoreManifest(
    Owner owner,
    long nextFile,
    List<StoredRuns> states,
    List<StoredStream> streams,
    Map<ByteBuffer, Piece> arrived,
    boolean hasPieces) {
  public static final String NAME = "store-list";

  /** Each state is a lone partition's, and each tier one whole run of plain blocks. */
  private static final int VERSION = 1;

  /** It is written from the third feature level. */
  private static final int WITH_PIECES = 3;

  /** It is written from the fourth, and only while a run has a {@link BadPlace}. */
  private static final int WITH_BAD_PLACES = 4;

  /** Earlier releases read this one. */
  public StoreManifest(Owner owner, long nextFile, List<StoredRuns> states) {
    this(owner, nextFile, states, List.of(), Map.of(), false);
  }

  /** Of a partition and the copy that was about to replace it, only the later. */
  public List<StoredRuns> latest() {
    Map<Integer, StoredRuns> lone = new TreeMap<>();
    for (StoredRuns state : states) {
      if (!state.isShared()) {
        lone.merge(
            state.partition(),
            state,
            (one, other) -> one.position().index() > other.position().index() ? one : other);
      }
    }
    List<StoredRuns> shards = new ArrayList<>();
    for (StoredRuns state : states) {
      if (state.isShared()) {
        lone.values()
            .removeIf(
                each ->
                    state.positions().positionOf(each.partition()).index()
                        > each.position().index());
        shards.add(state.without(lone::containsKey));
      }
    }
    shards.removeIf(StoredRuns::isEmpty);
    shards.addAll(lone.values());
    return shards;
  }

  @SuppressWarnings("ByteBufferBackingArray") // A name wraps a whole array.
  public byte[] encode() {
    Encoder out = new Encoder(64 + 96 * states.size()).putInt(0);
    out.putVar(!hasPieces ? VERSION : hasBadPlaces() ? WITH_BAD_PLACES : WITH_PIECES);
    owner.encode(out).putVar(nextFile).putVar(states.size());
    if (hasPieces) {
      states.forEach(state -> ShardCodec.encode(state, out));
      out.putVar(streams.size());
      streams.forEach(stream -> stream.encode(out));
      out.putVar(arrived.size());
      arrived.forEach((name, piece) -> ShardCodec.encode(piece, out.putBytes(name.array())));
    } else {
      encodeFirstVersion(out);
    }
    byte[] twice = TwoCopyFile.of(out.toBytes(), 0);
    int half = twice.length / 2;
    int checksum = Checksums.of(twice, Integer.BYTES, half - Integer.BYTES);
    Block.INT.set(twice, 0, checksum);
    Block.INT.set(twice, half, checksum);
    return twice;
  }

  private boolean hasBadPlaces() {
    return Stream.concat(
            states.stream()
                .flatMap(state -> state.runs().tiers.stream())
                .flatMap(tier -> tier.pieces.stream()),
            arrived.values().stream())
        .anyMatch(piece -> !piece.run().badPlaces.isEmpty());
  }

  private void encodeFirstVersion(Encoder out) {
    for (StoredRuns state : states) {
      out.putVar(state.partition()).putVar(state.position().index());
      out.putVar(state.position().term()).putVar(state.runs().tiers.size());
      for (Piece piece : state.runs().pieces()) {
        if (state.isShared() || !piece.range().isAll() || piece.run().seal.shift() != 0) {
          throw new IllegalStateException("a list of the first version cannot have " + piece);
        }
        ShardCodec.encodeExtent(piece.run(), out);
      }
    }
    for (StoredRuns state : states) {
      long index = state.position().index();
      state.runs().tiers.forEach(tier -> out.putVar(index - tier.throughIndex()));
    }
  }

  /** Null if both halves are damaged. */
  static @Nullable StoreManifest decode(byte[] twice, LongFunction<RunFile> files) {
    int length = twice.length / 2;
    for (int at = 0; length > Integer.BYTES && at <= length; at += length) {
      Decoder in = new Decoder(twice, at, length);
      if (in.getInt() == Checksums.of(twice, in.position(), in.remaining())) {
        return decode(in, files);
      }
    }
    return null;
  }

  private static StoreManifest decode(Decoder in, LongFunction<RunFile> files) {
    long version = in.getVar();
    if (version != VERSION && version != WITH_PIECES && version != WITH_BAD_PLACES) {
      throw new IllegalStateException(
          "the disk store has format %d, and this build reads only %d, %d and %d"
              .formatted(version, VERSION, WITH_PIECES, WITH_BAD_PLACES));
    }
    Owner owner = Owner.decode(in);
    long nextFile = in.getVar();
    if (version == VERSION) {
      return new StoreManifest(owner, nextFile, decodeFirstVersion(in, files));
    }
    List<StoredRuns> states = new ArrayList<>();
    for (int left = in.getCount(); left > 0; left--) {
      states.add(ShardCodec.decode(in, files));
    }
    List<StoredStream> streams = new ArrayList<>();
    for (int left = in.getCount(); left > 0; left--) {
      streams.add(StoredStream.decode(in));
    }
    Map<ByteBuffer, Piece> arrived = new LinkedHashMap<>();
    for (int left = in.getCount(); left > 0; left--) {
      arrived.put(ByteBuffer.wrap(in.getBytes()), ShardCodec.decodePiece(in, files));
    }
    return new StoreManifest(owner, nextFile, states, streams, arrived, true);
  }

  private static List<StoredRuns> decodeFirstVersion(Decoder in, LongFunction<RunFile> files) {
    List<StoredRuns> states = new ArrayList<>();
    for (int left = in.getCount(); left > 0; left--) {
      int partition = in.getVarInt();
      Position position = new Position(in.getVar(), in.getVar());
      Run[] runs = new Run[in.getCount()];
      Arrays.setAll(
          runs,
          i ->
              ShardCodec.decodeExtent(
                  in, files, i < runs.length - 1, file -> Run.Seal.in(file, Run.Seal.NO_CHECKSUM)));
      states.add(new StoredRuns(partition, position, RunList.of(runs)));
    }
    for (StoredRuns state : states) {
      for (Piece piece : state.runs().pieces()) {
        // The first releases neither write nor read these.
        piece.run().throughIndex =
            state.position().index() - (in.remaining() > 0 ? in.getVar() : 0);
      }
    }
    return states;
  }
}
