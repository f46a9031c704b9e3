package dev.understudy.state.ids;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Stands for the {@link ClientRecord}s that have one small result each. Every UUID is a client of
 * its own, and an object for each would keep the collector busy.
 */
final class LoneIds {
  static final int MOST_RESULT_BYTES = Byte.MAX_VALUE;

  private static final int CLIENT = 0;
  private static final int SEQUENCE = 8;
  private static final int ISSUED = 16;
  private static final int APPLIED = 24;
  private static final int TAKEN = 28;
  private static final int RESULT_LENGTH = 29;
  private static final int RESULT = 30;

  private ByteBuffer packed = ByteBuffer.allocate(0);

  /** A hash of the client in the high half and its offset in the low one, or 0 for none. */
  private long[] index = new long[4];

  private int indexed;
  private long weight;

  /** That of the records which it stands for. */
  long weight() {
    return weight;
  }

  /** Takes the first id of a client that has confirmed nothing. */
  void add(long client, long sequence, long issued, int elapsed, byte[] result) {
    if (packed.remaining() < RESULT + result.length) {
      resize(packed.position() / 2 * 3 + RESULT + result.length + 1);
    }
    if (++indexed > index.length / 4 * 3) {
      long[] old = index;
      index = new long[2 * old.length];
      Arrays.stream(old).filter(entry -> entry != 0).forEach(this::enter);
    }
    enter(hashOf(client) | packed.position());
    packed.putLong(client).putLong(sequence).putLong(issued).putInt(elapsed);
    packed.put((byte) 0).put((byte) result.length).put(result);
    weight += ClientRecord.weightWithOne(result.length);
  }

  /** Gives up that client's record, if it is here. */
  byte @Nullable [] take(long client) {
    int at = find(client);
    if (at < 0) {
      return null;
    }
    packed.put(at + TAKEN, (byte) 1);
    weight -= weightAt(at);
    return recordAt(at);
  }

  /** For one of its {@link #clients}. */
  byte[] copyOf(long client) {
    return recordAt(find(client));
  }

  LongStream clients() {
    return offsets().filter(at -> !isTaken(at)).mapToLong(at -> packed.getLong(at + CLIENT));
  }

  private int find(long client) {
    long hash = hashOf(client);
    for (int slot = homeOf(hash); index[slot] != 0; slot = (slot + 1) & (index.length - 1)) {
      int at = (int) index[slot];
      if (index[slot] - at == hash && packed.getLong(at + CLIENT) == client && !isTaken(at)) {
        return at;
      }
    }
    return -1;
  }

  /** As {@link ClientRecord#evict}. */
  long evict(int appliedThrough, long issuedBefore) {
    long latestEvicted = Long.MIN_VALUE;
    int kept = 0;
    indexed = 0;
    weight = 0;
    for (int at = 0, end; at < packed.position(); at = end) {
      end = next(at);
      long issued = packed.getLong(at + ISSUED);
      if (isTaken(at)) {
        continue;
      }
      if (appliedThrough - packed.getInt(at + APPLIED) >= 0 && issued < issuedBefore) {
        latestEvicted = Math.max(latestEvicted, issued);
      } else {
        indexed++;
        weight += weightAt(at);
        System.arraycopy(packed.array(), at, packed.array(), kept, end - at);
        kept += end - at;
      }
    }
    if (kept < packed.position()) {
      packed.position(kept);
      reindex();
    }
    return latestEvicted;
  }

  /** Reads where {@link #take} will look first. */
  int warm(long client) {
    return (int) index[homeOf(hashOf(client))];
  }

  private void reindex() {
    if (packed.capacity() > 2 * packed.position()) {
      resize(packed.position());
    }
    index = new long[Math.max(4, Integer.highestOneBit(indexed + indexed / 2) * 2)];
    offsets().forEach(at -> enter(hashOf(packed.getLong(at + CLIENT)) | at));
  }

  private void resize(int bytes) {
    packed = ByteBuffer.allocate(bytes).put(packed.flip());
  }

  private void enter(long entry) {
    int slot = homeOf(entry);
    while (index[slot] != 0) {
      slot = (slot + 1) & (index.length - 1);
    }
    index[slot] = entry;
  }

  /** It fills the high half, and is never 0. */
  private static long hashOf(long client) {
    return ((client * 0x9E3779B97F4A7C15L) >>> Integer.SIZE | 1) << Integer.SIZE;
  }

  private int homeOf(long entry) {
    return (int) (entry >>> Long.numberOfLeadingZeros(index.length - 1));
  }

  private IntStream offsets() {
    return IntStream.iterate(0, at -> at < packed.position(), this::next);
  }

  private int next(int at) {
    return at + RESULT + packed.get(at + RESULT_LENGTH);
  }

  private boolean isTaken(int at) {
    return packed.get(at + TAKEN) != 0;
  }

  private int weightAt(int at) {
    return ClientRecord.weightWithOne(packed.get(at + RESULT_LENGTH));
  }

  private byte[] recordAt(int at) {
    long sequence = packed.getLong(at + SEQUENCE);
    byte[] result = Arrays.copyOfRange(packed.array(), at + RESULT, next(at));
    byte[] record = ClientRecord.create(packed.getLong(at + CLIENT), ClientRecord.weightOf(result));
    ClientRecord.confirm(record, Math.min(0, sequence));
    return ClientRecord.add(
        record, sequence, packed.getLong(at + ISSUED), packed.getInt(at + APPLIED), result);
  }
}
