package dev.understudy.protocol;

/**
 * One life of a node.
 *
 * @param disk the random id that its directory got when formatted
 * @param boot the random id of one run. In a configuration it is the run in which the log was last
 *     known to be complete, or {@link #LOST}; a member that has restarted since is unverified.
 */
public record Member(int node, long disk, long boot) {
  /** The boot of a member whose log is known to have lost entries. */
  public static final long LOST = 0;

  public static final Member NOBODY = new Member(NodeIds.NONE, 0, 0);

  /** Whether both are the same node on the same disk. */
  public boolean sameDisk(Member other) {
    return node == other.node && disk == other.disk;
  }

  // Written out because the generated one is slow until it is fully compiled, and acks call it.
  @Override
  public boolean equals(Object other) {
    return other instanceof Member member && sameDisk(member) && boot == member.boot;
  }

  @Override
  public int hashCode() {
    return Long.hashCode((disk * 31 + boot) * 31 + node);
  }

  @Override
  public String toString() {
    return "%d/%04x/%04x".formatted(node, disk & 0xFFFF, boot & 0xFFFF);
  }
}
