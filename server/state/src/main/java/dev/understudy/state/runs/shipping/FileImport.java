package dev.understudy.state.runs.shipping;

import dev.understudy.env.Completion;
import dev.understudy.env.Disk.Lane;
import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.state.runs.RunEngine;
import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.block.KeyRange;
import dev.understudy.state.runs.compaction.MergeRule;
import dev.understudy.state.runs.file.ArrivedPieces;
import dev.understudy.state.runs.file.Piece;
import dev.understudy.state.runs.file.Positions;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.RunFile;
import dev.understudy.state.runs.file.RunList;
import dev.understudy.state.runs.file.RunOutput;
import dev.understudy.state.runs.file.ShardCodec;
import dev.understudy.state.runs.file.StoredRuns;
import dev.understudy.state.runs.file.Tier;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the runs of a {@link FileExport} to new files, each byte once. A piece in a file that is
 * whole outlasts the attempt among the {@link ArrivedPieces}. It is for the loop.
 */
public final class FileImport {
  public static final String BAD_PLACES_ALARM =
      "A copy has come without some rows, which its source cannot read.";

  private final RunEngine engine;
  private final Environment env;
  private final byte[] identity;
  private final ArrivedPieces arrived;
  private final Encoder buffer = new Encoder(0);
  private final List<StoredRuns> shards = new ArrayList<>();
  private final List<Tier> tiers = new ArrayList<>();
  private final List<Piece> pieces = new ArrayList<>();

  /** Those in the open file, by name. */
  private final Map<ByteBuffer, Piece> unsynced = new LinkedHashMap<>();

  private final List<RunFile> held = new ArrayList<>();
  private @Nullable RunOutput output;
  private byte @Nullable [] runName;
  private long reusedBytes;
  private boolean hasEnd;
  private boolean isClosed;

  /** The copy's head must have that identity. */
  public FileImport(RunEngine engine, byte[] identity) {
    this.engine = engine;
    this.identity = identity;
    env = engine.host.env();
    arrived = engine.catalog.arrived;
  }

  /** Whether a copy that begins with that block is one of runs. */
  public static boolean takes(byte[] firstBlock) {
    return Shipped.isHead(firstBlock);
  }

  /** How much it has taken from earlier attempts. */
  public long reusedBytes() {
    return reusedBytes;
  }

  public void add(byte[] block, Completion done) {
    try {
      Decoder in = new Decoder(block);
      Shipped kind = Shipped.read(in);
      require(!hasEnd, "a block follows its end");
      if (kind == Shipped.BYTES) {
        write(block, done);
      } else if (kind == Shipped.RUN) {
        beginRun(in.getBytes(), in.getVar(), done);
      } else {
        take(kind, in);
        env.atEndOfTurn(() -> done.onComplete(null));
      }
    } catch (MalformedException wrong) {
      done.onComplete(new IOException(wrong.getMessage(), wrong));
    }
  }

  private void take(Shipped kind, Decoder in) {
    switch (kind) {
      case HEAD ->
          require(
              in.getVar() == Shipped.VERSION && Arrays.equals(in.getBytes(), identity),
              "it is of another state");
      case PIECE -> endRun(ShardCodec.decodePiece(in, RunFile::new));
      case KNOWN_PIECE -> reuse(ByteBuffer.wrap(in.getBytes()));
      case TIER -> {
        tiers.add(0, new Tier(pieces));
        pieces.clear();
      }
      case SHARD -> {
        boolean isShared = in.getBoolean();
        shards.add(new StoredRuns(Positions.decode(in), isShared, new RunList(tiers)));
        tiers.clear();
      }
      default -> hasEnd = true;
    }
  }

  /** A piece of the usual size gets a file of its own, so that a merge can free it. */
  private void beginRun(byte[] name, long likelyBytes, Completion done) {
    runName = name;
    long bytes = output == null ? 0 : output.builder.outputOffset() + likelyBytes;
    if (MergeRule.isSmall(bytes, engine.pieceBytes())) {
      env.atEndOfTurn(() -> done.onComplete(null));
    } else {
      endFile(done);
    }
  }

  private void write(byte[] block, Completion done) {
    require(runName != null, "it has bytes outside a run");
    RunOutput open =
        output == null ? new RunOutput(env, engine.catalog, Lane.BULK, buffer) : output;
    output = open;
    env.offloadBulk(
        () -> {
          open.builder.addMoved(block, 1, block.length - 1);
          open.prepare();
          return open;
        },
        prepared -> prepared.write(false, done));
  }

  private void endRun(Piece sent) {
    RunOutput open = output;
    byte[] name = runName;
    Run run = open == null || name == null ? null : open.builder.endMoved(sent.run());
    if (run == null || name == null) {
      throw new MalformedException("a run is not as its sender has it");
    }
    runName = null;
    Piece piece = new Piece(run, sent.range(), sent.bytes());
    addPiece(piece);
    if (name.length > 0) {
      unsynced.put(ByteBuffer.wrap(name), piece);
    }
  }

  private void reuse(ByteBuffer name) {
    Piece piece = arrived.take(name, this);
    if (piece == null) {
      throw new MalformedException("a piece of an earlier attempt is gone");
    }
    env.reached("copy: reused a piece");
    reusedBytes += piece.bytes();
    addPiece(piece);
  }

  private void addPiece(Piece piece) {
    KeyBound reached =
        pieces.isEmpty() ? KeyRange.START : pieces.get(pieces.size() - 1).range().to();
    require(
        reached.compareTo(piece.range().from()) <= 0 && !piece.range().isEmpty(),
        "its pieces overlap");
    pieces.add(piece);
    engine.catalog.hold(piece.run().file);
    held.add(piece.run().file);
  }

  private void endFile(Completion done) {
    RunOutput open = output;
    if (open == null) {
      done.onComplete(null);
      return;
    }
    open.write(
        true,
        failure -> {
          if (failure == null && !isClosed) {
            output = null;
            unsynced.forEach((name, piece) -> arrived.add(name, piece, this));
            unsynced.clear();
            open.close();
          }
          done.onComplete(failure);
        });
  }

  /** Gives the shards once their runs are synced. They are held until it is closed. */
  public void finish(Consumer<List<StoredRuns>> then, Completion failed) {
    if (hasEnd) {
      if (shards.stream()
          .flatMap(shard -> shard.runs().pieces().stream())
          .anyMatch(piece -> !piece.run().badPlaces.isEmpty())) {
        env.log(Environment.Level.ALARM, BAD_PLACES_ALARM);
      }
      endFile(Completion.orFail(() -> then.accept(shards), failed));
    } else {
      failed.onComplete(new IOException("the copy ends early"));
    }
  }

  /** It comes once the pieces are listed as a state, or else when the attempt has failed. */
  public void close() {
    isClosed = true;
    if (output != null) {
      output.close();
    }
    arrived.onLeft(this);
    held.forEach(engine.catalog::release);
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new MalformedException("a copy of runs is wrong: " + otherwise);
    }
  }
}
