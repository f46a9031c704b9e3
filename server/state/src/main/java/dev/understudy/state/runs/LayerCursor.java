package dev.understudy.state.runs;

/** Walks one layer's items in one direction, and is itself the present one. */
abstract class LayerCursor extends Item {
  /** 1 to ascend, and -1 to descend. */
  final int step;

  /** The end of the item that the walk comes to first, and the other. */
  final Cut near;

  final Cut far;
  boolean valid;

  LayerCursor(boolean descending) {
    step = descending ? -1 : 1;
    near = descending ? high : low;
    far = descending ? low : high;
  }

  abstract void advance();

  /** Goes on to the first item that reaches beyond a place. The present one does not. */
  abstract void search(Cut place);

  /** Replaces a child with its first item that reaches beyond a place. */
  void open(Cut place) {
    throw new IllegalStateException("only runs have children");
  }

  final boolean isBehind(Cut place) {
    return valid && far.compareTo(place) * step <= 0;
  }

  final void skipTo(Cut place) {
    if (isBehind(place)) {
      advance();
      while (isBehind(place)) {
        search(place);
      }
    }
  }
}
