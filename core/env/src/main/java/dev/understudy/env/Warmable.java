package dev.understudy.env;

import java.util.List;

/** Something of which there are thousands, each made of many small objects. See {@link Warmer}. */
public abstract class Warmable {
  static final Object[] UNKNOWN = {};

  /** They may be out of date, which costs only speed. */
  Object[] parts = UNKNOWN;

  /** Adds the objects that its usual work reads. It must change nothing. */
  protected abstract void listParts(List<Object> found);

  /** Must come when a part that may be large is let go, or it would stay reachable. */
  public final void forgetParts() {
    parts = UNKNOWN;
  }
}
