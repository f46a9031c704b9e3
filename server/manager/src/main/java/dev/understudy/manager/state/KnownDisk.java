package dev.understudy.manager.state;

/** The last boot that registered with a disk, and how far it is known to have synced. */
public record KnownDisk(NodeRecord record, long markPosition) {
  /** No log reaches it, so a build that does not know its meaning takes the disk for lost. */
  private static final long REMOVED = Long.MAX_VALUE;

  /** A disk of a node that an operator has removed. */
  public static KnownDisk removed(NodeRecord last) {
    return new KnownDisk(last, REMOVED);
  }

  public boolean isRemoved() {
    return markPosition == REMOVED;
  }
}
