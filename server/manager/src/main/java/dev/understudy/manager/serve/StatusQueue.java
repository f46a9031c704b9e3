package dev.understudy.manager.serve;

import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.operations.OperatorMessage.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Lets those who ask for the status at about the same time share one. Making it visits every node,
 * so a few dozen watchers of a large fleet would otherwise take the leader's whole loop. No answer
 * is older than its question.
 */
public final class StatusQueue {
  private static final long GAP_NANOS_PER_NODE = 250_000;

  /** Well within the time that an operator's client waits. */
  private static final long LONGEST_GAP_NANOS = 500_000_000L;

  private static final long YIELD_NANOS = 50_000_000L;
  private static final int YIELDS = 8;
  private static final int MAX_WAITING = 10_000;

  private final Agenda agenda;
  private final Supplier<Status> status;
  private List<Consumer<Status>> waiting = new ArrayList<>();
  private long nextNanos;

  public StatusQueue(Agenda agenda, Supplier<Status> status) {
    this.agenda = agenda;
    this.status = status;
  }

  /** A full queue drops the question, which is then asked again. */
  public void ask(Consumer<Status> reply) {
    if (waiting.isEmpty()) {
      agenda.after(nextNanos - agenda.now(), () -> answerWhenIdle(YIELDS));
    }
    if (waiting.size() < MAX_WAITING) {
      waiting.add(reply);
    }
  }

  /** Writes may be waiting for the decisions that are due, so those go first for a while. */
  private void answerWhenIdle(int yields) {
    if (yields > 0 && agenda.isRushed()) {
      agenda.after(YIELD_NANOS, () -> answerWhenIdle(yields - 1));
    } else {
      answerAll();
    }
  }

  private void answerAll() {
    List<Consumer<Status>> asked = waiting;
    waiting = new ArrayList<>();
    Status now = status.get();
    nextNanos = agenda.now() + Math.min(LONGEST_GAP_NANOS, now.nodes() * GAP_NANOS_PER_NODE);
    asked.forEach(reply -> reply.accept(now));
  }
}
