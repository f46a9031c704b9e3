package dev.understudy.manager.index;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A value for each node, in the order in which they were added. */
public final class NodeMap<V> {
  private final List<V> inOrder = new ArrayList<>();
  private final List<V> readOnly = Collections.unmodifiableList(inOrder);

  /** Open addressing. A slot holds 0 until it is used, and keeps its key after a removal. */
  private long[] keys = new long[16];

  private @Nullable Object[] values = new Object[16];
  private int usedSlots;

  @SuppressWarnings("unchecked")
  public @Nullable V get(int node) {
    return (V) values[slot(node)];
  }

  /** The node must have no value yet. */
  public V add(int node, V value) {
    if (get(node) != null) {
      throw new IllegalArgumentException("node " + node + " was added twice");
    }
    if (2 * ++usedSlots > keys.length) {
      rehash();
    }
    store(node, value);
    inOrder.add(value);
    return value;
  }

  /** Takes time in proportion to the number of nodes. */
  public void remove(int node) {
    inOrder.remove(get(node));
    values[slot(node)] = null;
  }

  public List<V> values() {
    return readOnly;
  }

  private void store(int node, Object value) {
    int slot = slot(node);
    keys[slot] = keyOf(node);
    values[slot] = value;
  }

  private int slot(int node) {
    int mask = keys.length - 1;
    int slot = (node * 0x9E3779B1) >>> Integer.numberOfLeadingZeros(mask);
    while (keys[slot] != 0 && keys[slot] != keyOf(node)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private static long keyOf(int node) {
    return Long.MIN_VALUE | node;
  }

  private void rehash() {
    long[] oldKeys = keys;
    @Nullable Object[] oldValues = values;
    usedSlots = inOrder.size() + 1;
    keys = new long[4 * Integer.highestOneBit(usedSlots + 3)];
    values = new Object[keys.length];
    for (int slot = 0; slot < oldKeys.length; slot++) {
      Object value = oldValues[slot];
      if (value != null) {
        store((int) oldKeys[slot], value);
      }
    }
  }
}
