package dev.understudy.state.archive;

import dev.understudy.env.Environment;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The partitions that a reader follows at one node. One poll asks after all of them. */
final class LogStream {
  /** A poll visits each, so they are rarer where there are thousands. */
  private static final long PAUSE_NANOS_PER_PARTITION = 25_000;

  private final Environment env;
  private final ReaderClock clock;
  private final Consumer<Consumer<LogMessage>> poller;
  private final Map<Long, Held> held = new LinkedHashMap<>();
  private boolean isPolling;
  private long lastClusterMillis;

  /** Hears of one {@link LogMessage.Follow}. */
  interface Follower {
    boolean isWanted();

    /** No write that was acknowledged before that time comes after its position. */
    void onQuiet(PollTime asked);

    /** The node has looked after that time. */
    void onAnswer(LogMessage answer, PollTime asked);
  }

  private static final class Held {
    final long tag;
    final Follower follower;
    PollTime asked;
    boolean isDue;

    Held(long tag, Follower follower, PollTime asked) {
      this.tag = tag;
      this.follower = follower;
      this.asked = asked;
    }
  }

  /** The poller sends a poll, and gives its answer. */
  LogStream(Environment env, ReaderClock clock, Consumer<Consumer<LogMessage>> poller) {
    this.env = env;
    this.clock = clock;
    this.poller = poller;
  }

  /** The question with that tag has just been sent. */
  void add(long tag, Follower follower, long pauseNanos) {
    held.put(tag, new Held(tag, follower, new PollTime(clock.millis(), lastClusterMillis)));
    if (!isPolling) {
      isPolling = true;
      env.atEndOfTurn(() -> poll(pauseNanos));
    }
  }

  private void poll(long pauseNanos) {
    isPolling = !held.isEmpty();
    if (isPolling) {
      long askedMillis = clock.millis();
      long askedNanos = env.nanos();
      poller.accept(
          answer -> {
            if (answer instanceof LogMessage.Polled polled) {
              long movedMillis =
                  polled.isAgreed() ? clock.onAgreedTime(polled.wallMillis(), askedNanos) : 0;
              onPolled(polled, new PollTime(askedMillis + movedMillis, polled.wallMillis()));
            }
            env.schedule(
                Math.max(pauseNanos, PAUSE_NANOS_PER_PARTITION * held.size()),
                () -> poll(pauseNanos));
          });
    }
  }

  private void onPolled(LogMessage.Polled polled, PollTime asked) {
    lastClusterMillis = asked.clusterMillis();
    clock.onPolled(asked);
    for (long tag : polled.due()) {
      Held due = held.get(tag);
      if (due != null && !due.isDue) {
        due.isDue = true;
        due.asked = asked;
      }
    }
    for (Held each : List.copyOf(held.values())) {
      if (!each.follower.isWanted()) {
        held.remove(each.tag);
      } else if (!each.isDue && each.tag < polled.tag()) {
        each.follower.onQuiet(asked);
      }
    }
  }

  void onAnswer(LogMessage answer) {
    Held answered = held.remove(answer.tag());
    if (answered != null && answered.follower.isWanted()) {
      answered.follower.onAnswer(answer, answered.asked);
    }
  }

  void onEnded() {
    List.copyOf(held.keySet()).forEach(tag -> onAnswer(new LogMessage.NotNow(tag)));
  }
}
