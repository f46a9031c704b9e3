package dev.understudy.service.erasure;

import dev.understudy.api.Rows;
import dev.understudy.protocol.Condition;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import dev.understudy.service.rows.SystemRows;
import org.jspecify.annotations.Nullable;

/**
 * What a partition remembers of a key's latest erasure, under the key's hash. It stays for good,
 * since a request id that has never run need not expire.
 *
 * @param count how often the key has been erased
 * @param millis its fence, before any step back of the time: see {@link Fences}
 * @param client with the sequence, the erasing write's id
 * @param followerClient with its sequence, the id of the last write that was ordered behind that
 * @param setbacks how many steps back of the time the partition had seen before it
 * @param line null unless an imported line has erased
 */
public record Erasure(
    long count,
    long millis,
    long client,
    long sequence,
    long followerClient,
    long followerSequence,
    int setbacks,
    @Nullable Line line) {
  /** Where an imported line stands among all others: its date, and its number in its file. */
  public record Line(long madeMillis, long number) {
    boolean isBehind(Line other) {
      return madeMillis != other.madeMillis ? madeMillis > other.madeMillis : number > other.number;
    }
  }

  /** The row below level 4. */
  private record Brief(long count, long millis, long client, long sequence) {}

  private static final Codec<Brief> BRIEF_CODEC = Records.growing(Brief.class);
  private static final Erasure NEVER = new Erasure(0, Long.MIN_VALUE, 0, 0, 0, 0, 0, null);
  private static final Codec<Erasure> CODEC = Records.growing(Erasure.class);

  /** Takes the key in UTF-8. */
  public static Erasure of(SystemRows store, byte[] key) {
    byte[] row = store.system(Fences.GROUP).get(rowOf(key));
    return row == null ? NEVER : CODEC.fromBytes(row);
  }

  Erasure next(long fenceMillis, @Nullable Write by, @Nullable Line byLine, int setbacksSeen) {
    long nextClient = by == null ? 0 : by.client();
    long nextSequence = by == null ? Long.MAX_VALUE : by.sequence();
    return new Erasure(
        count + 1,
        fenceMillis,
        nextClient,
        nextSequence,
        nextClient,
        nextSequence,
        setbacksSeen,
        byLine);
  }

  /** Whether its caller has made that write before it, in the very millisecond of its fence. */
  public boolean isJustAfter(Write write) {
    return write.madeMillis() == millis && write.client() == client && write.sequence() < sequence;
  }

  /** Whether its caller has ordered that write behind it, which takes no clock to tell. */
  public boolean isFollowedBy(Write write) {
    Condition condition = write.place() == null ? null : write.place().condition();
    Condition.Predecessor after = condition == null ? null : condition.after();
    return (write.client() == client && write.sequence() > sequence)
        || (after != null && after.client() == client && after.sequence() >= sequence)
        || (after != null
            && after.client() == followerClient
            && after.sequence() == followerSequence);
  }

  /** The same for an imported line, which may stand behind one that has erased. */
  public boolean isFollowedBy(Line other) {
    return line != null && other.isBehind(line);
  }

  /** Lets the next write follow that one. */
  public Erasure followedBy(Write write) {
    return new Erasure(
        count, millis, client, sequence, write.client(), write.sequence(), setbacks, line);
  }

  public void saveIn(SystemRows store, byte[] key) {
    store.system(Fences.GROUP).put(rowOf(key), CODEC.toBytes(this));
  }

  void saveBrieflyIn(SystemRows store, byte[] key) {
    Brief brief = new Brief(count, millis, client, sequence);
    store.system(Fences.GROUP).put(rowOf(key), BRIEF_CODEC.toBytes(brief));
  }

  private static byte[] rowOf(byte[] key) {
    return Rows.key(Partitioning.hashOf(key, 0, key.length));
  }
}
