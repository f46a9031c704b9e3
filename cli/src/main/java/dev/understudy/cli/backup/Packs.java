package dev.understudy.cli.backup;

import dev.understudy.cli.backup.storage.Storage;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.protocol.wire.Records;
import dev.understudy.state.snapshot.Frames;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Files that each hold many small partitions' states, end to end, and then their list. An instance
 * finds the states of one backup, whether they are in a pack or not.
 */
final class Packs {
  static final String NAME = "partitions-[0-9]{1,9}-[0-9a-f]{16}\\.pack";

  private static final Codec<List<Listed>> LIST = Records.listOf(Records.codec(Listed.class));

  private final BackupDirectory directory;
  private final Map<Listed, List<SnapshotFile>> packed = new HashMap<>();

  /** Why one of the packs cannot be used. That matters only to a state which is nowhere else. */
  private @Nullable String trouble;

  /** A state, which begins where the one before it ends. */
  record Listed(int partition, BackupManifest.Part part) {}

  /** Reads the lists of a backup's packs. */
  Packs(BackupDirectory directory, BackupManifest backup) throws IOException {
    this.directory = directory;
    for (String name : backup.packs()) {
      try {
        read(directory.storage(), directory.requirePresent(directory.path().resolve(name)))
            .forEach(
                (state, file) ->
                    packed.computeIfAbsent(state, absent -> new ArrayList<>(1)).add(file));
      } catch (IllegalArgumentException unusable) {
        trouble = unusable.getMessage();
      }
    }
  }

  /**
   * A state that was damaged and saved again is in several places, and then this is one that is
   * intact, if any is. Both a restore and the command that vouches for a backup ask here.
   *
   * @throws IllegalArgumentException if it is in none
   */
  SnapshotFile fileOf(int partition, BackupManifest.Part part) throws IOException {
    List<SnapshotFile> places =
        new ArrayList<>(packed.getOrDefault(new Listed(partition, part), List.of()));
    SnapshotFile own = directory.file(partition, part.position());
    if (directory.has(own.path())) {
      places.add(own);
    } else if (places.isEmpty()) {
      throw trouble != null ? new IllegalArgumentException(trouble) : directory.lacking(own.path());
    }
    for (SnapshotFile each : places.subList(1, places.size())) {
      if (each.holds(part)) {
        return each;
      }
    }
    return places.get(0);
  }

  /** Ends a file of those states with their list, and returns the name that it is to have. */
  static String finish(Path draft, List<Listed> states) throws IOException {
    long offset = Files.size(draft);
    Encoder end = new Encoder(256);
    Frames.append(end, offset, out -> LIST.encode(states, out));
    byte[] bytes = end.putLong(offset).toBytes();
    Files.write(draft, bytes, StandardOpenOption.APPEND);
    return "partitions-%s-%s.pack"
        .formatted(
            states.get(0).partition,
            HexFormat.of().formatHex(SnapshotFile.sha256().digest(bytes), 0, Long.BYTES));
  }

  static Map<Listed, SnapshotFile> read(Storage storage, Path pack) throws IOException {
    Map<Listed, SnapshotFile> files = new HashMap<>();
    long offset = 0;
    for (Listed each : listOf(storage, pack)) {
      files.put(
          each,
          new SnapshotFile(
              storage, pack, each.partition, each.part.position(), offset, each.part.bytes()));
      offset += each.part.bytes();
    }
    return files;
  }

  private static List<Listed> listOf(Storage storage, Path pack) throws IOException {
    try {
      long end = storage.size(pack) - Long.BYTES;
      long offset = end < 0 ? -1 : new Decoder(bytesAt(storage, pack, end, Long.BYTES)).getLong();
      List<List<Listed>> lists = new ArrayList<>(1);
      if (offset >= 0 && offset < end && end - offset < Integer.MAX_VALUE) {
        Frames.read(
            bytesAt(storage, pack, offset, (int) (end - offset)),
            offset,
            (bytes, at, length) ->
                lists.add(LIST.fromBytes(Arrays.copyOfRange(bytes, at, at + length))));
      }
      if (lists.isEmpty()) {
        throw new MalformedException("it does not end with a list");
      }
      return lists.get(0);
    } catch (MalformedException bad) {
      throw new SnapshotFile.Damaged(pack, String.valueOf(bad.getMessage()));
    }
  }

  private static byte[] bytesAt(Storage storage, Path pack, long offset, int length)
      throws IOException {
    try (InputStream in = storage.open(pack, offset)) {
      return in.readNBytes(length);
    }
  }
}
