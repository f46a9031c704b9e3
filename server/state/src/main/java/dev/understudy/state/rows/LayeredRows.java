package dev.understudy.state.rows;

import dev.understudy.api.Rows;
import dev.understudy.api.Text;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One group's rows as seen through a {@link Layer}, which takes all changes. */
public abstract class LayeredRows implements Rows {
  protected final byte[] name;
  private Layer layer;
  private GroupTable.Group slots;

  protected LayeredRows(byte[] name, Layer layer) {
    this.name = name;
    this.layer = layer;
    slots = layer.slots.rows(name);
  }

  /** The present layer, which is another than the first for a handle that is kept long. */
  protected abstract Layer layer();

  protected abstract byte @Nullable [] getBelow(byte[] key);

  /** Visits the rows under the layer with {@code from <= key < end}. */
  protected abstract void scanBelow(byte[] from, byte[] end, boolean descending, Visitor visitor);

  /** The same for rows whose scans include their end. */
  protected static void scanBefore(
      Rows rows, byte[] from, byte[] end, boolean descending, Visitor visitor) {
    Visitor beforeEnd = (key, value) -> Arrays.equals(key, end) || visitor.visit(key, value);
    if (descending) {
      rows.descend(from, end, beforeEnd);
    } else {
      rows.ascend(from, end, beforeEnd);
    }
  }

  protected final GroupTable.Group slots() {
    if (layer != layer()) {
      layer = layer();
      slots = layer.slots.rows(name);
    }
    return slots;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] slot = slots().get(key);
    if (slot != null) {
      return Slot.value(slot);
    }
    return layer.rangeOver(name, key) != null ? null : getBelow(key);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    slots().put(key, Slot.of(value));
  }

  @Override
  public void put(byte[] key, Text value) {
    slots().put(key, Slot.ofText(value));
  }

  @Override
  public void delete(byte[] key) {
    slots().put(key, Slot.of(null));
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    if (Words.compare(from, to) <= 0) {
      slots().deleteRange(from, to);
      layer.addRange(name, from.clone(), after(to));
    }
  }

  @Override
  public void ascend(byte[] from, byte[] to, Visitor visitor) {
    scan(from, after(to), false, visitor);
  }

  @Override
  public void descend(byte[] from, byte[] to, Visitor visitor) {
    scan(from, after(to), true, visitor);
  }

  /** Visits the rows with {@code from <= key < end}. */
  protected void scan(byte[] from, byte[] end, boolean descending, Visitor visitor) {
    if (Words.compare(from, end) >= 0) {
      return;
    }
    Merge merge = new Merge(slots().cursorFromBound(descending ? end : from, descending), visitor);
    List<byte[]> bounds = gaps(from, end);
    for (int gap = 0; gap < bounds.size() && merge.wanted; gap += 2) {
      int at = descending ? bounds.size() - 2 - gap : gap;
      scanBelow(bounds.get(at), bounds.get(at + 1), descending, merge);
    }
    merge.changesBefore(descending ? from : end);
  }

  /** The lowest key above another. */
  private static byte[] after(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** The start and the end of each part of a range that has not been deleted. */
  private List<byte[]> gaps(byte[] from, byte[] end) {
    TreeMap<byte[], byte[]> ranges = layer.rangesOf(name);
    if (ranges == null) {
      return List.of(from, end);
    }
    List<byte[]> bounds = new ArrayList<>();
    byte[] start = from;
    byte[] first = Objects.requireNonNullElse(ranges.floorKey(from), from);
    for (Map.Entry<byte[], byte[]> range : ranges.subMap(first, end).entrySet()) {
      if (Words.compare(start, range.getKey()) < 0) {
        bounds.addAll(List.of(start, range.getKey()));
      }
      start = Words.compare(start, range.getValue()) < 0 ? range.getValue() : start;
    }
    if (Words.compare(start, end) < 0) {
      bounds.addAll(List.of(start, end));
    }
    return bounds;
  }

  /** Shows a visitor the rows from below with the changes in their places. */
  private static final class Merge implements Visitor {
    private final RowCursor changes;
    private final Visitor visitor;
    boolean wanted = true;

    Merge(RowCursor changes, Visitor visitor) {
      this.changes = changes;
      this.visitor = visitor;
    }

    @Override
    public boolean visit(byte[] key, byte[] value) {
      while (wanted && changes.hasRow() && changes.compareTo(key) < 0) {
        visitChange();
      }
      if (wanted && changes.hasRow() && changes.compareTo(key) == 0) {
        visitChange();
      } else if (wanted) {
        wanted = visitor.visit(key, value);
      }
      return wanted;
    }

    void changesBefore(byte[] bound) {
      while (wanted && changes.hasRowBefore(bound)) {
        visitChange();
      }
    }

    private void visitChange() {
      byte[] value = Slot.value(changes.value());
      if (value != null) {
        wanted = visitor.visit(changes.key(), value);
      }
      changes.advance();
    }
  }
}
