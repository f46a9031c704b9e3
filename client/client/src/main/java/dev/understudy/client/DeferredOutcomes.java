package dev.understudy.client;

import dev.understudy.env.Environment;
import java.util.ArrayList;
import java.util.List;

/** Tells callers of outcomes in the next turn, where a callback now could re-enter the client. */
final class DeferredOutcomes {
  private final Environment env;
  private List<Runnable> due = new ArrayList<>();

  DeferredOutcomes(Environment env) {
    this.env = env;
  }

  void add(Callback callback, Outcome outcome, byte[] body) {
    if (due.isEmpty()) {
      env.schedule(0, this::deliver);
    }
    due.add(() -> callback.onDone(outcome, body));
  }

  void deliver() {
    List<Runnable> now = due;
    due = new ArrayList<>();
    now.forEach(Runnable::run);
  }
}
