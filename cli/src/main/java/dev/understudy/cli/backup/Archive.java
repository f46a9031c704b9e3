package dev.understudy.cli.backup;

import dev.understudy.cli.backup.storage.Storage;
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
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The log that follows a backup, as far as it was last synced or copied. Opening it checks all of
 * that.
 */
final class Archive {
  static final Codec<Run> RUN = Records.codec(Run.class);
  static final Codec<Arrival> ARRIVAL = Records.codec(Arrival.class);
  private static final Codec<BackupManifest.Part> PART = Records.codec(BackupManifest.Part.class);
  static final Codec<End> END = Records.codec(End.class);

  private static final Arrival UNKNOWN = new Arrival(Long.MIN_VALUE, Long.MAX_VALUE, new byte[0]);

  final End end;

  /** Whether it lacks bytes that were synced, as a copy does that was made while it grew. */
  final boolean isShort;

  private final Path file;

  /** Null if its entries cannot be read. */
  private final @Nullable Path local;

  private final List<List<RestoreChain>> legs = new ArrayList<>();
  private final List<byte[]> schemas = new ArrayList<>();
  private final @Nullable ArchiveIndex index;

  /**
   * A block of the archive. From format 2 on, an {@link Arrival} follows it in the block. From
   * format 3 on, one without entries begins a {@link RestoreChain}, whose saved state follows. Last
   * may come the time through which the blocks before it have every write.
   */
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

  /** One whose entries cannot be read. */
  Archive(BackupDirectory directory, BackupManifest backup) throws IOException {
    this(directory, backup, null);
  }

  /** It fills the index, through which it then reads entries. */
  Archive(BackupDirectory directory, BackupManifest backup, @Nullable ArchiveIndex index)
      throws IOException {
    this.index = index;
    file = directory.requirePresent(directory.archive(backup));
    Storage storage = directory.storage();
    local = index == null ? null : storage.local(file);
    for (int at = 0; at < backup.parts().size(); at++) {
      legs.add(
          new ArrayList<>(
              List.of(new RestoreChain(backup.parts().get(at), backup.starts().get(at), null))));
    }
    Path endFile = directory.archiveEnd(backup);
    End synced;
    try (InputStream in = storage.open(directory.requirePresent(endFile), 0)) {
      synced = END.fromBytes(next(in, endFile));
    }
    long offset = 0;
    long throughMillis = Instant.parse(backup.began()).toEpochMilli();
    try (InputStream in =
        new BufferedInputStream(
            local == null ? storage.open(file, 0) : Files.newInputStream(local), 1 << 20)) {
      byte[] schema = backup.schema();
      while (offset < synced.bytes) {
        byte[] block = Blocks.next(in, file);
        if (block == null) {
          break;
        }
        Decoder fields = new Decoder(block);
        Run run = RUN.decode(fields);
        Arrival whole = arrivalIn(fields, schema);
        schema = whole.schema;
        if (run.entries.count() == 0) {
          BackupManifest.Part saved = PART.decode(fields);
          legs.get(run.partition).add(new RestoreChain(saved, saved.position(), whole));
        } else {
          add(run, offset, whole);
        }
        throughMillis = fields.remaining() == 0 ? throughMillis : fields.getLong();
        offset += Blocks.HEADER_BYTES + block.length;
      }
    }
    isShort = offset < synced.bytes;
    end = isShort ? new End(offset, throughMillis) : synced;
  }

  private static byte[] next(InputStream in, Path file) throws IOException {
    byte[] block = Blocks.next(in, file);
    if (block == null) {
      throw new SnapshotFile.Damaged(file, "it ends early");
    }
    return block;
  }

  private void add(Run run, long offset, Arrival arrival) throws IOException {
    RestoreChain restoreChain = lastLeg(run.partition);
    long before =
        restoreChain.gap == null ? restoreChain.lastIndex() : restoreChain.lineage.last().index();
    if (before > 0 && run.entries.firstIndex() != before + 1) {
      throw new SnapshotFile.Damaged(
          file, "partition " + run.partition + " has a gap after entry " + before);
    }
    restoreChain.add(run.entries, arrival);
    if (index != null) {
      index.add(
          restoreChain,
          new ArchiveIndex.Place(offset, restoreChain.lastIndex(), numberOf(arrival.schema)));
    }
  }

  private int numberOf(byte[] schema) {
    for (int number = schemas.size() - 1; number >= 0; number--) {
      if (Arrays.equals(schemas.get(number), schema)) {
        return number;
      }
    }
    schemas.add(schema);
    return schemas.size() - 1;
  }

  /** Reads what follows a run, given the schema that it has unless it names one. */
  private static Arrival arrivalIn(Decoder fields, byte[] schema) {
    Arrival stored = fields.remaining() == 0 ? UNKNOWN : ARRIVAL.decode(fields);
    return stored.schema.length > 0
        ? stored
        : new Arrival(stored.afterMillis, stored.byMillis, schema);
  }

  static byte[] block(Run run, Arrival arrival, long throughMillis) {
    return encoded(run, arrival).putLong(throughMillis).toBytes();
  }

  /** The block that begins a leg. */
  static byte[] block(int partition, BackupManifest.Part saved, Arrival gap, long throughMillis) {
    Encoder out = encoded(new Run(partition, new Entries(0, 0, 0, new byte[0])), gap);
    PART.encode(saved, out);
    return out.putLong(throughMillis).toBytes();
  }

  private static Encoder encoded(Run run, Arrival arrival) {
    Encoder out = new Encoder(run.entries.weightBytes());
    RUN.encode(run, out);
    ARRIVAL.encode(arrival, out);
    return out;
  }

  List<RestoreChain> legs(int partition) {
    return legs.get(partition);
  }

  List<Arrival> gaps() {
    return legs.stream()
        .flatMap(List::stream)
        .flatMap(restoreChain -> Stream.ofNullable(restoreChain.gap))
        .toList();
  }

  RestoreChain lastLeg(int partition) {
    return legs(partition).get(legs(partition).size() - 1);
  }

  /** Gives all of a leg's entries in order. */
  void forEach(RestoreChain restoreChain, BiConsumer<Entry, Arrival> taker) throws IOException {
    ArchiveIndex places = Objects.requireNonNull(index);
    try (FileChannel channel = FileChannel.open(Objects.requireNonNull(local))) {
      for (long page = 0; page < places.pageCount(restoreChain); page++) {
        for (ArchiveIndex.Place place : places.page(restoreChain, page)) {
          Decoder fields = read(channel, place);
          Run run = RUN.decode(fields);
          Arrival arrival = arrivalIn(fields, schemas.get(place.schema()));
          LogMessage.entriesOf(run.entries).forEach(entry -> taker.accept(entry, arrival));
        }
      }
    }
  }

  /**
   * Some entries from an index on, which is at most the last. If it is too early, from the first.
   */
  List<Entry> readFrom(RestoreChain restoreChain, long first) throws IOException {
    try (FileChannel channel = FileChannel.open(Objects.requireNonNull(local))) {
      Run run =
          RUN.decode(read(channel, Objects.requireNonNull(index).reaching(restoreChain, first)));
      return LogMessage.entriesOf(run.entries).stream()
          .filter(entry -> entry.index() >= first)
          .toList();
    }
  }

  private Decoder read(FileChannel channel, ArchiveIndex.Place place) throws IOException {
    return new Decoder(next(Channels.newInputStream(channel.position(place.offset())), file));
  }
}
