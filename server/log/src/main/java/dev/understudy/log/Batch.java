package dev.understudy.log;

import dev.understudy.protocol.Entry;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The frame around what one sync made durable: a header, then tagged records. It counts as a whole
 * or not at all.
 *
 * <p>The header starts with the directory's random salt and the segment's number. So neither what
 * is left in a recycled file nor the bytes of a user's write can pass for a batch.
 *
 * @param sequence one more than that of the batch before
 * @param position the node's mark once this batch is durable
 * @param recordsAt the offset of the first record, and {@code end} that of the next batch
 * @param before what the previous batch changed, which traces the damage if that one is lost
 */
record Batch(long salt, long sequence, long position, Footprint before, int recordsAt, int end) {
  /** A {@link Section}. */
  static final int ENTRIES = 1;

  /**
   * A partition's number, damage flag, checkpointed index and {@link Positions} after this batch.
   */
  static final int SHAPE = 2;

  /** A {@link LogManifest}. Shapes of all partitions follow. */
  static final int MANIFEST = 3;

  /** A {@link LogManifest.Witnessed}. One ends each batch, as its {@link #secondCheck}. */
  static final int WITNESSED = 4;

  /** A partition's number, and the index and term of an entry known to be committed. */
  static final int COMMITTED = 5;

  /** A {@link Damage.Known}. It follows each manifest, unless there is none. */
  static final int KNOWN_DAMAGE = 6;

  /** A partition's number and its note. It follows each of its shapes, unless it has none. */
  static final int NOTE = 7;

  /** The managers' epoch. It follows each manifest, unless it is 0. */
  static final int EPOCH = 8;

  /** A {@link Proof}, in the last batch of a boot that stopped cleanly. */
  static final int STOPPED = 9;

  private static final int SEGMENT_AT = 8;
  private static final int LENGTH_AT = 12;
  private static final int CHECKSUM_AT = 16;
  static final int FIXED_BYTES = 20;

  /** A list of one mark, of node 0, disk 0 and boot 0, up to its position. */
  private static final byte[] CHECK_HEAD = {WITNESSED, 1, 0, 0, 0};

  private static final int CHECK_BYTES = CHECK_HEAD.length + 5;

  /**
   * What a batch changed.
   *
   * @param everything whether its manifest said something that no other record did
   */
  record Footprint(boolean everything, int[] partitions) {}

  /** Starts a batch in an empty buffer. */
  static void begin(
      Encoder out, long salt, int segment, long sequence, long position, Footprint before) {
    out.putLong(salt).putInt(segment).putInt(0).putInt(0).putVar(sequence).putVar(position);
    out.putBoolean(before.everything).putVar(before.partitions.length);
    for (int partition : before.partitions) {
      out.putVar(partition);
    }
  }

  /**
   * A checksum of another polynomial, which confirms a bit that the first has located. It has the
   * form of a record that every release reads and makes no use of.
   */
  private static void secondCheck(CRC32 crc, Encoder into) {
    // The high bit gives the number a fixed length.
    into.putRaw(CHECK_HEAD, 0, CHECK_HEAD.length).putVar(crc.getValue() | 1L << Integer.SIZE);
  }

  static void finish(Encoder out) {
    CRC32 second = new CRC32();
    out.feed(second, FIXED_BYTES);
    secondCheck(second, out);
    out.setInt(LENGTH_AT, out.wholeLength());
    out.setInt(CHECKSUM_AT, 0);
    Check check = new Check(out.array(), 0);
    out.feed(check.crc, FIXED_BYTES);
    out.setInt(CHECKSUM_AT, check.difference());
  }

  /**
   * Follows a finished batch with a mark that the next one overwrites. Where it still stands, the
   * rest of a recycled file is only what it held before, and not a batch that was synced and
   * spoilt.
   */
  static void putEndMark(Encoder out, long salt, int segment, long batchOffset) {
    out.putLong(endMark(salt, segment, batchOffset + out.wholeLength()));
  }

  /** The position is that of the offset in the file. */
  static boolean isEndMark(
      byte[] bytes, int offset, int limit, int segment, long salt, long position) {
    return limit - offset >= Long.BYTES
        && new Decoder(bytes, offset, Long.BYTES).getLong() == endMark(salt, segment, position);
  }

  /** It differs from the salt in most of its bits, so damage cannot make it of a batch. */
  private static long endMark(long salt, int segment, long offset) {
    return ~salt ^ ((long) segment << Integer.SIZE | offset);
  }

  /** Whether this is a recycled file that no batch has been written to yet. */
  static boolean startsAnEarlierSegment(byte[] bytes, int limit, int segment) {
    if (limit < FIXED_BYTES) {
      return false;
    }
    int earlier = new Decoder(bytes, SEGMENT_AT, Integer.BYTES).getInt();
    return earlier < segment && at(bytes, 0, limit, earlier) != null;
  }

  /** The intact batch of that segment that starts at an offset, whatever its salt, or null. */
  static @Nullable Batch at(byte[] bytes, int offset, int limit, int segment) {
    try {
      Decoder head = new Decoder(bytes, offset, limit - offset);
      long salt = head.getLong();
      int number = head.getInt();
      int length = head.getInt();
      if (number != segment
          || length < FIXED_BYTES
          || length > limit - offset
          || checksumDifference(bytes, offset, length) != 0) {
        return null;
      }
      Decoder in = new Decoder(bytes, offset + FIXED_BYTES, length - FIXED_BYTES);
      long sequence = in.getVar();
      long position = in.getVar();
      boolean everything = in.getBoolean();
      int[] partitions = new int[in.getCount()];
      Arrays.setAll(partitions, unused -> in.getVarInt());
      Footprint before = new Footprint(everything, partitions);
      return new Batch(salt, sequence, position, before, in.position(), offset + length);
    } catch (MalformedException notABatch) {
      return null;
    }
  }

  /** The first offset at which a header of that segment starts, or no whole one has room. */
  static int nextHead(byte[] bytes, int offset, int limit, int segment, long salt) {
    int at = offset;
    while (at <= limit - FIXED_BYTES
        && (bytes[at] != (byte) salt || wrongHeadBits(bytes, at, segment, salt) > 0)) {
      at++;
    }
    return at;
  }

  /** Whether a header of that segment starts at an offset, but for one bit at most. */
  static boolean isNearlyAHead(byte[] bytes, int offset, int limit, int segment, long salt) {
    return limit - offset >= FIXED_BYTES && wrongHeadBits(bytes, offset, segment, salt) <= 1;
  }

  private static int wrongHeadBits(byte[] bytes, int offset, int segment, long salt) {
    Decoder head = new Decoder(bytes, offset, LENGTH_AT);
    return Long.bitCount(head.getLong() ^ salt) + Integer.bitCount(head.getInt() ^ segment);
  }

  /** The length in the header at an offset, unchecked, or 0 if no header has room. */
  static int claimedBytes(byte[] bytes, int offset, int limit) {
    return limit - offset < FIXED_BYTES
        ? 0
        : new Decoder(bytes, offset + LENGTH_AT, Integer.BYTES).getInt();
  }

  /**
   * If a single flipped bit is all that is wrong with the batch at an offset, puts it right in the
   * array and returns where. Otherwise it returns -1. A torn batch of 1 MB is one bit from its
   * checksum once in 500 times, so only one with a {@link #secondCheck} is mended.
   */
  static int mend(byte[] bytes, int offset, int limit, int segment, long salt) {
    if (!isNearlyAHead(bytes, offset, limit, segment, salt)) {
      return -1;
    }
    int length = claimedBytes(bytes, offset, limit);
    LongStream suspects = LongStream.range(0, 8L * FIXED_BYTES);
    if (length >= FIXED_BYTES && length <= limit - offset) {
      int difference = checksumDifference(bytes, offset, length);
      long inBody = FlippedBit.locate(difference, length - FIXED_BYTES);
      if (inBody >= 0) {
        suspects = LongStream.of(8L * FIXED_BYTES + inBody);
      }
    }
    for (long bit : suspects.toArray()) {
      flip(bytes, offset, bit);
      Batch batch = at(bytes, offset, limit, segment);
      if (batch != null && batch.salt == salt && passesSecondCheck(bytes, offset, batch.end)) {
        return offset + (int) (bit >>> 3);
      }
      flip(bytes, offset, bit);
    }
    return -1;
  }

  private static void flip(byte[] bytes, int offset, long bit) {
    bytes[offset + (int) (bit >>> 3)] ^= (byte) (1 << (bit & 7));
  }

  private static boolean passesSecondCheck(byte[] bytes, int offset, int end) {
    int checkAt = end - CHECK_BYTES;
    if (checkAt < offset + FIXED_BYTES) {
      return false;
    }
    Encoder due = new Encoder(CHECK_BYTES);
    CRC32 crc = new CRC32();
    crc.update(bytes, offset + FIXED_BYTES, checkAt - offset - FIXED_BYTES);
    secondCheck(crc, due);
    return Arrays.equals(due.array(), 0, due.length(), bytes, checkAt, end);
  }

  /** Checks and decodes the sections among a batch's records. */
  static void forEachSection(
      byte[] bytes, int recordsAt, int end, BiConsumer<Integer, List<Entry>> action) {
    Decoder in = new Decoder(bytes, recordsAt, end - recordsAt);
    while (in.remaining() > 0) {
      switch (in.getByte()) {
        case ENTRIES -> {
          Section section = Section.parse(in);
          action.accept(section.partition(), List.of(section.run(bytes).decode()));
        }
        case SHAPE -> {
          in.getVarInt();
          new FoundPartition().onShape(in);
        }
        case NOTE -> {
          in.getVarInt();
          in.getBytes();
        }
        default -> in.skip(in.remaining());
      }
    }
  }

  /** A salt whose first byte is not zero, so that the search skips unused space quickly. */
  static long newSalt(RandomGenerator random) {
    return random.nextLong() | 0x80;
  }

  private static int checksumDifference(byte[] bytes, int offset, int length) {
    Check check = new Check(bytes, offset);
    check.add(bytes, offset + FIXED_BYTES, length - FIXED_BYTES);
    return check.difference();
  }

  /** Checks a batch that comes in parts: its header, and then the rest in order. */
  static final class Check {
    private final CRC32C crc = new CRC32C();
    private final int stored;

    Check(byte[] bytes, int headerAt) {
      crc.update(bytes, headerAt, CHECKSUM_AT);
      stored = new Decoder(bytes, headerAt + CHECKSUM_AT, Integer.BYTES).getInt();
    }

    void add(byte[] bytes, int offset, int length) {
      crc.update(bytes, offset, length);
    }

    /** The bits in which the stored checksum is wrong. */
    int difference() {
      return stored ^ (int) crc.getValue();
    }
  }
}
