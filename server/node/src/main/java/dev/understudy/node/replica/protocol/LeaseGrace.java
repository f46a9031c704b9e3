package dev.understudy.node.replica.protocol;

import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.node.link.Links;
import dev.understudy.protocol.Member;
import org.jspecify.annotations.Nullable;

/**
 * The wait until no earlier primary can still be reading (L4). Such a primary needs a lease from
 * every member, so the wait is over as soon as that of any one fenced member is.
 */
public final class LeaseGrace {
  private final Environment env;
  private final Runnable onOver;
  private long endNanos = Long.MAX_VALUE;
  private @Nullable Timer timer;
  private boolean over;
  private Member predecessor = Member.NOBODY;

  LeaseGrace(Environment env, Runnable onOver) {
    this.env = env;
    this.onOver = onOver;
  }

  public boolean isOver() {
    return over;
  }

  /**
   * Lets the proof of a life's end stand for its resignation.
   *
   * @param life led the last term that can have served, and had outwaited all those before it
   */
  void endWith(Member life, Links links) {
    predecessor = life;
    if (!over && links.hasEnded(life)) {
      waive();
    }
  }

  void onEnded(Member life) {
    if (!over && life.equals(predecessor)) {
      waive();
      onOver.run();
    }
  }

  private void waive() {
    env.reached("an obituary ends the grace early");
    endBy(0);
  }

  /** Notes a time from which no earlier primary holds a lease from some member. */
  void endBy(long nanos) {
    if (over || nanos >= endNanos) {
      return;
    }
    endNanos = nanos;
    if (timer != null) {
      timer.cancel();
    }
    long leftNanos = nanos - env.nanos();
    over = leftNanos <= 0;
    if (!over) {
      timer =
          env.schedule(
              leftNanos,
              () -> {
                over = true;
                onOver.run();
              });
    }
  }
}
