package dev.understudy.raft;

import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Feeds the replicated state: committed commands, a bounded amount at a time, and snapshots. */
final class RaftApplier {
  private static final long BYTES_PER_TURN = 1 << 20;

  private final Environment env;
  private final Replicated state;
  private long cluster;
  private long appliedIndex;
  private long scannedIndex;
  private long loadedBytes;
  private boolean loading;

  RaftApplier(Environment env, Replicated state) {
    this.env = env;
    this.state = state;
  }

  /** Never in the middle of a command, so a snapshot may be taken here. */
  long appliedIndex() {
    return appliedIndex;
  }

  boolean isLoading() {
    return loading;
  }

  /** The length of the snapshot file last loaded. */
  long loadedBytes() {
    return loadedBytes;
  }

  void announceCluster(long known) {
    if (cluster == 0 && known != 0) {
      cluster = known;
      state.onCluster(known);
    }
  }

  void forgetCluster() {
    cluster = 0;
    state.onCluster(0);
  }

  /** Empties the state, for a log that starts again. */
  void clear() {
    state.reset();
    appliedIndex = 0;
    scannedIndex = 0;
    state.onRestored();
  }

  /** Applies some committed commands, and tells whether more are waiting. */
  boolean applySome(RaftLog log) {
    long start = scannedIndex;
    while (!loading && scannedIndex < log.commitIndex()) {
      if (log.weightBetween(start, scannedIndex) > BYTES_PER_TURN) {
        return true;
      }
      LogEntry entry = log.get(++scannedIndex);
      if (entry.kind() == LogEntry.Kind.COMMAND) {
        state.apply(entry.term(), scannedIndex, joinParts(log, appliedIndex, scannedIndex));
      }
      if (entry.kind() != LogEntry.Kind.PART) {
        appliedIndex = scannedIndex;
      }
    }
    return false;
  }

  List<byte[]> unapplied(RaftLog log) {
    List<byte[]> commands = new ArrayList<>();
    long before = appliedIndex;
    for (long index = before + 1;
        !loading && before >= log.baseIndex() && index <= log.lastIndex();
        index++) {
      LogEntry.Kind kind = log.get(index).kind();
      if (kind == LogEntry.Kind.COMMAND) {
        commands.add(joinParts(log, before, index));
      }
      before = kind == LogEntry.Kind.PART ? before : index;
    }
    return commands;
  }

  private static byte[] joinParts(RaftLog log, long afterIndex, long lastIndex) {
    if (lastIndex == afterIndex + 1) {
      return log.get(lastIndex).bytes();
    }
    Encoder command = new Encoder((int) log.weightBetween(afterIndex, lastIndex));
    for (long index = afterIndex + 1; index <= lastIndex; index++) {
      byte[] part = log.get(index).bytes();
      command.putRaw(part, 0, part.length);
    }
    return command.toBytes();
  }

  /** Replaces the state with the snapshot file's. If that is damaged: null, and an empty state. */
  void load(Consumer<@Nullable RaftSnapshot> then) {
    loading = true;
    new Load(then).readAt(0);
  }

  private final class Load {
    private final DiskFile file = env.disk().open(RaftSnapshots.FILE, Disk.Lane.BULK);
    private final Encoder chunk = new Encoder(0);
    private final Consumer<@Nullable RaftSnapshot> then;

    Load(Consumer<@Nullable RaftSnapshot> then) {
      this.then = then;
    }

    void readAt(long position) {
      SnapshotBlock.read(
          file,
          position,
          found -> onBlock(position, found),
          failure -> env.halt("cannot read " + RaftSnapshots.FILE + ": " + failure.getMessage()));
    }

    private void onBlock(long position, Frame.@Nullable Found<SnapshotBlock> found) {
      if (found == null) {
        state.reset();
        finish(null);
        return;
      }
      SnapshotBlock block = found.value();
      if (position == 0) {
        announceCluster(block.snapshot().cluster());
        state.reset();
      }
      for (SnapshotBlock.Piece piece : block.pieces()) {
        chunk.putRaw(piece.bytes(), 0, piece.bytes().length);
        if (piece.endsChunk()) {
          state.restore(chunk.toBytes());
          chunk.clear();
        }
      }
      loadedBytes = position + found.length();
      if (block.last()) {
        finish(block.snapshot());
      } else {
        readAt(loadedBytes);
      }
    }

    private void finish(@Nullable RaftSnapshot snapshot) {
      file.close();
      appliedIndex = snapshot == null ? 0 : snapshot.index();
      scannedIndex = appliedIndex;
      loading = false;
      state.onRestored();
      then.accept(snapshot);
    }
  }
}
