package dev.understudy.state.calls;

import dev.understudy.api.Rows;
import dev.understudy.protocol.Entry;
import dev.understudy.state.rows.Changes;
import dev.understudy.state.rows.Groups;
import dev.understudy.state.rows.Layer;
import dev.understudy.state.rows.LayeredRows;
import dev.understudy.state.rows.Slot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A partition's rows with the changes of the writes that have run and are not yet applied.
 *
 * <p>Most calls read no group that such a write has changed. So changes stay as they are logged,
 * and go into a {@link Layer} only when a read may need them. Four bits for each group tell. A
 * backlog has hundreds of them, so a read of a group that few have changed layers only those.
 */
final class Uncommitted {
  static final long ALL_GROUPS = -1;
  private static final int KEPT_APPLIED_BYTES = 64 << 10;

  /** What a get may spend on searching, in bytes of changes. Beyond it the layer is cheaper. */
  private static final int SEARCHED_BYTES = 1024;

  /** The same for any read, in writes that it passes over. */
  private static final int SEARCHED_WRITES = 1024;

  /** Layering so many bytes of changes costs about as much as one more write. */
  private static final int BYTES_LIKE_A_WRITE = 256;

  private final Groups applied;
  private final Pending pending;
  private final long tableSeed;
  private final Supplier<Changes> running;

  /** How many of the oldest pending writes are in the layer. */
  private int layered;

  private long layeredGroups;
  private long unlayeredGroups;
  private long layeredBytes;

  /** The layer keeps changes after they are applied, which does no harm but takes room. */
  private long appliedBytes;

  private @Nullable Layer layer;

  /** How many writes have gone into layers for one read, less those that were applied since. */
  private int layeredInPassing;

  private long runningGroups;
  private boolean runningIsLayered;

  /** It must be told of each change to the pending writes. */
  Uncommitted(Groups applied, Pending pending, long tableSeed, Supplier<Changes> running) {
    this.running = running;
    this.applied = applied;
    this.pending = pending;
    this.tableSeed = tableSeed;
    unlayeredGroups = pending.isEmpty() ? 0 : ALL_GROUPS;
  }

  /**
   * What takes its place once the running call has been given up. A backlog's calls may each miss,
   * and layering all pending writes again for each would take quadratic time.
   */
  Uncommitted withoutRunning(Supplier<Changes> nextRunning) {
    Uncommitted next = new Uncommitted(applied, pending, tableSeed, nextRunning);
    if (!runningIsLayered) {
      next.layer = layer;
      next.layered = layered;
      next.layeredGroups = layeredGroups;
      next.unlayeredGroups = unlayeredGroups;
      next.layeredBytes = layeredBytes;
      next.appliedBytes = appliedBytes;
    }
    return next;
  }

  static long bitsOf(byte[] name) {
    long hash = Arrays.hashCode(name) * 0x9E3779B97F4A7C15L;
    return 1L << (hash >>> 58) | 1L << (hash >>> 52) | 1L << (hash >>> 46) | 1L << (hash >>> 40);
  }

  private static boolean mayHold(long groups, long bits) {
    return (groups & bits) == bits;
  }

  /** See {@link Runner#warmEnds}. */
  int warmEnd() {
    return layer == null ? 0 : 1;
  }

  Rows appliedRows(byte[] name) {
    return applied.rows(name);
  }

  /** As {@link Groups#names}. */
  List<byte[]> names(byte[] prefix, int limit) {
    List<byte[]> names = new ArrayList<>(applied.names(prefix, limit));
    if (unlayeredGroups != 0) {
      catchUp();
    }
    if (layer != null) {
      names.addAll(layer.slots.names(prefix, limit));
    }
    return names;
  }

  /** A group's rows for reading, given those that are applied. */
  Rows latest(byte[] name, long bits, Rows below) {
    if (!mayHold(unlayeredGroups, bits)) {
      return throughLayer(name, bits, below);
    } else if (!maySearch(bits)) {
      return caughtUp(name, bits, below);
    }
    List<Entry> newestFirst = new ArrayList<>();
    for (int place = pending.newestWith(bits, layered, pending.size());
        place >= layered;
        place = pending.newestWith(bits, layered, place)) {
      layeredInPassing += 1 + pending.bytes(place) / BYTES_LIKE_A_WRITE;
      // That is as much work as layering all for good. And a scan must not go through the layer
      // before that has all of its group, since its visitor's reads could add the rest.
      if (layeredInPassing >= pending.size() - layered || isLayered(name, bits)) {
        return caughtUp(name, bits, below);
      }
      newestFirst.add(pending.entry(place));
    }
    return newestFirst.isEmpty()
        ? throughLayer(name, bits, below)
        : underOnly(newestFirst, name, below);
  }

  /** Whether the pending writes alone have the group's unlayered changes, and are few enough. */
  private boolean maySearch(long bits) {
    return !mayHold(runningGroups, bits) && pending.size() - layered <= SEARCHED_WRITES;
  }

  private Rows underOnly(List<Entry> newestFirst, byte[] name, Rows below) {
    Layer passing = new Layer(tableSeed);
    Groups target = group -> new Over(group, passing, null);
    for (int i = newestFirst.size() - 1; i >= 0; i--) {
      Changes.apply(newestFirst.get(i), target);
    }
    return new Over(name, passing, below);
  }

  private Rows caughtUp(byte[] name, long bits, Rows below) {
    catchUp();
    return throughLayer(name, bits, below);
  }

  private Rows throughLayer(byte[] name, long bits, Rows below) {
    return isLayered(name, bits) ? new Over(name, null, below) : below;
  }

  private boolean isLayered(byte[] name, long bits) {
    return mayHold(layeredGroups, bits) && layer != null && layer.has(name);
  }

  /** One row. A busy group's summary is in its newest write, and is read there without a layer. */
  byte @Nullable [] get(byte[] name, long bits, Rows below, byte[] key) {
    if (!mayHold(unlayeredGroups, bits) || !maySearch(bits)) {
      return latest(name, bits, below).get(key);
    }
    int bytesLeft = SEARCHED_BYTES;
    for (int place = pending.newestWith(bits, layered, pending.size());
        place >= layered;
        place = pending.newestWith(bits, layered, place)) {
      bytesLeft -= pending.bytes(place) + 1;
      if (bytesLeft < 0) {
        return latest(name, bits, below).get(key);
      }
      byte[] slot = Changes.lastSlot(pending.entry(place), name, key);
      if (slot != null) {
        return Slot.value(slot);
      }
    }
    return throughLayer(name, bits, below).get(key);
  }

  /** The running write has added to its changes, in the group with those bits. */
  void onChanged(long bits) {
    runningGroups |= bits;
    unlayeredGroups |= bits;
  }

  long runningGroups() {
    return runningGroups;
  }

  /** The running write has ended, and is the newest that is pending. */
  void onRan() {
    runningGroups = 0;
    if (runningIsLayered) {
      // The layer has only its first changes. Making those again does no harm.
      runningIsLayered = false;
      catchUp();
    }
  }

  /** The oldest write has been applied, and is about to leave those that are pending. */
  void onOldestApplied() {
    layeredInPassing = Math.max(0, layeredInPassing - 1);
    if (layered == 0) {
      unlayeredGroups = pending.size() == 1 ? 0 : unlayeredGroups;
      return;
    }
    Entry oldest = pending.entry(0);
    layered--;
    layeredBytes -= oldest.weightBytes();
    appliedBytes += oldest.weightBytes();
    // The next write to be applied must be in the layer, or the layer would hide it.
    if (layered == 0 || appliedBytes > KEPT_APPLIED_BYTES + layeredBytes) {
      unlayeredGroups |= layered == 0 ? 0 : layeredGroups;
      layered = 0;
      layer = null;
      layeredGroups = 0;
      layeredBytes = 0;
      appliedBytes = 0;
    }
  }

  private void catchUp() {
    Groups target = name -> new Over(name, null, null);
    for (; layered < pending.size(); layered++) {
      Changes.apply(pending.entry(layered), target);
      layeredBytes += pending.entry(layered).weightBytes();
    }
    if (runningGroups != 0) {
      running.get().giveNewTo(target);
      runningIsLayered = true;
    }
    layeredGroups |= unlayeredGroups;
    unlayeredGroups = 0;
    layeredInPassing = 0;
  }

  private Layer presentLayer() {
    if (layer == null) {
      layer = new Layer(tableSeed);
    }
    return layer;
  }

  private final class Over extends LayeredRows {
    /** Null in a handle that only takes changes. */
    private final @Nullable Rows below;

    /** Null if it uses the present layer. */
    private final @Nullable Layer own;

    Over(byte[] name, @Nullable Layer own, @Nullable Rows below) {
      super(name, own == null ? presentLayer() : own);
      this.own = own;
      this.below = below;
    }

    @Override
    protected Layer layer() {
      return own == null ? presentLayer() : own;
    }

    @Override
    protected byte @Nullable [] getBelow(byte[] key) {
      return Objects.requireNonNull(below).get(key);
    }

    @Override
    protected void scanBelow(byte[] from, byte[] end, boolean descending, Visitor visitor) {
      scanBefore(Objects.requireNonNull(below), from, end, descending, visitor);
    }
  }
}
