package dev.understudy.cli.backup;

import dev.understudy.process.support.Blocks;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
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
import java.util.function.BiConsumer;

/** The log that follows a backup, as far as it was last synced. Opening it checks all of that. */
final class Archive {
  static final Codec<Run> RUN = Records.codec(Run.class);
  static final Codec<Arrival> ARRIVAL = Records.codec(Arrival.class);
  static final Codec<End> END = Records.codec(End.class);

  private static final Arrival UNKNOWN = new Arrival(Long.MIN_VALUE, Long.MAX_VALUE, new byte[0]);

  final End end;
  private final Path file;
  private final Map<Integer, List<Place>> places = new HashMap<>();
  private final List<Lineage> lineages;

  /** A block of the archive. From format 2 on, an {@link Arrival} follows it in the block. */
  record Run(int partition, Entries entries) {}

  /**
   * What the archiving machine knew of a run.
   *
   * @param afterMillis by its clock, none of the writes had been acknowledged before this
   * @param byMillis by its clock, all had been logged by this
   * @param schema one that covers the run. In the file it is empty if it is the last run's.
   */
  record Arrival(long afterMillis, long byMillis, byte[] schema) {}

  /**
   * The file beside it, without which a shortened archive would pass for a whole one.
   *
   * @param throughMillis every write that was acknowledged before this time is in those bytes
   */
  record End(long bytes, long throughMillis) {}

  private record Place(long offset, long lastIndex, Arrival arrival) {}

  Archive(BackupDirectory directory, Manifest backup) throws IOException {
    file = directory.archive(backup);
    lineages = backup.starts().stream().map(Lineage::new).toList();
    Path endFile = directory.archiveEnd(backup);
    try (InputStream in = open(endFile)) {
      end = END.fromBytes(next(in, endFile));
    }
    try (InputStream in = new BufferedInputStream(open(file), 1 << 20)) {
      byte[] schema = backup.schema();
      for (long offset = 0; offset < end.bytes; ) {
        byte[] block = next(in, file);
        Decoder fields = new Decoder(block);
        Run run = RUN.decode(fields);
        Arrival arrival = fields.remaining() == 0 ? UNKNOWN : ARRIVAL.decode(fields);
        schema = arrival.schema.length == 0 ? schema : arrival.schema;
        add(run, offset, new Arrival(arrival.afterMillis, arrival.byMillis, schema));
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

  private void add(Run run, long offset, Arrival arrival) {
    long before = lastIndex(run.partition);
    if (before > 0 && run.entries.firstIndex() != before + 1) {
      throw new SnapshotFile.Damaged(
          file, "partition " + run.partition + " has a gap after entry " + before);
    }
    places
        .computeIfAbsent(run.partition, absent -> new ArrayList<>())
        .add(new Place(offset, run.entries.lastIndex(), arrival));
    lineage(run.partition).add(run.entries);
  }

  static byte[] block(Run run, Arrival arrival) {
    Encoder out = new Encoder(run.entries.weightBytes());
    RUN.encode(run, out);
    ARRIVAL.encode(arrival, out);
    return out.toBytes();
  }

  Lineage lineage(int partition) {
    return lineages.get(partition);
  }

  /** Gives all of a partition's entries in order. */
  void forEach(int partition, BiConsumer<Entry, Arrival> taker) throws IOException {
    for (Place place : places.getOrDefault(partition, List.of())) {
      read(place).forEach(entry -> taker.accept(entry, place.arrival));
    }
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
            held, new Place(0, index, UNKNOWN), Comparator.comparingLong(Place::lastIndex));
    return read(held.get(found < 0 ? -found - 1 : found)).stream()
        .filter(entry -> entry.index() >= index)
        .toList();
  }

  private List<Entry> read(Place place) throws IOException {
    try (InputStream in = open(file)) {
      in.skipNBytes(place.offset);
      return LogMessage.entriesOf(RUN.fromBytes(next(in, file)).entries);
    }
  }
}
