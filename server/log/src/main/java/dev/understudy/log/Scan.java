package dev.understudy.log;

import dev.understudy.protocol.Entry;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Follows the batches of all segments, oldest first, and works out what the log held. */
final class Scan {
  final TreeMap<Integer, FoundPartition> partitions = new TreeMap<>();
  final List<Segment> segments = new ArrayList<>();

  /** 0 until it is known. */
  long salt;

  /** Whether one came before the salt was known, and had no first batch to take it from. */
  boolean skippedASegment;

  /** Whether a segment begins with an intact batch of another salt. */
  boolean sawAnotherLog;

  long sequence;
  long position;
  @Nullable LogManifest manifest;
  long epoch;

  /** The clean-stop record, if the last intact batch has one. */
  @Nullable Proof cleanStop;

  /** The segment of the last intact batch, or 0. */
  int lastSegment;

  /** Where in it that batch ends. */
  long endOffset;

  /** Where in its segment the last manifest lies. */
  long manifestOffset;

  /** Whether changes since the last manifest may be lost, with no way to tell whose. */
  boolean lostTrack = true;

  /** The damaged batches that a later one shows to have been synced. */
  final List<Damage> damage = new ArrayList<>();

  /**
   * Those of them that the node has not met before. Damage from before the disk took its present id
   * does not count either, as nobody relies on what it held then.
   */
  private final List<Damage> newDamage = new ArrayList<>();

  /** Whether something unreadable follows the last intact batch: a torn write, or damage. */
  boolean badTail;

  /** Whether that tail may have been synced: it is not the start of a write that lacks its end. */
  boolean wholeBadTail;

  /** If there are any, entries may be missing only because they could not be read. */
  final List<SegmentLoad.Unread> failedReads = new ArrayList<>();

  /** If set, it is given each section's partition and entries. */
  @Nullable BiConsumer<Integer, List<Entry>> onEntries;

  /** The records of the last intact batch, whose sync may never have succeeded. */
  private Decoder lastRecords = new Decoder(new byte[0]);

  /** Looks up faster than the sorted map. */
  private final Map<Integer, FoundPartition> byNumber = new HashMap<>();

  /** What follows a segment's last intact batch. */
  enum Tail {
    NONE,
    CUT_SHORT,
    WHOLE
  }

  Scan(long salt) {
    this.salt = salt;
  }

  Segment addSegment(int number) {
    Segment segment = new Segment(number, 0);
    segment.start = segments.isEmpty() ? 0 : segments.get(segments.size() - 1).end();
    segment.inherited = true;
    segments.add(segment);
    return segment;
  }

  /** Takes what starts a segment, whatever its salt, while no batch has been followed yet. */
  void onFirstBatch(@Nullable Batch first) {
    if (first != null) {
      salt = salt == 0 ? first.salt() : salt;
      sawAnotherLog |= first.salt() != salt;
    }
    skippedASegment |= salt == 0;
  }

  void onSegmentEnd(Segment segment, long length, Tail tail, SegmentLoad.@Nullable Unread unread) {
    boolean endsBadly = tail != Tail.NONE;
    // An empty file still takes an address of its own.
    segment.fileBytes = Math.max(1, length);
    if (unread != null) {
      failedReads.add(unread);
    }
    if (segment.number == lastSegment) {
      badTail = endsBadly;
      wholeBadTail = tail == Tail.WHOLE;
      lostTrack |= manifest != null && length < manifest.segmentBytes();
    } else if (salt != 0) {
      // The bad batch may be the first of its segment.
      badTail |= endsBadly;
      wholeBadTail |= tail == Tail.WHOLE;
    }
  }

  boolean sawNewDamage() {
    return !newDamage.isEmpty();
  }

  /** Gives up the entries of the last intact batch, section by section. */
  void takeLastSections(BiConsumer<Integer, List<Entry>> action) {
    Decoder in = lastRecords;
    lastRecords = new Decoder(new byte[0]);
    try {
      Batch.forEachSection(in.array(), in.position(), in.position() + in.remaining(), action);
    } catch (MalformedException unreadable) {
      // The scan has met the same bytes, and a later read of those entries reports them.
    }
  }

  private void onDamage(Segment segment, long from, long to) {
    Damage place = new Damage(segment.number, from, to, true);
    damage.add(place);
    newDamage.add(place);
  }

  /** Takes a batch among bytes that lie at a position in the file. */
  void onBatch(Batch batch, Segment segment, byte[] bytes, long bytesAt) {
    boolean sameSegment = segment.number == lastSegment;
    if (!sameSegment || batch.sequence() != sequence + 1) {
      if (sameSegment) {
        onDamage(segment, segment.usedBytes, bytesAt + batch.recordsAt());
      }
      // Each segment starts with a manifest, which puts the scan on track again.
      if (sameSegment && batch.sequence() == sequence + 2 && !batch.before().everything()) {
        for (int partition : batch.before().partitions()) {
          partition(partition).onMissedChange();
        }
      } else {
        lostTrack = true;
      }
    }
    segment.usedBytes = bytesAt + batch.end();
    lastSegment = segment.number;
    endOffset = segment.usedBytes;
    sequence = batch.sequence();
    position = batch.position();
    cleanStop = null;
    lastRecords = new Decoder(bytes, batch.recordsAt(), batch.end() - batch.recordsAt());
    try {
      Decoder in = lastRecords.fork();
      while (in.remaining() > 0) {
        onRecord(in, segment, bytesAt);
      }
    } catch (MalformedException unreadable) {
      onDamage(segment, bytesAt + batch.recordsAt(), segment.usedBytes);
      lostTrack = true;
    }
  }

  private void onRecord(Decoder in, Segment segment, long bytesAt) {
    switch (in.getByte()) {
      case Batch.ENTRIES -> {
        Section section = Section.parse(in);
        partition(section.partition())
            .onSection(section, segment.start + bytesAt + section.offset(), !lostTrack);
        if (onEntries != null) {
          onEntries.accept(section.partition(), List.of(section.run(in.array()).decode()));
        }
      }
      case Batch.SHAPE -> partition(in.getVarInt()).onShape(in);
      case Batch.MANIFEST -> {
        LogManifest next = LogManifest.CODEC.decode(in);
        if (manifest != null && !manifest.self().sameDisk(next.self())) {
          newDamage.clear();
        }
        manifest = next;
        manifestOffset = bytesAt + in.position();

        partitions.values().forEach(FoundPartition::forgetShape);
        lostTrack = false;
      }
      case Batch.WITNESSED -> LogManifest.Witnessed.CODEC.decode(in);
      case Batch.COMMITTED -> partition(in.getVarInt()).onCommitted(in);
      case Batch.KNOWN_DAMAGE -> newDamage.removeIf(Damage.Known.CODEC.decode(in)::explains);
      case Batch.NOTE -> partition(in.getVarInt()).note = in.getBytes();
      case Batch.EPOCH -> epoch = in.getVar();
      case Batch.STOPPED -> cleanStop = Proof.CODEC.decode(in);
      default -> throw new MalformedException("unknown kind of record");
    }
  }

  private FoundPartition partition(int number) {
    FoundPartition found = byNumber.get(number);
    if (found == null) {
      found = new FoundPartition();
      byNumber.put(number, found);
      partitions.put(number, found);
    }
    return found;
  }
}
