package dev.understudy.cli.backup;

import dev.understudy.process.support.Blocks;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import dev.understudy.state.archive.LogMessage;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The log that follows a backup, as far as it was last synced. Opening it checks all of that. */
final class Archive {
  static final Codec<Run> RUN = Records.codec(Run.class);
  static final Codec<End> END = Records.codec(End.class);

  final End end;
  private final Path file;
  private final Map<Integer, List<Place>> places = new HashMap<>();

  /** A block of the archive. */
  record Run(int partition, Entries entries) {}

  /**
   * The file beside it, without which a shortened archive would pass for a whole one.
   *
   * @param throughMillis every write that was acknowledged before this time is in those bytes
   */
  record End(long bytes, long throughMillis) {}

  private record Place(long offset, long lastIndex) {}

  Archive(BackupDirectory directory, Manifest backup) throws IOException {
    file = directory.archive(backup);
    Path endFile = directory.archiveEnd(backup);
    try (InputStream in = open(endFile)) {
      end = END.fromBytes(next(in, endFile));
    }
    try (InputStream in = new BufferedInputStream(open(file), 1 << 20)) {
      for (long offset = 0; offset < end.bytes; ) {
        byte[] block = next(in, file);
        add(RUN.fromBytes(block), offset);
        offset += Blocks.HEADER_BYTES + block.length;
      }
    }
  }

  private static InputStream open(Path file) throws IOException {
    return Files.newInputStream(Backup.requirePresent(file));
  }

  private static byte[] next(InputStream in, Path file) throws IOException {
    byte[] block = Blocks.next(in, file);
    if (block == null) {
      throw new SnapshotFile.Damaged(file, "it ends early");
    }
    return block;
  }

  private void add(Run run, long offset) {
    long before = lastIndex(run.partition);
    if (before > 0 && run.entries.firstIndex() != before + 1) {
      throw new SnapshotFile.Damaged(
          file, "partition " + run.partition + " has a gap after entry " + before);
    }
    places
        .computeIfAbsent(run.partition, absent -> new ArrayList<>())
        .add(new Place(offset, run.entries.lastIndex()));
  }

  /** 0 if it has no entry of that partition. */
  long lastIndex(int partition) {
    List<Place> held = places.getOrDefault(partition, List.of());
    return held.isEmpty() ? 0 : held.get(held.size() - 1).lastIndex;
  }

  /**
   * Some entries from an index on, which is at most the last. If it is too early, from the first.
   */
  List<Entry> readFrom(int partition, long index) throws IOException {
    List<Place> held = Objects.requireNonNull(places.get(partition));
    int found =
        Collections.binarySearch(
            held, new Place(0, index), Comparator.comparingLong(Place::lastIndex));
    try (InputStream in = open(file)) {
      in.skipNBytes(held.get(found < 0 ? -found - 1 : found).offset);
      return LogMessage.entriesOf(RUN.fromBytes(next(in, file)).entries).stream()
          .filter(entry -> entry.index() >= index)
          .toList();
    }
  }
}
