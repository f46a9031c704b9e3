package dev.understudy.node.replica.catchup;

import dev.understudy.env.Environment;
import dev.understudy.node.replica.health.WriteDelay;
import dev.understudy.node.replica.protocol.Follower;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Lets one peer's learners become members a few at a time. A replay makes thousands ready in the
 * same moment, and each costs every member a configuration.
 */
final class JoinTurns {
  private static final long STEP_NANOS = 5_000_000;

  /**
   * Each turn ends a time with one copy less, so the pace rises by this while writes are prompt.
   */
  private static final int FASTER_WHEN_PROMPT = 2;

  /** It falls by this while writes here are behind, and no further. */
  private static final int SLOWER_WHEN_BEHIND = 4;

  private final Environment env;
  private final WriteDelay delay;
  private final Set<Follower> waiting = new LinkedHashSet<>();
  private final Set<Follower> called = new HashSet<>();
  private long gapNanos;
  private long steppedNanos;
  private long earnedNanos;
  private boolean stepDue;

  JoinTurns(Environment env, WriteDelay delay) {
    this.env = env;
    this.delay = delay;
  }

  /** If not, its primary advances when it is. Turns come about that far apart. */
  boolean isTurnOf(Follower learner, long newGapNanos) {
    if (newGapNanos == 0 || called.contains(learner)) {
      return true;
    }
    gapNanos = newGapNanos;
    waiting.add(learner);
    stepSoon();
    return false;
  }

  void forget(Follower learner) {
    waiting.remove(learner);
    called.remove(learner);
  }

  private void stepSoon() {
    if (!stepDue && !waiting.isEmpty()) {
      stepDue = true;
      steppedNanos = env.nanos();
      env.schedule(STEP_NANOS, this::step);
    }
  }

  private void step() {
    stepDue = false;
    // A loop that is late has no time to make up for that.
    long passedNanos = Math.min(env.nanos() - steppedNanos, 2 * STEP_NANOS);
    earnedNanos +=
        delay.isLong() ? passedNanos / SLOWER_WHEN_BEHIND : passedNanos * FASTER_WHEN_PROMPT;
    for (; earnedNanos >= gapNanos && !waiting.isEmpty(); earnedNanos -= gapNanos) {
      Follower next = waiting.iterator().next();
      waiting.remove(next);
      called.add(next);
      next.primary.advance();
    }
    earnedNanos = Math.min(earnedNanos, gapNanos);
    stepSoon();
  }
}
