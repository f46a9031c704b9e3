package dev.understudy.state.calls;

import dev.understudy.api.Rows;
import dev.understudy.protocol.Entry;
import dev.understudy.state.rows.Changes;
import dev.understudy.state.rows.Groups;
import dev.understudy.state.rows.Layer;
import dev.understudy.state.rows.LayeredRows;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A partition's rows with the changes of the writes that have run and are not yet applied.
 *
 * <p>Most calls read no group that such a write has changed. So changes stay as they are logged,
 * and go into a {@link Layer} only when a read may need them. A bit for each group tells.
 */
final class Uncommitted {
  private static final long ALL_GROUPS = -1;
  private static final int KEPT_APPLIED_BYTES = 64 << 10;

  /** What a get may spend on searching, in bytes of changes. Beyond it the layer is cheaper. */
  private static final int SEARCHED_BYTES = 1024;

  private final Groups applied;
  private final long tableSeed;
  private final ArrayDeque<Ran> layered = new ArrayDeque<>(0);
  private final ArrayDeque<Ran> unlayered = new ArrayDeque<>(0);
  private long layeredGroups;
  private long unlayeredGroups;
  private long layeredBytes;

  /** The layer keeps changes after they are applied, which does no harm but takes room. */
  private long appliedBytes;

  private @Nullable Layer layer;
  private @Nullable Changes running;
  private long runningGroups;
  private boolean runningIsLayered;

  /** A write, with the bits of the groups that it changed. */
  private record Ran(Entry entry, long groups) {}

  Uncommitted(Groups applied, Collection<Entry> pending, long tableSeed) {
    this.applied = applied;
    this.tableSeed = tableSeed;
    pending.forEach(entry -> unlayered.add(new Ran(entry, ALL_GROUPS)));
    unlayeredGroups = pending.isEmpty() ? 0 : ALL_GROUPS;
  }

  static long bitOf(byte[] name) {
    return 1L << ((Arrays.hashCode(name) * 0x9E3779B9) >>> 26);
  }

  Rows appliedRows(byte[] name) {
    return applied.rows(name);
  }

  /** A group's rows for reading, given those that are applied. */
  Rows latest(byte[] name, long bit, Rows below) {
    if ((unlayeredGroups & bit) != 0) {
      catchUp();
    }
    return throughLayer(name, bit, below);
  }

  private Rows throughLayer(byte[] name, long bit, Rows below) {
    return (layeredGroups & bit) == 0 ? below : new Over(name, below);
  }

  /** One row. A busy group's summary is in its newest write, and is read there without a layer. */
  byte @Nullable [] get(byte[] name, long bit, Rows below, byte[] key) {
    if ((unlayeredGroups & bit) == 0 || (runningGroups & bit) != 0) {
      return latest(name, bit, below).get(key);
    }
    int bytesLeft = SEARCHED_BYTES;
    for (Iterator<Ran> newest = unlayered.descendingIterator(); newest.hasNext(); ) {
      Ran ran = newest.next();
      boolean mayHaveIt = (ran.groups & bit) != 0;
      bytesLeft -= mayHaveIt ? Objects.requireNonNull(ran.entry.effect()).length() + 1 : 4;
      if (bytesLeft < 0) {
        return latest(name, bit, below).get(key);
      } else if (mayHaveIt) {
        LastChange change = new LastChange(name, key);
        if (change.isIn(ran.entry)) {
          return change.value();
        }
      }
    }
    return throughLayer(name, bit, below).get(key);
  }

  /** The running write has added to its changes, in the group with that bit. */
  void onChanged(Changes changes, long bit) {
    running = changes;
    runningGroups |= bit;
    unlayeredGroups |= bit;
  }

  /** The running write has ended, and its changes stay. */
  void onRan(Entry entry) {
    Ran ran = new Ran(entry, runningGroups);
    if (runningIsLayered) {
      catchUp();
      layered.add(ran);
      layeredBytes += entry.weightBytes();
    } else {
      unlayered.add(ran);
    }
    running = null;
    runningGroups = 0;
    runningIsLayered = false;
  }

  /** The oldest write has been applied. */
  void onApplied() {
    if (layered.isEmpty()) {
      unlayered.remove();
      unlayeredGroups = unlayered.isEmpty() ? 0 : unlayeredGroups;
      return;
    }
    int bytes = layered.remove().entry.weightBytes();
    layeredBytes -= bytes;
    appliedBytes += bytes;
    // The next write to be applied must be in the layer, or the layer would hide it.
    if (layered.isEmpty() || appliedBytes > KEPT_APPLIED_BYTES + layeredBytes) {
      unlayeredGroups |= layered.isEmpty() ? 0 : layeredGroups;
      while (!layered.isEmpty()) {
        unlayered.addFirst(layered.removeLast());
      }
      layer = null;
      layeredGroups = 0;
      layeredBytes = 0;
      appliedBytes = 0;
    }
  }

  private void catchUp() {
    Groups target = name -> new Over(name, null);
    for (Ran ran = unlayered.poll(); ran != null; ran = unlayered.poll()) {
      Changes.apply(ran.entry, target);
      layered.add(ran);
      layeredBytes += ran.entry.weightBytes();
    }
    if (running != null) {
      running.giveNewTo(target);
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
      Visitor beforeEnd = (key, value) -> Arrays.equals(key, end) || visitor.visit(key, value);
      if (descending) {
        Objects.requireNonNull(below).descend(from, end, beforeEnd);
      } else {
        Objects.requireNonNull(below).ascend(from, end, beforeEnd);
      }
    }
  }
}
