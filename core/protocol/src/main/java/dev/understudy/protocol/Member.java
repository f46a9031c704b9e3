package dev.understudy.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One life of a node.
 *
 * @param disk the random id that its directory got when formatted
 * @param boot the random id of one run. In a configuration it is the run in which the member was
 *     last named, or {@link #LOST}: see {@link Standing}.
 */
public record Member(int node, long disk, long boot) {
  /** The boot of a member whose log is known to have lost entries. */
  public static final long LOST = 0;

  /** A boot that no process has, for a member of which nothing is known. */
  public static final long DOUBTED = -1;

  public static final Member NOBODY = new Member(NodeIds.NONE, 0, 0);

  /** The life on that node, if the list has one. */
  public static @Nullable Member on(int node, List<Member> lives) {
    for (int i = 0; i < lives.size(); i++) {
      if (lives.get(i).node == node) {
        return lives.get(i);
      }
    }
    return null;
  }

  /** Whether there are two that share no machine, and so no disk. */
  public static boolean spanTwoMachines(List<Member> lives) {
    for (int i = 1; i < lives.size(); i++) {
      if (NodeIds.machine(lives.get(i).node) != NodeIds.machine(lives.get(0).node)) {
        return true;
      }
    }
    return false;
  }

  public boolean isLogKeeper() {
    return NodeIds.isLogKeeper(node);
  }

  public boolean isLost() {
    return boot == LOST;
  }

  public Member asLost() {
    return new Member(node, disk, LOST);
  }

  public Member asDoubted() {
    return new Member(node, disk, DOUBTED);
  }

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
