package dev.understudy.node.replica.due;

import dev.understudy.env.Environment;
import java.util.ArrayDeque;

/**
 * Gives a loop's partitions their turns for timers and messages, so that a backlog of those waits
 * in the stores and not in front of callers. They get the time that callers leave, and at least
 * half. See journal/later-calls-take-turns.md.
 */
public final class DueTurns {
  /** A queue that callers hardly notice, and that keeps a worker going until the next look. */
  public static final long SHORT_QUEUE_NANOS = 4_000_000;

  /** Each turn may log so many, however long the queue is. */
  static final int LEAST_COMMANDS = 4;

  private static final long LOOK_NANOS = 1_000_000;

  /** Their share of a worker that callers keep busy, as a divisor. */
  private static final int SHARE = 2;

  /** So much of the past counts toward that share, since a busy loop looks seldom. */
  private static final long CREDIT_NANOS = 30_000_000;

  /** One worker's slow calls must not keep the partitions of the others waiting. */
  private static final long LONGEST_REST_NANOS = 100_000_000;

  final Retries retries;

  private final Environment env;
  private final ArrayDeque<Turn> waiting = new ArrayDeque<>();

  /** When a turn is due however long the queue is. */
  private long owedFromNanos;

  private boolean isLookDue;

  private record Turn(PrimaryTerm lead, Runnable work) {}

  public DueTurns(Environment env) {
    this.env = env;
    retries = new Retries(env);
    owedFromNanos = env.nanos();
  }

  void add(PrimaryTerm primaryTerm, Runnable work) {
    waiting.addLast(new Turn(primaryTerm, work));
    lookSoon();
  }

  void addFirst(PrimaryTerm primaryTerm, Runnable work) {
    waiting.addFirst(new Turn(primaryTerm, work));
    lookSoon();
  }

  private void lookSoon() {
    if (!isLookDue) {
      isLookDue = true;
      look();
    }
  }

  private void look() {
    long now = env.nanos();
    while (!waiting.isEmpty() && (waiting.element().lead.hasRoom() || now >= owedFromNanos)) {
      Turn turn = waiting.remove();
      long restNanos = Math.min(LONGEST_REST_NANOS, SHARE * turn.lead.nanosOf(turn.work));
      owedFromNanos = Math.min(now, Math.max(owedFromNanos, now - CREDIT_NANOS)) + restNanos;
    }
    isLookDue = !waiting.isEmpty();
    if (isLookDue) {
      env.schedule(LOOK_NANOS, this::look);
    }
  }
}
