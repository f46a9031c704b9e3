package dev.understudy.cli.backup;

import dev.understudy.process.support.Blocks;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.state.machine.Position;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;

/** An archive of just the entries that a test names. Its backup has no files of rows. */
final class HandmadeArchive {
  static final long BEGAN = 360_000_000;
  static final Position START = new Position(1, 1);

  private static final byte[] NO_SCHEMA = {};

  private final ByteArrayOutputStream blocks = new ByteArrayOutputStream();

  /** The time of arrival counts from when the backup began. */
  void add(int partition, Entry entry, long arrivedMillis) throws IOException {
    long by = BEGAN + arrivedMillis;
    append(
        blocks,
        Archive.block(
            new Archive.Run(partition, Entries.of(entry)),
            new Archive.Arrival(by - 1000, by, NO_SCHEMA),
            by - 1000));
  }

  /** Writes it as the sequel to partitions that were saved at those positions. */
  SavedBackup after(List<Position> saved, Path directory) throws IOException {
    BackupDirectory names = new BackupDirectory(directory);
    BackupManifest manifest =
        new BackupManifest(
            "cluster",
            Instant.ofEpochMilli(BEGAN).toString(),
            NO_SCHEMA,
            saved.stream().map(position -> new BackupManifest.Part(position, 0, "")).toList(),
            saved.stream().map(position -> START).toList());
    names.write(names.finished(), manifest);
    Files.write(names.archive(manifest), blocks.toByteArray());
    try (OutputStream end = Files.newOutputStream(names.archiveEnd(manifest))) {
      append(end, Archive.END.toBytes(new Archive.End(blocks.size(), BEGAN + 10_000)));
    }
    return new SavedBackup(directory);
  }

  private static void append(OutputStream out, byte[] block) throws IOException {
    Blocks.append(out, block, block.length);
  }
}
