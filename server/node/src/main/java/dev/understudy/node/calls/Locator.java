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

  /** By the number of the replica, which a stream's partitions share. */
  private final Map<Integer, Waiting> byNumber = new LinkedHashMap<>();

  private int questions;

  private record Waiting(long sinceNanos, Config known, List<Client> clients) {}

  private record Client(int partition, Consumer<CallMessage> reply) {}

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
      byNumber
          .computeIfAbsent(
              config.partition(),
              unused -> new Waiting(clock.turnNanos(), config, new ArrayList<>()))
          .clients()
          .add(new Client(question.partition(), client));
    }
  }

  Located located(int partition) {
    return replicas.located(partition);
  }

  void onRouteChanged(int partition) {
    Waiting waiting = byNumber.remove(partition);
    if (waiting != null) {
      questions -= waiting.clients().size();
      Located answer = newsSince(waiting.known());
      for (Client client : waiting.clients()) {
        client.reply().accept(new Located(client.partition(), answer.route(), answer.addresses()));
      }
    }
  }

  /** A failure has thousands of answers for each client, and addresses would be most of each. */
  private Located newsSince(Config known) {
    Config config = replicas.configOf(known.partition());
    if (config == null
        || config.term() == known.term()
        || !known.members().containsAll(config.members())) {
      return located(known.partition());
    }
    List<Integer> needed = List.of(config.primary().node());
    return new Located(known.partition(), config.route(), replicas.addressesOf(needed));
  }

  void onTick() {
    while (!byNumber.isEmpty()) {
      Map.Entry<Integer, Waiting> oldest = byNumber.entrySet().iterator().next();
      if (clock.turnNanos() - oldest.getValue().sinceNanos() < PATIENCE_NANOS) {
        return;
      }
      onRouteChanged(oldest.getKey());
    }
  }
}
