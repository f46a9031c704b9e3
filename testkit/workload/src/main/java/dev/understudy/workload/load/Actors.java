package dev.understudy.workload.load;

import dev.understudy.env.Environment;
import dev.understudy.workload.check.Finding;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs one client's share of an {@link Application}. */
final class Actors {
  /** Each has a thread. Further actions wait, and their waits count. */
  private static final int USUAL_AT_ONCE = 64;

  private static final Duration RETRY = Duration.ofSeconds(1);

  private final List<Finding> findings = new ArrayList<>();

  private final Application<Object> application;
  private final Load load;
  private final Caller caller;
  private final Environment env;
  private final ArrayDeque<Action> waiting = new ArrayDeque<>();
  private final Set<RunningActor> running = new LinkedHashSet<>();
  private final Set<String> unansweredKeys = new TreeSet<>();
  private @Nullable RunningActor server;
  private boolean serves;
  private boolean checks;
  private long unfinished;
  private boolean hasPassedCheck;
  private @Nullable Finding failedCheck;

  /** The intended time is that of its first call, or the least long if it is not measured. */
  record Action(
      String operation,
      int user,
      long intended,
      Consumer<Actor<Object>> code,
      Consumer<Throwable> onThrown) {}

  Actors(Application<Object> application, Load load, Caller caller, Environment env) {
    this.application = application;
    this.load = load;
    this.caller = caller;
    this.env = env;
  }

  /** The actions that have not ended. */
  int open() {
    return waiting.size() + running.size();
  }

  void prepare(int user) {
    add(
        new Action(
            "prepare",
            user,
            Long.MIN_VALUE,
            application::prepare,
            thrown -> fail("prepare", user, thrown)));
  }

  void act(String operation, int user, long intended) {
    add(
        new Action(
            operation, user, intended, application::act, thrown -> fail(operation, user, thrown)));
  }

  void serve(int user) {
    if (!serves) {
      serves = true;
      startServer(user);
    }
  }

  void check() {
    checks = true;
    add(
        new Action(
            "check",
            0,
            Long.MIN_VALUE,
            this::checkUntilSettled,
            thrown -> failedCheck = finding("check", 0, thrown)));
  }

  /** Whether a try of the check has come to an end, either way. */
  boolean hasChecked() {
    return hasPassedCheck || failedCheck != null;
  }

  boolean hasBegunCheck() {
    return checks;
  }

  boolean hasPassedCheck() {
    return hasPassedCheck;
  }

  @Nullable Finding failedCheck() {
    return failedCheck;
  }

  void onCutOff(RunningActor actor) {
    if (actor.lastKey != null) {
      unansweredKeys.add(actor.lastKey);
    }
  }

  /** Those at which an action was cut off, and the one that the server waits for. */
  Stream<String> awaitedKeys() {
    return Stream.concat(
        unansweredKeys.stream(), Stream.ofNullable(server == null ? null : server.lastKey));
  }

  void excuseFailedCheck() {
    failedCheck = null;
  }

  Stream<Finding> findings() {
    return Stream.concat(findings.stream(), Stream.ofNullable(failedCheck));
  }

  /** As when their process dies. What had not begun is the users' to do, and so stays. */
  void kill() {
    List.copyOf(running).forEach(RunningActor::kill);
    if (server != null) {
      server.kill();
    }
  }

  /** How many were given up although they had had all the time that a phase waits for. */
  long unfinished() {
    return unfinished;
  }

  void excuseUnfinished() {
    unfinished = 0;
  }

  /** Ends the actions of a phase. A check that does not end counts as an unread key. */
  void giveUp(long now) {
    waiting.forEach(action -> caller.skip(action.operation, action.user, action.intended, now));
    if (!checks) {
      unfinished +=
          running.stream()
              .filter(actor -> now - actor.startNanos >= LoadDriver.PATIENCE_NANOS)
              .count();
    }
    running.forEach(this::onCutOff);
    endAll();
  }

  private void endAll() {
    waiting.clear();
    List<RunningActor> left = List.copyOf(running);
    running.clear();
    left.forEach(RunningActor::kill);
  }

  /** Frees every thread. The loop must have stopped. */
  void close() {
    endAll();
    RunningActor last = server;
    server = null;
    if (last != null) {
      last.kill();
    }
  }

  void onEnded(RunningActor actor, boolean wasKilled, @Nullable Throwable thrown) {
    if (thrown != null) {
      actor.action.onThrown().accept(thrown);
    }
    if (running.remove(actor)) {
      env.schedule(0, this::afterAction);
    } else if (actor == server && wasKilled) {
      env.schedule(0, () -> startServer(actor.action.user()));
    }
  }

  private void checkUntilSettled(Actor<Object> actor) {
    long deadline = caller.now() + LoadDriver.PATIENCE_NANOS;
    while (!hasPassedCheck) {
      boolean isLast = caller.now() >= deadline;
      try {
        application.check(actor);
        hasPassedCheck = true;
        failedCheck = null;
      } catch (AssertionError | RuntimeException unsettled) {
        // It is noted at once, since the phase may end before the last try.
        failedCheck = finding("check", 0, unsettled);
        if (isLast) {
          return;
        }
        actor.sleep(RETRY);
      }
    }
  }

  private void startServer(int user) {
    Action action =
        new Action(
            "serve",
            user,
            Long.MIN_VALUE,
            application::serve,
            thrown -> fail("serve", user, thrown));
    server = new RunningActor(action, true, this, load, caller, env);
  }

  private void add(Action action) {
    waiting.add(action);
    startWaiting();
  }

  private void afterAction() {
    startWaiting();
    caller.onActionEnded();
  }

  private void startWaiting() {
    int most = Math.max(USUAL_AT_ONCE, load.lastRound.inFlight());
    while (!waiting.isEmpty() && running.size() < most) {
      running.add(new RunningActor(waiting.remove(), false, this, load, caller, env));
    }
  }

  private void fail(String operation, int user, Throwable thrown) {
    findings.add(finding(operation, user, thrown));
  }

  private Finding finding(String operation, int user, Throwable thrown) {
    String what = thrown instanceof AssertionError ? thrown.getMessage() : thrown.toString();
    return new Finding(
        caller.draw.of(user).key(),
        true,
        "application: " + operation + " failed: " + what,
        List.of());
  }
}
