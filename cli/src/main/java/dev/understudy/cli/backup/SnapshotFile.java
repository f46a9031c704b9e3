package dev.understudy.cli.backup;

import dev.understudy.cli.backup.storage.LocalStorage;
import dev.understudy.cli.backup.storage.Storage;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.state.archive.ChangesSinceSave;
import dev.understudy.state.ids.RequestIds;
import dev.understudy.state.ids.Restoration;
import dev.understudy.state.machine.Position;
import dev.understudy.state.snapshot.Frames;
import dev.understudy.state.snapshot.SnapshotId;
import dev.understudy.state.snapshot.SnapshotReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One partition's state in a file: the blocks of a snapshot, framed as in a checkpoint.
 *
 * @param offset where it begins, in a file that it shares with others
 * @param length how much of such a file it takes, or {@link #WHOLE}
 */
record SnapshotFile(
    Storage storage, Path path, int partition, Position position, long offset, long length) {
  private static final long WHOLE = Long.MAX_VALUE;
  private static final int HEADER_BYTES = 8;

  SnapshotFile(Storage storage, Path path, int partition, Position position) {
    this(storage, path, partition, position, 0, WHOLE);
  }

  /** A draft, on this machine. */
  SnapshotFile(Path path, int partition, Position position) {
    this(path, partition, position, 0, WHOLE);
  }

  SnapshotFile(Path path, int partition, Position position, long offset, long length) {
    this(new LocalStorage(path.resolveSibling("")), path, partition, position, offset, length);
  }

  boolean isPacked() {
    return length != WHOLE;
  }

  /** The same state in a file of its own, which is made beside its pack if need be. */
  SnapshotFile alone() throws IOException {
    if (!isPacked()) {
      return this;
    }
    Path own = path.resolveSibling("alone-" + partition);
    Set<StandardOpenOption> options =
        Set.of(
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE,
            StandardOpenOption.TRUNCATE_EXISTING);
    try (FileChannel from = FileChannel.open(path);
        FileChannel to = FileChannel.open(own, options, LocalStorage.PRIVATE)) {
      to.transferFrom(from.position(offset), 0, length);
    }
    return new SnapshotFile(own, partition, position);
  }

  SnapshotFile movedTo(Storage place, Path other) {
    return new SnapshotFile(place, other, partition, position, offset, length);
  }

  /** What a whole reading has found. */
  record Contents(BackupManifest.Part part, byte[] ids) {
    /** Whether the rows are only a part of another backup. */
    boolean isHalfRestored() {
      return ids.length > 0
          && RequestIds.decode(ids, 1).restoration().stage() == Restoration.Stage.LOADING;
    }
  }

  /** The file is not what its name or the manifest says. */
  static final class Damaged extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    Damaged(Path path, String reason) {
      super(path + " is damaged: " + reason);
    }
  }

  /** Reads it all, and passes over the rows. */
  Contents check() throws IOException {
    return read((group, key, value) -> {});
  }

  /** Whether it is that state, and intact. */
  boolean holds(BackupManifest.Part part) throws IOException {
    try {
      return check().part().equals(part);
    } catch (Damaged damaged) {
      return false;
    }
  }

  /** A block's rows are given only once it has passed its checksum. */
  Contents read(ChangesSinceSave.RowTaker taker) throws IOException {
    return readRuns((group, count, bytes) -> (key, value) -> taker.accept(group, key, value));
  }

  /** Gives the name of each group, at least once. */
  Contents readGroups(Consumer<byte[]> taker) throws IOException {
    return readRuns(
        (group, count, bytes) -> {
          taker.accept(group);
          return (key, value) -> {};
        });
  }

  private Contents readRuns(SnapshotReader.RowSink sink) throws IOException {
    SnapshotReader reader = new SnapshotReader(new SnapshotId(partition, position, true));
    try {
      BackupManifest.Part part = readBlocks((bytes, at, size) -> reader.add(bytes, at, size, sink));
      return new Contents(part, reader.ids());
    } catch (MalformedException bad) {
      throw new Damaged(path, String.valueOf(bad.getMessage()));
    } catch (SnapshotReader.Unsupported other) {
      throw new IllegalArgumentException(path + " cannot be read: " + other.getMessage(), other);
    }
  }

  BackupManifest.Part readBlocks(Frames.Taker taker) throws IOException {
    Frames.Taker frames = new CompressedBlocks(taker);
    MessageDigest digest = sha256();
    long bytes = 0;
    try (InputStream in = storage.open(path, offset)) {
      while (bytes < length) {
        byte[] frame = nextFrame(in);
        if (frame.length == 0) {
          break;
        }
        digest.update(frame);
        bytes += Frames.read(frame, bytes, frames);
      }
    }
    return new BackupManifest.Part(position, bytes, HexFormat.of().formatHex(digest.digest()));
  }

  /** Empty at the end of the file. */
  private static byte[] nextFrame(InputStream in) throws IOException {
    byte[] header = in.readNBytes(HEADER_BYTES);
    if (header.length == 0) {
      return header;
    }
    byte[] frame = Arrays.copyOf(header, Frames.frameLength(header, 0));
    int rest = frame.length - header.length;
    if (in.readNBytes(frame, header.length, rest) < rest) {
      throw new MalformedException("it ends within a block");
    }
    return frame;
  }

  static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
