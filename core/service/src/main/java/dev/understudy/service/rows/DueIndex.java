package dev.understudy.service.rows;

import dev.understudy.api.Rows;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * Lists, by time, those of a partition's rows that call for work. Whatever changes such a row
 * changes its item in the same write.
 */
public final class DueIndex {
  /** Later than any item that is to be worked on. */
  public static final long NEVER = Long.MAX_VALUE;

  private static final byte[] NOTHING = {};
  private static final byte[] BEYOND_NEVER = {(byte) 0x80};

  private final Rows rows;

  /** A row of a key's group, and when it is due. The time is not negative. */
  public record Item(long atMillis, byte[] group, byte[] row) {
    public static Item of(byte[] key) {
      Decoder in = new Decoder(key);
      in.skip(Long.BYTES);
      return new Item(Rows.number(key), in.getBytes(), in.getBytes());
    }

    /** That of its row in the index. */
    public byte[] key() {
      return new Encoder(2 * Long.BYTES + group.length + row.length)
          .putRaw(Rows.key(atMillis), 0, Long.BYTES)
          .putBytes(group)
          .putBytes(row)
          .toBytes();
    }
  }

  /** Takes the rows of its {@link #group}. */
  public DueIndex(Rows rows) {
    this.rows = rows;
  }

  public static byte[] group() {
    return SystemGroups.ofPartition(SystemGroups.Space.DUE);
  }

  public void add(Item item) {
    rows.put(item.key(), NOTHING);
  }

  public void remove(Item item) {
    rows.delete(item.key());
  }

  /** Shows the items from that time on, in order, until the visitor says no. */
  public void visitFrom(long millis, Predicate<Item> visitor) {
    rows.ascend(Rows.key(millis), Rows.key(NEVER), (key, value) -> visitor.test(Item.of(key)));
  }

  /** The same after the one with that key, which may be empty. */
  public void visitAfter(byte[] passed, Predicate<Item> visitor) {
    rows.ascend(
        Arrays.copyOf(passed, passed.length + 1),
        Rows.key(NEVER),
        (key, value) -> visitor.test(Item.of(key)));
  }

  /** The same for those that are never due, since they have failed, after the one with that key. */
  public void visitFailedAfter(byte[] passed, Predicate<Item> visitor) {
    byte[] from = passed.length == 0 ? Rows.key(NEVER) : Arrays.copyOf(passed, passed.length + 1);
    rows.ascend(from, BEYOND_NEVER, (key, value) -> visitor.test(Item.of(key)));
  }
}
