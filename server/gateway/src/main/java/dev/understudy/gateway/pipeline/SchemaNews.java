package dev.understudy.gateway.pipeline;

import dev.understudy.client.Client;
import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Keeps one thread's schema up to date: every second, and whenever something does not fit it. */
final class SchemaNews {
  static final String NONE = "no manager answers that could tell of a new version";

  private static final long ASK_EVERY_NANOS = 1_000_000_000;

  /** Long enough to have tried several managers. */
  private static final long PATIENCE_NANOS = 3_000_000_000L;

  private final Environment env;
  private final Client client;
  private final Runnable onSchema;

  /** Those who wait for the open question, and those for whom it was asked too early. */
  private final List<Consumer<Boolean>> asked = new ArrayList<>();

  private final List<Consumer<Boolean>> next = new ArrayList<>();
  private Timer timer = () -> {};
  private boolean asking;
  private boolean overdue;
  private volatile boolean closed;

  SchemaNews(Environment env, Client client, Runnable onSchema) {
    this.env = env;
    this.client = client;
    this.onSchema = onSchema;
    env.schedule(0, this::ask);
  }

  /** Calls back later: with true if a manager has since given the schema, or else with false. */
  void await(Consumer<Boolean> then) {
    if (overdue) {
      env.schedule(0, () -> then.accept(false));
    } else {
      next.add(then);
      ask();
    }
  }

  /** From any thread. */
  void close() {
    closed = true;
  }

  private void ask() {
    if (asking || closed) {
      return;
    }
    asking = true;
    asked.addAll(next);
    next.clear();
    timer.cancel();
    timer = env.schedule(PATIENCE_NANOS, this::onSilence);
    client.refreshSchema(this::onAnswer);
  }

  private void onSilence() {
    overdue = true;
    tell(asked, false);
    tell(next, false);
  }

  private void onAnswer() {
    overdue = false;
    onSchema.run();
    tell(asked, true);
    asking = false;
    timer.cancel();
    timer = env.schedule(next.isEmpty() ? ASK_EVERY_NANOS : 0, this::ask);
  }

  private static void tell(List<Consumer<Boolean>> waiting, boolean fresh) {
    List<Consumer<Boolean>> due = List.copyOf(waiting);
    waiting.clear();
    due.forEach(then -> then.accept(fresh));
  }
}
