package dev.understudy.node.calls;

import dev.understudy.node.link.NodeClock;
import dev.understudy.node.replica.Replicas;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.CallMessage.Located;
import dev.understudy.protocol.Config;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Holds clients' questions about a partition until there is news. They hear of a successor the
 * moment this node does, and a failure sends no herd to the managers.
 */
final class Locator {
  private static final long PATIENCE_NANOS = 1_000_000_000L;
  private static final int MAX_QUESTIONS = 100_000;

  private final NodeClock clock;
  private final Replicas replicas;
  private final Map<Integer, Waiting> byPartition = new LinkedHashMap<>();
  private int questions;

  private record Waiting(long sinceNanos, List<Consumer<CallMessage>> clients) {}

  Locator(NodeClock clock, Replicas replicas) {
    this.clock = clock;
    this.replicas = replicas;
  }

  void locate(CallMessage.Locate question, Consumer<CallMessage> client) {
    Config config = replicas.configOf(question.partition());
    if (config == null
        || config.version() > question.knownVersion()
        || questions >= MAX_QUESTIONS) {
      client.accept(located(question.partition()));
    } else {
      questions++;
      byPartition
          .computeIfAbsent(
              question.partition(), unused -> new Waiting(clock.turnNanos(), new ArrayList<>()))
          .clients()
          .add(client);
    }
  }

  Located located(int partition) {
    return replicas.located(partition);
  }

  void onRouteChanged(int partition) {
    Waiting waiting = byPartition.remove(partition);
    if (waiting != null) {
      questions -= waiting.clients().size();
      Located answer = located(partition);
      waiting.clients().forEach(client -> client.accept(answer));
    }
  }

  void onTick() {
    while (!byPartition.isEmpty()) {
      Map.Entry<Integer, Waiting> oldest = byPartition.entrySet().iterator().next();
      if (clock.turnNanos() - oldest.getValue().sinceNanos() < PATIENCE_NANOS) {
        return;
      }
      onRouteChanged(oldest.getKey());
    }
  }
}
