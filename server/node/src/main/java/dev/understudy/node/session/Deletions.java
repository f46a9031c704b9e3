package dev.understudy.node.session;

import dev.understudy.env.Environment;
import dev.understudy.protocol.report.ReportMessage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Gets the managers' leave to delete copies. The news that a partition is whole without this node
 * may have waited for it, while every member died (rule 7).
 */
final class Deletions {
  private static final long GATHER_NANOS = 100_000_000L;
  private static final long REPEAT_NANOS = 1_000_000_000L;

  /** An answer that took longer may itself have waited for a paused node. */
  private static final long LAPSE_NANOS = 3_000_000_000L;

  private static final int MOST_AT_ONCE = 2_000;

  private final Environment env;
  private final ManagerGroup group;
  private final Map<Integer, Wish> waiting = new TreeMap<>();
  private boolean scheduled;

  private record Wish(long sinceNanos, Runnable delete) {}

  Deletions(Environment env, ManagerGroup group) {
    this.env = env;
    this.group = group;
  }

  void add(int partition, Runnable delete) {
    waiting.put(partition, new Wish(env.nanos(), delete));
    askAfter(GATHER_NANOS + group.lullNanos());
  }

  void withdraw(int partition) {
    waiting.remove(partition);
  }

  void onAnswer(ReportMessage.Expendable answer) {
    if (env.nanos() - answer.askedNanos() > LAPSE_NANOS) {
      env.reached("a leave to delete has lapsed");
      return;
    }
    for (int partition : answer.partitions()) {
      Wish wish = waiting.get(partition);
      if (wish != null && wish.sinceNanos <= answer.askedNanos()) {
        waiting.remove(partition);
        wish.delete.run();
      }
    }
  }

  private void askAfter(long delayNanos) {
    if (!scheduled) {
      scheduled = true;
      env.schedule(delayNanos, this::ask);
    }
  }

  private void ask() {
    scheduled = false;
    if (!waiting.isEmpty()) {
      List<Integer> partitions = waiting.keySet().stream().limit(MOST_AT_ONCE).toList();
      ReportMessage question = new ReportMessage.Leftovers(env.nanos(), partitions);
      group.leaderOrAll().forEach(link -> link.send(question));
      askAfter(REPEAT_NANOS + group.spreadNanos());
    }
  }
}
