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
 * and go into a {@link Layer} only when a read may need them. Two bits for each group tell.
 */
final class Uncommitted {
  static final long ALL_GROUPS = -1;
  private static final int KEPT_APPLIED_BYTES = 64 << 10;

  /** What a get may spend on searching, in bytes of changes. Beyond it the layer is cheaper. */
  private static final int SEARCHED_BYTES = 1024;

  /** The same for a scan, in writes. */
  private static final int SEARCHED_WRITES = 256;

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
    int hash = Arrays.hashCode(name) * 0x9E3779B9;
    return 1L << (hash >>> 26) | 1L << (hash >>> 20);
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
    if (hasUnlayeredChanges(bits)) {
      catchUp();
    }
    return throughLayer(name, bits, below);
  }

  /** A few dozen writes together set nearly all bits, so each is asked by itself. */
  private boolean hasUnlayeredChanges(long bits) {
    if (!mayHold(unlayeredGroups, bits)) {
      return false;
    } else if (mayHold(runningGroups, bits) || pending.size() - layered > SEARCHED_WRITES) {
      return true;
    }
    for (int place = layered; place < pending.size(); place++) {
      if (mayHold(pending.groups(place), bits)) {
        return true;
      }
    }
    return false;
  }

  private Rows throughLayer(byte[] name, long bits, Rows below) {
    return mayHold(layeredGroups, bits) ? new Over(name, below) : below;
  }

  /** One row. A busy group's summary is in its newest write, and is read there without a layer. */
  byte @Nullable [] get(byte[] name, long bits, Rows below, byte[] key) {
    if (!mayHold(unlayeredGroups, bits) || mayHold(runningGroups, bits)) {
      return latest(name, bits, below).get(key);
    }
    int bytesLeft = SEARCHED_BYTES;
    for (int place = pending.size() - 1; place >= layered; place--) {
      boolean mayHaveIt = mayHold(pending.groups(place), bits);
      bytesLeft -= mayHaveIt ? pending.bytes(place) + 1 : 1;
      if (bytesLeft < 0) {
        return latest(name, bits, below).get(key);
      }
      byte[] slot = mayHaveIt ? Changes.lastSlot(pending.entry(place), name, key) : null;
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
    Groups target = name -> new Over(name, null);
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

    Over(byte[] name, @Nullable Rows below) {
      super(name, presentLayer());
      this.below = below;
    }

    @Override
    protected Layer layer() {
      return presentLayer();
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
