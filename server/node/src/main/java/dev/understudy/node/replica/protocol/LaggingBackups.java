package dev.understudy.node.replica.protocol;

import dev.understudy.node.link.PeerMessage.Fitness;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says which of a stream's backups its writes should not wait for. The primary proposes the members
 * without them, and goes on feeding them as learners. See journal/leaving-backups-out.md.
 */
public final class LaggingBackups {
  private final Primary primary;

  LaggingBackups(Primary primary) {
    this.primary = primary;
  }

  /** Whether commits wait for one that is later than another whole copy. */
  public boolean areAny() {
    for (Follower follower : primary.followers) {
      if (follower.isRequired() && betterThan(follower) != null) {
        return true;
      }
    }
    return false;
  }

  boolean isAnyLateByHabit() {
    for (Follower follower : primary.followers) {
      if (follower.isRequired() && primary.replica.node.links.latePeers.isLasting(follower.link)) {
        return true;
      }
    }
    return false;
  }

  /** Whether a learner would be left out again soon after it had joined. */
  public boolean wouldLag(Follower learner) {
    if (learner.ackTimer == null) {
      return false;
    }
    boolean isSpare = false;
    for (Follower other : primary.followers) {
      isSpare |= other.role == Follower.Role.MEMBER && isAsFar(other, learner);
      // A new primary may not have timed it yet, where the last one has.
      if (other.role == Follower.Role.MEMBER
          && !other.link.isLate()
          && isAsFar(other, learner)
          && (learner.link.isLate() || other.link.findsLate(learner.link.peer()))) {
        return true;
      }
    }
    return isSpare && !learner.ackTimer.isPrompt();
  }

  /**
   * Takes those that lag out of the members to be. One that was left out may come in for the last,
   * so that there are never fewer than two whole copies, nor fewer zones or racks than two.
   */
  public void leaveOut(List<Follower> chosen) {
    for (Follower follower : List.copyOf(chosen)) {
      Follower better = betterThan(follower);
      if (better != null && (chosen.contains(better) || mayComeIn(better))) {
        chosen.remove(follower);
        follower.candidate = false;
        if (chosen.stream().noneMatch(each -> isAWholeCopy(each) && isAsFar(each, follower))) {
          chosen.add(better);
        }
      }
    }
  }

  private @Nullable Follower betterThan(Follower follower) {
    if (follower.ackTimer == null) {
      return null;
    }
    for (Follower other : primary.followers) {
      if (other != follower
          && other.ackTimer != null
          && (other.role == Follower.Role.MEMBER || mayComeIn(other))
          && isAWholeCopy(other)
          && isAsFar(other, follower)
          && other.ackTimer.isPrompt()
          && !other.link.isLossy()
          && ((follower.link.isLate() && !other.link.isLate())
              || follower.ackTimer.lateNanos() > other.link.lateness.tailNanos() + costNanos())
          && isWorthAChange(follower)) {
        return other;
      }
    }
    return null;
  }

  private boolean isAsFar(Follower other, Follower late) {
    return primary.replica.node.links.latePeers.isAsFar(other.link, late.link);
  }

  /** A new term may have begun just so that it could do without that node. */
  private boolean isWorthAChange(Follower late) {
    ReplicaHost node = primary.replica.node;
    return node.changeCosts.areAffordable()
        || node.links.latePeers.isLasting(late.link)
        || !primary.isServing();
  }

  /** What it takes to leave a backup out and to take it back. */
  private long costNanos() {
    return 2 * primary.replica.node.changeCosts.nanos();
  }

  /** A new member owes no grace of its own, so none joins before this term's is over. */
  private boolean mayComeIn(Follower learner) {
    return primary.grace.isOver()
        && learner.role == Follower.Role.LEARNER
        && (learner.isLeftOut || !primary.isServing());
  }

  private static boolean isAWholeCopy(Follower follower) {
    return follower.isAnotherNode() && follower.keepsUp() && follower.fitness() == Fitness.WHOLE;
  }
}
