package dev.understudy.state;

/** What a write may do to its partition's size, given the room on the members' disks. */
public enum Growth {
  ANY,
  NONE,
  /**
   * A row that is overwritten takes its room twice until the next merge, for which none is left.
   */
  NEGATIVE,
  /** Nor may a write rewrite far more than it frees, since the reserve is all but gone. */
  FRUGAL
}
