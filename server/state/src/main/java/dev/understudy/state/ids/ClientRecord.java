package dev.understudy.state.ids;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What a partition remembers of one client, in one array: a floor, below which the client has all
 * its outcomes, and the results not yet below it, in the order applied.
 *
 * <p>A fleet holds tens of millions of these, most with one result.
 */
final class ClientRecord {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int CLIENT = 0;
  private static final int FLOOR = 8;
  private static final int HIGHEST_SEQUENCE = 16;
  private static final int LATEST_ISSUE = 24;
  private static final int LAST_APPLIED = 32;
  private static final int HEAD = 36;
  private static final int TAIL = 40;
  private static final int HEADER = 44;

  private static final int SEQUENCE = 0;
  private static final int ISSUED = 8;
  private static final int APPLIED = 16;
  private static final int RESULT_LENGTH = 20;
  private static final int RESULT = 24;

  /** In place of the length of a result that has been dropped. */
  private static final int DROPPED = -1;

  private static final int LARGE_RECORD_BYTES = 64 << 10;

  private ClientRecord() {}

  static byte[] create(long client, int room) {
    byte[] record = new byte[HEADER + room];
    LONG.set(record, CLIENT, client);
    LONG.set(record, FLOOR, Long.MIN_VALUE);
    LONG.set(record, HIGHEST_SEQUENCE, Long.MIN_VALUE);
    LONG.set(record, LATEST_ISSUE, Long.MIN_VALUE);
    INT.set(record, HEAD, HEADER);
    INT.set(record, TAIL, HEADER);
    return record;
  }

  static int warm(byte[] record) {
    return record[getInt(record, HEAD) - 1] + record[getInt(record, TAIL) - 1];
  }

  static long client(byte[] record) {
    return getLong(record, CLIENT);
  }

  static long floor(byte[] record) {
    return getLong(record, FLOOR);
  }

  static long latestIssue(byte[] record) {
    return getLong(record, LATEST_ISSUE);
  }

  /** The partition's elapsed time at the client's last write. */
  static int lastApplied(byte[] record) {
    return getInt(record, LAST_APPLIED);
  }

  /** The bytes in use, which unlike the array's length are the same on every replica. */
  static int weight(byte[] record) {
    return HEADER + getInt(record, TAIL) - getInt(record, HEAD);
  }

  /** Whether it comes after all that the record has held, as nearly every new one does. */
  static boolean isBeyond(byte[] record, long sequence) {
    return sequence > getLong(record, HIGHEST_SEQUENCE);
  }

  static void forEachSequence(byte[] record, LongConsumer action) {
    int tail = getInt(record, TAIL);
    for (int at = getInt(record, HEAD); at < tail; at = next(record, at)) {
      action.accept(getLong(record, at + SEQUENCE));
    }
  }

  /** Where the record has that write, or -1. */
  static int find(byte[] record, long sequence) {
    int tail = getInt(record, TAIL);
    for (int at = getInt(record, HEAD); at < tail; at = next(record, at)) {
      if (getLong(record, at + SEQUENCE) == sequence) {
        return at;
      }
    }
    return -1;
  }

  static int appliedAt(byte[] record, int at) {
    return getInt(record, at + APPLIED);
  }

  static ApartResults.Id idAt(byte[] record, int at) {
    return new ApartResults.Id(
        client(record), getLong(record, at + SEQUENCE), appliedAt(record, at));
  }

  static boolean hasResultAt(byte[] record, int at) {
    return getInt(record, at + RESULT_LENGTH) != DROPPED;
  }

  static byte[] resultAt(byte[] record, int at) {
    return Arrays.copyOfRange(record, at + RESULT, next(record, at));
  }

  static int weightWithOne(int resultBytes) {
    return HEADER + RESULT + resultBytes;
  }

  /** What a result adds to the weight. */
  static int weightOf(byte[] result) {
    return RESULT + result.length;
  }

  /**
   * Raises the floor, and returns the weight that went. A confirmed result behind an unconfirmed
   * one goes when that one does.
   */
  static int confirm(byte[] record, long below) {
    long floor = Math.max(floor(record), below);
    LONG.set(record, FLOOR, floor);
    int oldHead = getInt(record, HEAD);
    int head = oldHead;
    int tail = getInt(record, TAIL);
    while (head < tail && getLong(record, head + SEQUENCE) < floor) {
      head = next(record, head);
    }
    if (head - HEADER >= 4 * (tail - head)) {
      // Staying near the front keeps a busy client in a few cache lines.
      moveToFront(record, head, tail - head, record);
    } else {
      INT.set(record, HEAD, head);
    }
    return head - oldHead;
  }

  /** Adds a result, which is null if dropped, and returns the record, which may be a new array. */
  static byte[] add(byte[] old, long sequence, long issued, int elapsed, byte @Nullable [] result) {
    int length = result == null ? RESULT : weightOf(result);
    byte[] record = old.length - getInt(old, TAIL) < length ? repack(old, length) : old;
    int at = getInt(record, TAIL);
    LONG.set(record, at + SEQUENCE, sequence);
    LONG.set(record, at + ISSUED, issued);
    INT.set(record, at + APPLIED, elapsed);
    INT.set(record, at + RESULT_LENGTH, result == null ? DROPPED : result.length);
    if (result != null) {
      System.arraycopy(result, 0, record, at + RESULT, result.length);
    }
    INT.set(record, TAIL, at + length);
    LONG.set(record, HIGHEST_SEQUENCE, Math.max(sequence, getLong(record, HIGHEST_SEQUENCE)));
    LONG.set(record, LATEST_ISSUE, Math.max(issued, latestIssue(record)));
    INT.set(record, LAST_APPLIED, elapsed);
    return record;
  }

  /**
   * Drops the results that were applied no later than one elapsed time and issued before one wall
   * time. Returns the latest time of issue among them.
   */
  static long evict(byte[] record, int appliedThrough, long issuedBefore) {
    long latestEvicted = Long.MIN_VALUE;
    int tail = getInt(record, TAIL);
    int kept = HEADER;
    int at = getInt(record, HEAD);
    while (at < tail) {
      int end = next(record, at);
      long issued = getLong(record, at + ISSUED);
      if (appliedThrough - getInt(record, at + APPLIED) >= 0 && issued < issuedBefore) {
        latestEvicted = Math.max(latestEvicted, issued);
      } else {
        System.arraycopy(record, at, record, kept, end - at);
        kept += end - at;
      }
      at = end;
    }
    INT.set(record, HEAD, HEADER);
    INT.set(record, TAIL, kept);
    return latestEvicted;
  }

  /**
   * Drops the large results that were applied no later than that elapsed time, and keeps their ids.
   * Returns the bytes of the large results that stay.
   */
  static int dropLargeResults(byte[] record, int appliedThrough, int smallBytes) {
    int largeBytes = 0;
    int tail = getInt(record, TAIL);
    int kept = HEADER;
    int at = getInt(record, HEAD);
    while (at < tail) {
      int end = next(record, at);
      int length = end - at - RESULT;
      if (length > smallBytes && appliedThrough - getInt(record, at + APPLIED) >= 0) {
        INT.set(record, at + RESULT_LENGTH, DROPPED);
        length = 0;
      }
      largeBytes += length > smallBytes ? length : 0;
      System.arraycopy(record, at, record, kept, RESULT + length);
      kept += RESULT + length;
      at = end;
    }
    INT.set(record, HEAD, HEADER);
    INT.set(record, TAIL, kept);
    return largeBytes;
  }

  /** The record, in a smaller array if most of its own is unused. */
  static byte[] trim(byte[] record) {
    int mostSlack = weight(record) > LARGE_RECORD_BYTES ? 2 : 8;
    return record.length > mostSlack * weight(record) ? repack(record, 0) : record;
  }

  static void encode(byte[] record, Encoder out) {
    int head = getInt(record, HEAD);
    int length = getInt(record, TAIL) - head;
    out.putRaw(record, 0, HEAD).putVar(length).putRaw(record, head, length);
  }

  /** Gives the bytes that the record would, if those results were in it. */
  static void encode(byte[] record, ApartResults apart, Encoder out) {
    int start = out.putRaw(record, 0, HEAD).beginSized();
    for (int at = getInt(record, HEAD); at < getInt(record, TAIL); at = next(record, at)) {
      byte[] result = hasResultAt(record, at) ? null : apart.get(idAt(record, at));
      if (result == null) {
        out.putRaw(record, at, next(record, at) - at);
      } else {
        out.putRaw(record, at, RESULT_LENGTH).putInt(result.length);
        out.putShared(result, 0, result.length);
      }
    }
    out.endSized(start);
  }

  /** Reads from a decoder over those bytes. */
  static byte[] decode(Decoder in, byte[] bytes) {
    int header = in.skip(HEAD);
    int length = in.getCount();
    byte[] record = create(0, length);
    System.arraycopy(bytes, header, record, 0, HEAD);
    System.arraycopy(bytes, in.skip(length), record, HEADER, length);
    INT.set(record, TAIL, record.length);
    Decoder results = new Decoder(record, HEADER, length);
    while (results.remaining() > 0) {
      results.skip(RESULT_LENGTH);
      int resultLength = results.getInt();
      results.skip(resultLength == DROPPED ? 0 : resultLength);
    }
    return record;
  }

  /** Moves the results to the front of an array that has room to spare. */
  private static byte[] repack(byte[] old, int more) {
    int head = getInt(old, HEAD);
    int live = getInt(old, TAIL) - head;
    // What is spare is not counted against the heap.
    int spare = live > LARGE_RECORD_BYTES ? live / 8 : live;
    int wanted = HEADER + live + spare + more;
    byte[] record = old;
    if (old.length < wanted || old.length > 4 * wanted + 4096 || more == 0) {
      // The JVM rounds an array up to eight bytes anyway.
      record = new byte[(wanted + spare + 7) & ~7];
      System.arraycopy(old, 0, record, 0, HEADER);
    }
    moveToFront(old, head, live, record);
    return record;
  }

  private static void moveToFront(byte[] source, int head, int live, byte[] target) {
    if (live > 0) {
      System.arraycopy(source, head, target, HEADER, live);
    }
    INT.set(target, HEAD, HEADER);
    INT.set(target, TAIL, HEADER + live);
  }

  private static int next(byte[] record, int at) {
    return at + RESULT + Math.max(0, getInt(record, at + RESULT_LENGTH));
  }

  private static long getLong(byte[] record, int at) {
    return (long) LONG.get(record, at);
  }

  private static int getInt(byte[] record, int at) {
    return (int) INT.get(record, at);
  }
}
