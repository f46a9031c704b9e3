package dev.understudy.node.replica.protocol;

import dev.understudy.node.link.Link;
import dev.understudy.node.session.Managers;
import dev.understudy.protocol.Config;
import java.util.ArrayList;
import java.util.List;

/** Whether a primary knows that no successor can have answered a write before a read came (L2). */
public final class ReadRight {
  private final Primary primary;
  private final Replica replica;

  /** A stream's reads wait for different followers, and each link must call back only once. */
  private final List<Link> awaited = new ArrayList<>(0);

  /** What a read may rely on. */
  public enum Ground {
    /** Every required follower has a lease running now. */
    LEASES,
    /** Those without one have answered since the read came, or the managers have. */
    ANSWERS,
    /** Nothing yet. The primary is told to serve its reads when that may have changed. */
    NONE
  }

  ReadRight(Primary primary) {
    this.primary = primary;
    this.replica = primary.replica;
  }

  public Ground groundFor(long takenNanos, long nowNanos) {
    if (!primary.isServing()) {
      // No write of this term can commit yet. Those before it can be read, if none is in doubt.
      // Earlier terms' entries commit during the grace, and their primary may not have seen that.
      return primary.isHistorySettled() && primary.grace.isOver() && isStuck()
          ? fromManagers(takenNanos)
          : Ground.NONE;
    }
    if (!primary.isAllowedToCommit()) {
      // Losses have left nobody to grant a lease, and an operator may have given this node up too.
      return fromManagers(takenNanos);
    }
    long wallMillis = replica.node.parts.env().wallMillis();
    Ground ground = Ground.LEASES;
    for (Follower follower : primary.followers) {
      if (!follower.isRequired()
          || (follower.isFenced() && follower.link.holdsLease(nowNanos, wallMillis))) {
        continue;
      }
      ground = Ground.ANSWERS;
      if (!follower.isFenced() || !follower.link.answeredSince(takenNanos)) {
        await(follower.link);
        return isStuck() ? fromManagers(takenNanos) : Ground.NONE;
      }
    }
    return ground;
  }

  /** Whether the partition waits for a second machine, of which there may be none (rule 1). */
  private boolean isStuck() {
    Config config = replica.config();
    return replica.isMember() && (!config.dismissed().isEmpty() || !config.allowsCommits());
  }

  private Ground fromManagers(long takenNanos) {
    Managers managers = replica.node.parts.managers();
    if (managers.confirmedNanos() >= takenNanos) {
      replica.node.parts.env().reached("the managers confirm a read");
      return Ground.ANSWERS;
    }
    managers.confirm(replica.partition, primary::serveReads);
    return Ground.NONE;
  }

  private void await(Link link) {
    if (!awaited.contains(link)) {
      awaited.add(link);
      link.afterNextHeartbeat(
          () -> {
            awaited.remove(link);
            replica.node.parts.env().reached("a heartbeat wakes waiting reads");
            primary.serveReads();
          });
    }
  }
}
