package dev.understudy.state.mail;

import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.Setbacks;
import dev.understudy.service.SystemGroups;
import dev.understudy.service.SystemRows;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The stamp of the last message that a partition has taken from each partition. It remembers those
 * that it has raised, so it must not outlive a change that is undone or is made without it.
 */
public final class Marks {
  private static final byte[] GROUP = SystemGroups.ofPartition(SystemGroups.Space.RECEIVED);
  private static final byte FORMAT = 1;

  private static final int MOST_KNOWN = 512;

  /** Reading one back would mean searching the writes that are not yet applied. */
  private final Map<Integer, Stamp> known = new HashMap<>(0);

  private int unsavedSource = -1;
  private boolean noneIsPutOff;

  /** Whether a message may have to queue behind another. No call makes that true by itself. */
  public boolean isAnyPutOff(SystemRows store) {
    noneIsPutOff = noneIsPutOff || Setbacks.in(store).putOff() == 0;
    return !noneIsPutOff;
  }

  public static boolean isGroup(byte[] group) {
    return Arrays.equals(group, GROUP);
  }

  /** A group has been changed outside a call. */
  public void onAmended(byte[] group) {
    noneIsPutOff &= !Arrays.equals(group, Setbacks.group());
  }

  /**
   * Raises a source's mark to a message, or returns false if that has been taken before or the one
   * before it has not. The same write must then {@link #save} it.
   */
  public boolean tryRaise(SystemRows store, int source, Stamp previous, Stamp stamp) {
    Stamp mark = known.get(source);
    if (mark == null) {
      byte[] value = store.system(GROUP).get(OutboxTable.keyOf(source));
      mark = value == null ? Stamp.NONE : decode(value);
    }
    if (!stamp.isAfter(mark) || previous.isAfter(mark)) {
      return false;
    }
    if (known.size() == MOST_KNOWN) {
      known.clear();
    }
    known.put(source, stamp);
    unsavedSource = source;
    return true;
  }

  /**
   * It is best done last, since a backup fetches ahead only the first group that a write changes.
   */
  public void save(SystemRows store) {
    if (unsavedSource >= 0) {
      Stamp mark = Objects.requireNonNull(known.get(unsavedSource));
      store.system(GROUP).put(OutboxTable.keyOf(unsavedSource), encode(mark));
      unsavedSource = -1;
    }
  }

  /** The keys that take the place of a mark's when each partition becomes so many. */
  public static List<byte[]> dividedKeys(byte[] key, int factor) {
    int first = ByteBuffer.wrap(key).getInt() * factor;
    return IntStream.range(first, first + factor).mapToObj(OutboxTable::keyOf).toList();
  }

  /** The value that a row of any group has in a restored cluster. */
  public static byte[] restoredValue(byte[] group, byte[] value) {
    return Arrays.equals(group, GROUP) ? encode(decode(value).restored()) : value;
  }

  private static byte[] encode(Stamp mark) {
    return mark.put(ByteBuffer.allocate(1 + Stamp.BYTES).put(FORMAT)).array();
  }

  private static Stamp decode(byte[] value) {
    if (value.length != 1 + Stamp.BYTES || value[0] != FORMAT) {
      throw new MalformedException("a mark has a format that is not known");
    }
    return Stamp.get(ByteBuffer.wrap(value).position(1));
  }
}
