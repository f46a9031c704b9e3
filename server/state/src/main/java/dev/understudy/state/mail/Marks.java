package dev.understudy.state.mail;

import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.rows.OverdueCounts;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.rows.SystemRows;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The stamp of the last message that a partition has taken from each partition. It remembers those
 * that it has raised, so it must not outlive a change that is undone or is made without it.
 */
public final class Marks {
  private static final byte[] GROUP = SystemGroups.ofPartition(SystemGroups.Space.RECEIVED);
  private static final byte FORMAT = 1;

  private static final int MOST_KNOWN = 512;

  /** What all partitions in use on a worker share, if they are many. */
  private static final int MOST_KNOWN_ON_A_WORKER = 80 * MOST_KNOWN;

  private final IntSupplier partitionsInUse;

  /** Reading one back would mean searching the writes that are not yet applied. */
  private final Map<Integer, Stamp> known = new HashMap<>(0);

  private int unsavedSource = -1;
  private @Nullable TermEnds unsavedEnds;
  private boolean noneIsPutOff;

  public Marks() {
    this(() -> 1);
  }

  public Marks(IntSupplier partitionsInUse) {
    this.partitionsInUse = partitionsInUse;
  }

  /** Whether a message may have to queue behind another. No call makes that true by itself. */
  public boolean isAnyPutOff(SystemRows store) {
    noneIsPutOff = noneIsPutOff || OverdueCounts.in(store).putOff() == 0;
    return !noneIsPutOff;
  }

  public static boolean isGroup(byte[] group) {
    return Arrays.equals(group, GROUP);
  }

  /** A group has been changed outside a call. */
  public void onAmended(byte[] group) {
    noneIsPutOff &= !Arrays.equals(group, OverdueCounts.group());
  }

  /**
   * Raises a source's mark to a message, or returns false if that has been taken before or the one
   * before it has not. The same write must then {@link #save} it.
   *
   * @param notesTerms whether {@link TermEnds} may be stored
   */
  public boolean tryRaise(
      SystemRows store, int source, Stamp previous, Stamp stamp, boolean notesTerms) {
    Stamp mark = known.get(source);
    if (mark == null) {
      byte[] value = store.system(GROUP).get(OutboxTable.keyOf(source));
      mark = value == null ? Stamp.NONE : decode(value);
    }
    if (isTaken(stamp, store, source, mark) || !isTaken(previous, store, source, mark)) {
      return false;
    }
    Stamp raised = stamp.isAfter(mark) ? stamp : mark;
    if (!stamp.isAfter(mark)) {
      unsavedEnds = endsOf(store, source, mark).with(stamp, mark);
    } else if (notesTerms && !stamp.hasTermOf(mark)) {
      unsavedEnds = endsOf(store, source, mark).with(mark, stamp);
    }
    if (known.size() >= MOST_KNOWN
        || (long) known.size() * partitionsInUse.getAsInt() >= MOST_KNOWN_ON_A_WORKER) {
      known.clear();
    }
    known.put(source, raised);
    unsavedSource = source;
    return true;
  }

  private static boolean isTaken(Stamp stamp, SystemRows store, int source, Stamp mark) {
    return !stamp.isAfter(mark)
        && (stamp.hasTermOf(mark)
            || stamp.hasTermOf(Stamp.NONE)
            || endsOf(store, source, mark).cover(stamp));
  }

  private static TermEnds endsOf(SystemRows store, int source, Stamp mark) {
    byte[] value = store.system(GROUP).get(endsKeyOf(source));
    return value == null ? TermEnds.since(mark) : TermEnds.decode(value).before(mark);
  }

  private static byte[] endsKeyOf(int source) {
    return Arrays.copyOf(OutboxTable.keyOf(source), Integer.BYTES + 1);
  }

  /**
   * It is best done last, since a backup fetches ahead only the first group that a write changes.
   */
  public void save(SystemRows store) {
    if (unsavedSource >= 0) {
      Stamp mark = Objects.requireNonNull(known.get(unsavedSource));
      store.system(GROUP).put(OutboxTable.keyOf(unsavedSource), encode(mark));
      if (unsavedEnds != null) {
        store.system(GROUP).put(endsKeyOf(unsavedSource), unsavedEnds.encode());
        unsavedEnds = null;
      }
      unsavedSource = -1;
    }
  }

  /** The keys that take the place of a mark's when each partition becomes so many. */
  public static List<byte[]> dividedKeys(byte[] key, int factor) {
    int first = ByteBuffer.wrap(key).getInt() * factor;
    return IntStream.range(first, first + factor)
        .mapToObj(source -> ByteBuffer.wrap(key.clone()).putInt(source).array())
        .toList();
  }

  /** The value that a row of any group has in a restored cluster. */
  public static byte[] restoredValue(byte[] group, byte[] value) {
    if (!isGroup(group)) {
      return value;
    }
    return areTermEnds(group, value)
        ? TermEnds.decode(value).restored().encode()
        : encode(decode(value).restored());
  }

  public static boolean areTermEnds(byte[] group, byte[] value) {
    return isGroup(group) && value.length > 0 && value[0] == TermEnds.FORMAT;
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
