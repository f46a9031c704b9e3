package dev.understudy.state.runs.block;

/** Walks one layer's items in one direction, and is itself the present one. */
public abstract class LayerCursor extends Item {
  /** 1 to ascend, and -1 to descend. */
  public final int step;

  /** The end of the item that the walk comes to first, and the other. */
  public final KeyBound near;

  public final KeyBound far;
  public boolean valid;

  public LayerCursor(boolean descending) {
    step = descending ? -1 : 1;
    near = descending ? high : low;
    far = descending ? low : high;
  }

  public abstract void advance();

  /** Goes on to the first item that reaches beyond a place. The present one does not. */
  public abstract void search(KeyBound place);

  /** Replaces a child with its first item that reaches beyond a place. */
  public void open(KeyBound place) {
    throw new IllegalStateException("only runs have children");
  }

  public final boolean isBehind(KeyBound place) {
    return valid && far.compareTo(place) * step <= 0;
  }

  public final void skipTo(KeyBound place) {
    if (isBehind(place)) {
      advance();
      while (isBehind(place)) {
        search(place);
      }
    }
  }
}
