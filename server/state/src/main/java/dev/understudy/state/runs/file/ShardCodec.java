package dev.understudy.state.runs.file;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Records;
import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.block.KeyRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * A shard's row in the store's list.
 *
 * <pre>
 * shard    is-shared:1 positions count:var tier...
 * tier     count:var piece...
 * piece    flags:1 extent [checksum:4] [shift:signed salt:8] through:var saved:var [from to] [bytes:var] [bad-places]
 * extent   file:var start:var tree:var root:var ids:var rows:var deletions:var covered:var hour:signed
 * </pre>
 */
public final class ShardCodec {
  private static final int HAS_DELETIONS = 1;
  private static final int HAS_CHECKSUM = 2;
  private static final int IS_MOVED = 4;
  private static final int HAS_RANGE = 8;
  private static final int IS_CUT = 16;
  private static final int HAS_BAD_PLACES = 32;

  private static final Codec<BadPlace> BAD_PLACE = Records.codec(BadPlace.class);

  private ShardCodec() {}

  static void encode(StoredRuns shard, Encoder out) {
    shard.positions().encode(out.putBoolean(shard.isShared()));
    out.putVar(shard.runs().tiers.size());
    for (Tier tier : shard.runs().tiers) {
      out.putVar(tier.pieces.size());
      tier.pieces.forEach(piece -> encode(piece, out));
    }
  }

  static StoredRuns decode(Decoder in, LongFunction<RunFile> files) {
    boolean isShared = in.getBoolean();
    Positions positions = Positions.decode(in);
    List<Tier> tiers = new ArrayList<>();
    for (int tiersLeft = in.getCount(); tiersLeft > 0; tiersLeft--) {
      List<Piece> pieces = new ArrayList<>();
      // What an erasure has left on both sides of a partition is one run, with one set of marks.
      Map<List<Long>, Run> runs = new HashMap<>();
      for (int left = in.getCount(); left > 0; left--) {
        Piece piece = decodePiece(in, files);
        Run run = piece.run();
        Run known = runs.computeIfAbsent(List.of(run.file.number, run.start), none -> run);
        pieces.add(new Piece(known, piece.range(), piece.bytes()));
      }
      tiers.add(new Tier(pieces));
    }
    return new StoredRuns(positions, isShared, new RunList(tiers));
  }

  public static void encode(Piece piece, Encoder out) {
    Run run = piece.run();
    Run.Seal seal = run.seal;
    List<BadPlace> badPlaces = run.badPlaces;
    int flags =
        (run.tally.hasDeletions() ? HAS_DELETIONS : 0)
            | (seal.checksum() == Run.Seal.NO_CHECKSUM ? 0 : HAS_CHECKSUM)
            | (seal.equals(Run.Seal.in(run.file, seal.checksum())) ? 0 : IS_MOVED)
            | (piece.range().isAll() ? 0 : HAS_RANGE)
            | (piece.isCut() ? IS_CUT : 0)
            | (badPlaces.isEmpty() ? 0 : HAS_BAD_PLACES);
    encodeExtent(run, out.putByte(flags));
    if ((flags & HAS_CHECKSUM) != 0) {
      out.putInt((int) seal.checksum());
    }
    if ((flags & IS_MOVED) != 0) {
      out.putSigned(seal.shift()).putLong(seal.salt());
    }
    out.putVar(run.throughIndex).putVar(run.savedBytes);
    if ((flags & HAS_RANGE) != 0) {
      for (KeyBound bound : List.of(piece.range().from(), piece.range().to())) {
        out.putBytes(bound.key()).putBoolean(bound.after);
      }
    }
    if ((flags & IS_CUT) != 0) {
      out.putVar(piece.bytes());
    }
    if ((flags & HAS_BAD_PLACES) != 0) {
      out.putVar(badPlaces.size());
      badPlaces.forEach(place -> out.putBytes(BAD_PLACE.toBytes(place)));
    }
  }

  public static Piece decodePiece(Decoder in, LongFunction<RunFile> files) {
    int flags = in.getByte();
    Run run =
        decodeExtent(in, files, (flags & HAS_DELETIONS) != 0, file -> decodeSeal(in, flags, file));
    run.throughIndex = in.getVar();
    run.savedBytes = in.getVar();
    KeyRange range =
        (flags & HAS_RANGE) == 0 ? KeyRange.ALL : new KeyRange(decodeBound(in), decodeBound(in));
    long bytes = (flags & IS_CUT) == 0 ? run.bytes() : in.getVar();
    if ((flags & HAS_BAD_PLACES) != 0) {
      run.badPlaces =
          Stream.generate(() -> BAD_PLACE.fromBytes(in.getBytes())).limit(in.getCount()).toList();
    }
    return new Piece(run, range, bytes);
  }

  private static Run.Seal decodeSeal(Decoder in, int flags, RunFile file) {
    long checksum =
        (flags & HAS_CHECKSUM) == 0 ? Run.Seal.NO_CHECKSUM : Integer.toUnsignedLong(in.getInt());
    return (flags & IS_MOVED) == 0
        ? Run.Seal.in(file, checksum)
        : new Run.Seal(in.getSigned(), in.getLong(), checksum);
  }

  private static KeyBound decodeBound(Decoder in) {
    byte[] key = in.getBytes();
    return in.getBoolean() ? KeyBound.after(key) : KeyBound.before(key);
  }

  static void encodeExtent(Run run, Encoder out) {
    out.putVar(run.file.number).putVar(run.start).putVar(run.treeBytes);
    out.putVar(run.rootLength).putVar(run.idsLength);
    out.putVar(run.tally.rows()).putVar(run.tally.deletions());
    out.putVar(run.tally.coveredBytes()).putSigned(run.tally.sinceHour());
  }

  /** The seal is asked for once the extent has been read. */
  static Run decodeExtent(
      Decoder in,
      LongFunction<RunFile> files,
      boolean hasDeletions,
      Function<RunFile, Run.Seal> seal) {
    RunFile file = files.apply(in.getVar());
    return new Run(
        file,
        in.getVar(),
        in.getVar(),
        in.getVarInt(),
        in.getVarInt(),
        new Run.Tally(in.getVar(), in.getVar(), in.getVar(), in.getSigned(), hasDeletions),
        seal.apply(file));
  }
}
