package dev.understudy.node.session;

import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.protocol.report.ReportMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Asks the managers whether this node's configurations are current, for reads that have no lease.
 */
final class ConfigConfirmations {
  private static final long PATIENCE_NANOS = 200_000_000L;

  private final Environment env;
  private final ManagerGroup group;
  private final Map<Integer, Runnable> waiting = new LinkedHashMap<>();
  private @Nullable Timer timer;
  private long confirmedNanos;

  ConfigConfirmations(Environment env, ManagerGroup group) {
    this.env = env;
    this.group = group;
  }

  long confirmedNanos() {
    return confirmedNanos;
  }

  void confirm(int partition, Runnable then) {
    waiting.put(partition, then);
    if (timer == null) {
      ReportMessage.Confirm question = new ReportMessage.Confirm(env.nanos());
      group.leaderOrAll().forEach(link -> link.send(question));
      timer = env.schedule(PATIENCE_NANOS, this::wake);
    }
  }

  void onConfirmed(ReportMessage.Confirmed answer, long syncedVersion) {
    if (syncedVersion >= answer.lastChange()) {
      confirmedNanos = Math.max(confirmedNanos, answer.askedNanos());
      wake();
    }
  }

  /** Whoever still needs a confirmation asks again. */
  private void wake() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    List<Runnable> woken = List.copyOf(waiting.values());
    waiting.clear();
    woken.forEach(Runnable::run);
  }
}
