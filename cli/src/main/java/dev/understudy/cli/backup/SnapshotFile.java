package dev.understudy.cli.backup;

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
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.function.Consumer;

/** One partition's state in a file: the blocks of a snapshot, framed as in a checkpoint. */
record SnapshotFile(Path path, int partition, Position position) {
  private static final int HEADER_BYTES = 8;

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
      BackupManifest.Part part =
          readBlocks((bytes, at, length) -> reader.add(bytes, at, length, sink));
      return new Contents(part, reader.ids());
    } catch (MalformedException bad) {
      throw new Damaged(path, String.valueOf(bad.getMessage()));
    } catch (SnapshotReader.Unsupported other) {
      throw new IllegalArgumentException(path + " cannot be read: " + other.getMessage(), other);
    }
  }

  BackupManifest.Part readBlocks(Frames.Taker taker) throws IOException {
    MessageDigest digest = sha256();
    long offset = 0;
    try (InputStream in = Files.newInputStream(path)) {
      for (byte[] frame = nextFrame(in); frame.length > 0; frame = nextFrame(in)) {
        digest.update(frame);
        offset += Frames.read(frame, offset, taker);
      }
    }
    return new BackupManifest.Part(position, offset, HexFormat.of().formatHex(digest.digest()));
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
