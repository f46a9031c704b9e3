package dev.understudy.node.replica.health;

import dev.understudy.node.link.Link;
import dev.understudy.node.replica.protocol.Follower;

/** Has a node complain of a member that holds commits up for too long behind a congested link. */
public final class CongestionLimit {
  /** How long a congested link may hold up what could be committed without it. */
  private static final long OUTRUN_NANOS = 3_000_000_000L;

  /** The same if no clear link shows it up: the largest write takes 7 s at 20 Mbit/s. */
  private static final long FULL_LINK_NANOS = 9_000_000_000L;

  /** An index that another member has and it lacks, behind a congested link, and since when. */
  private long lackedIndex = -1;

  private long lackedSince;

  public void onDetached() {
    lackedIndex = -1;
  }

  /**
   * Where every member is as far behind, it is this node's own link that is full, and nothing is
   * gained by doing without one. Links that were full together drain one after the other.
   */
  public void check(Follower follower, long awake) {
    Link link = follower.link;
    boolean sole = true;
    boolean shared = false;
    long savedIndex = -1;
    for (Follower other : follower.primary.followers) {
      if (other != follower && other.role == Follower.Role.MEMBER && other.isOnAnotherMachine()) {
        sole = false;
        shared |= other.link.wasCongestedWith(link);
        savedIndex = Math.max(savedIndex, other.ackedIndex());
      }
    }
    if (follower.ackedIndex() >= lackedIndex) {
      lackedIndex = savedIndex;
      lackedSince = awake;
    }
    boolean outrun = awake - lackedSince > OUTRUN_NANOS;
    boolean choked = link.congestedNanos() > FULL_LINK_NANOS && link.lagNanos() > OUTRUN_NANOS;
    if (sole ? choked : outrun && (choked || !shared)) {
      link.onTooSlow();
    }
  }
}
