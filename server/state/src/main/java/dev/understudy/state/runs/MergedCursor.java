package dev.understudy.state.runs;

import dev.understudy.state.runs.block.Item;
import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.block.LayerCursor;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Walks one group through several layers. For each place it shows the item of the newest layer that
 * has one, and it opens a child only once nothing else comes before that.
 */
public final class MergedCursor {
  /** The part of the item that counts. A gap may have been cut short at either end. */
  public final KeyBound near = new KeyBound();

  public final KeyBound far = new KeyBound();

  private final LayerCursor[] cursors;
  private final int step;
  private final @Nullable KeyBound limit;
  private int count;
  private @Nullable LayerCursor item;

  /** Nothing in another layer, nor the limit, comes before this. */
  private @Nullable KeyBound rival;

  /** The cursors are newest first, and have been brought to the start. */
  MergedCursor(
      LayerCursor[] cursors,
      int count,
      boolean descending,
      KeyBound start,
      @Nullable KeyBound limit) {
    this.cursors = cursors;
    this.count = count;
    this.limit = limit;
    step = descending ? -1 : 1;
    far.set(start);
  }

  /** Begins anew, with so many of the cursors that its array has now. */
  void restart(int cursorCount, KeyBound start) {
    count = cursorCount;
    item = null;
    far.set(start);
  }

  /** Whether no layer has anything between the start and the limit. It opens no child. */
  boolean isEmpty() {
    return choose() == null;
  }

  public LayerCursor item() {
    return Objects.requireNonNull(item);
  }

  /** Goes to the next item, which is never a child. */
  public boolean next() {
    return next(true);
  }

  /** The same, but it ends where it would have to read a block. */
  boolean nextAtHand() {
    return next(false);
  }

  private boolean next(boolean mayRead) {
    LayerCursor last = item;
    if (last != null && last.kind <= Item.DELETED) {
      last.advance();
      if (last.valid
          && last.kind <= Item.DELETED
          && (rival == null || last.far.compareTo(rival) * step <= 0)) {
        near.set(last.near);
        far.set(last.far);
        return true;
      }
    }
    for (LayerCursor first = choose(); first != null; first = choose()) {
      item = first;
      if (first.kind != Item.CHILD) {
        take(first);
        return true;
      } else if (!mayRead) {
        break;
      }
      first.open(far);
    }
    item = null;
    return false;
  }

  private @Nullable LayerCursor choose() {
    LayerCursor first = null;
    KeyBound firstAt = limit;
    rival = limit;
    for (int i = 0; i < count; i++) {
      LayerCursor cursor = cursors[i];
      cursor.skipTo(far);
      if (cursor.valid) {
        KeyBound at = cursor.kind > Item.DELETED && isBefore(cursor.near, far) ? far : cursor.near;
        if (firstAt == null || isBefore(at, firstAt)) {
          rival = firstAt;
          first = cursor;
          firstAt = at;
        } else if (rival == null || isBefore(at, rival)) {
          rival = at;
        }
      }
    }
    if (rival == far) {
      // That is about to move.
      rival = new KeyBound().set(far);
    }
    return first;
  }

  private void take(LayerCursor first) {
    near.set(isBefore(first.near, far) ? far : first.near);
    KeyBound end = first.far;
    for (int i = 0; first.kind == Item.GAP && cursors[i] != first; i++) {
      end = cursors[i].valid && isBefore(cursors[i].near, end) ? cursors[i].near : end;
    }
    far.set(limit != null && isBefore(limit, end) ? limit : end);
  }

  private boolean isBefore(KeyBound one, KeyBound other) {
    return one.compareTo(other) * step < 0;
  }
}
