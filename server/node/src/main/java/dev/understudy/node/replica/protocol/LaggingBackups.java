package dev.understudy.node.replica.protocol;

import dev.understudy.node.link.PeerMessage.Fitness;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says which of a stream's backups its writes should not wait for. The primary proposes the members
 * without them, and goes on feeding them as learners. See journal/leaving-backups-out.md.
 */
public final class LaggingBackups {
  /**
   * A single ack may be this late. Leaving its sender out and taking it back costs about as much.
   */
  private static final long LATE_NANOS = 40_000_000;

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

  /** Whether a learner would be left out again as soon as it had joined. */
  public boolean wouldLag(Follower learner) {
    return learner.ackTimer != null
        && (!learner.ackTimer.isPrompt() || betterThan(learner) != null);
  }

  /**
   * Takes those that lag out of the members to be. One that was left out may come in for the last,
   * so that there are never fewer than two whole copies.
   */
  public void leaveOut(List<Follower> chosen) {
    for (Follower follower : List.copyOf(chosen)) {
      Follower better = betterThan(follower);
      if (better != null && (chosen.contains(better) || better.isLeftOut)) {
        chosen.remove(follower);
        follower.candidate = false;
        if (chosen.stream().noneMatch(LaggingBackups::isAWholeCopy)) {
          chosen.add(better);
        }
      }
    }
  }

  private @Nullable Follower betterThan(Follower follower) {
    if (follower.ackTimer == null || !follower.isLive()) {
      return null;
    }
    long now = primary.replica.node.parts.clock().turnNanos();
    boolean isLate = follower.ackTimer.lateNanos() > LATE_NANOS;
    for (Follower other : primary.followers) {
      if (other != follower
          && other.ackTimer != null
          && (other.role == Follower.Role.MEMBER || other.isLeftOut)
          && isAWholeCopy(other)
          && other.ackTimer.isPrompt()
          && (isLate || follower.link.lateness.isHabitBeside(other.link.lateness, now))) {
        return other;
      }
    }
    return null;
  }

  private static boolean isAWholeCopy(Follower follower) {
    return follower.isAnotherNode() && follower.keepsUp() && follower.fitness() == Fitness.WHOLE;
  }
}
