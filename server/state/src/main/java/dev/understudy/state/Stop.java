package dev.understudy.state;

import dev.understudy.service.Versions;

/**
 * Why a state cannot go on. That may pass, and its log is whole, so it still counts as a copy and
 * gives nothing up until another replica's state has arrived.
 *
 * @param reason for an operator, who is told the partition besides
 */
public record Stop(String reason) {
  /** The disk does not give what the state needs. */
  public static Stop unreadable(String what) {
    return new Stop(what + ". If every replica has stopped, mend one's disk");
  }

  /**
   * The first release logged a call that other code than this node's must run.
   *
   * @param version of the code that the cluster was upgraded with
   */
  static Stop atForeignCall(long index, long version) {
    return new Stop(
        ("entry %d is a call from before Understudy was upgraded, which only version %s of the"
                + " service may run. If every replica has stopped, restart"
                + " one with the jars that the cluster had at that upgrade")
            .formatted(index, Versions.name(version)));
  }
}
