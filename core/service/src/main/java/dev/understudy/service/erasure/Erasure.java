package dev.understudy.service.erasure;

import dev.understudy.api.Rows;
import dev.understudy.protocol.IdRules;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.rows.SystemRows;

/**
 * What a partition remembers of a key's latest erasure, under the key's hash. It stays for good,
 * since a request id that has never run need not expire.
 *
 * @param count how often the key has been erased
 * @param millis when the erasing write's id was made. With its client and sequence, that tells the
 *     writes that came before it from those that its caller has sent behind it.
 */
public record Erasure(long count, long millis, long client, long sequence) {
  private static final Erasure NEVER = new Erasure(0, Long.MIN_VALUE, 0, 0);
  private static final Codec<Erasure> CODEC = Records.growing(Erasure.class);
  private static final byte[] GROUP = SystemGroups.ofPartition(SystemGroups.Space.ERASED);

  /** The row with the latest time of all, which spares most writes the look-up. */
  private static final byte[] LATEST = {};

  /** Takes the key in UTF-8. */
  public static Erasure of(SystemRows store, byte[] key) {
    byte[] row = store.system(GROUP).get(rowOf(key));
    return row == null ? NEVER : CODEC.fromBytes(row);
  }

  /** No erasure in the partition {@link #follows} a write whose id was made later. */
  public static long latestMillis(SystemRows store) {
    byte[] row = store.system(GROUP).get(LATEST);
    return row == null ? Long.MIN_VALUE : Rows.number(row);
  }

  /**
   * Notes one that counts as made at the first time, and runs at the second. It frees no write that
   * the last one barred, unless the clocks have been put back since.
   */
  public static void note(SystemRows store, byte[] key, Write by, long millis, long wallMillis) {
    Erasure last = of(store, key);
    Erasure next =
        millis < last.millis && last.millis <= wallMillis + IdRules.FUTURE_MILLIS
            ? new Erasure(last.count + 1, last.millis, last.client, last.sequence)
            : new Erasure(last.count + 1, millis, by.client(), by.sequence());
    Rows rows = store.system(GROUP);
    rows.put(rowOf(key), CODEC.toBytes(next));
    rows.put(LATEST, Rows.key(Math.max(millis, latestMillis(store))));
  }

  /** Whether that write, which is about to run at that time, was made before it. */
  public boolean follows(Write write, long wallMillis) {
    long issuedMillis = write.issuedMillis();
    if (millis > wallMillis + IdRules.FUTURE_MILLIS
        && issuedMillis <= wallMillis + IdRules.FUTURE_MILLIS) {
      // Otherwise the key would take no write until the clocks had come that far again.
      return false;
    }
    return issuedMillis < millis
        || (issuedMillis == millis && write.client() == client && write.sequence() < sequence);
  }

  private static byte[] rowOf(byte[] key) {
    return Rows.key(Partitioning.hashOf(key, 0, key.length));
  }
}
