package dev.understudy.node.calls;

import dev.understudy.node.link.NodeClock;
import dev.understudy.node.replica.Replicas;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.CallMessage.Located;
import dev.understudy.protocol.Config;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongHashMap;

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

  /** Those that know streams ask once for all partitions of one. */
  private record Waiting(
      long sinceNanos, Config known, List<Question> ofPartitions, Set<Asker> ofStream) {}

  private record Question(int partition, Asker asker) {}

  /** One client, and what it has been told. */
  static final class Asker {
    final Consumer<CallMessage> sender;
    private final Long2LongHashMap toldVersionByStream = new Long2LongHashMap(0);
    private int toldPartition;
    private long toldVersion;
    boolean knowsStreams;

    Asker(Consumer<CallMessage> sender) {
      this.sender = sender;
    }
  }

  Locator(NodeClock clock, Replicas replicas) {
    this.clock = clock;
    this.replicas = replicas;
  }

  void locate(CallMessage.Locate question, Asker asker) {
    int partition = question.partition();
    Config config = replicas.configOf(partition);
    boolean isOfStream = config != null && config.stream() != null && asker.knowsStreams;
    if (config != null
        && config.version() <= question.knownVersion()
        && questions < MAX_QUESTIONS) {
      Waiting waiting =
          byNumber.computeIfAbsent(
              config.partition(),
              unused ->
                  new Waiting(
                      clock.turnNanos(), config, new ArrayList<>(), new LinkedHashSet<>(0)));
      boolean isNew =
          isOfStream
              ? waiting.ofStream.add(asker)
              : waiting.ofPartitions.add(new Question(partition, asker));
      questions += isNew ? 1 : 0;
    } else if (isOfStream) {
      tellIfNew(partition, asker);
    } else {
      asker.sender.accept(replicas.located(partition));
    }
  }

  /** Says where a partition is, unless that has just been said. */
  void tellIfNew(int partition, Asker asker) {
    Config config = replicas.configOf(partition);
    if (config == null) {
      return;
    } else if (config.stream() != null && asker.knowsStreams) {
      if (asker.toldVersionByStream.get(config.partition()) != config.version()) {
        tellOfStream(partition, asker);
      }
    } else if (partition != asker.toldPartition || config.version() != asker.toldVersion) {
      asker.toldPartition = partition;
      asker.toldVersion = config.version();
      asker.sender.accept(replicas.located(partition));
    }
  }

  private void tellOfStream(int partition, Asker asker) {
    Config config = replicas.configOf(partition);
    if (config == null || config.stream() == null) {
      asker.sender.accept(replicas.located(partition));
    } else {
      asker.toldVersionByStream.put(config.partition(), config.version());
      asker.sender.accept(
          new CallMessage.StreamLocated(config, replicas.addressesOf(config.nodes())));
    }
  }

  void onRouteChanged(int number) {
    Waiting waiting = byNumber.remove(number);
    if (waiting != null) {
      questions -= waiting.ofPartitions.size() + waiting.ofStream.size();
      for (Asker asker : waiting.ofStream) {
        tellOfStream(waiting.known.partitions().first(), asker);
      }
      Located answer = newsSince(waiting.known);
      for (Question each : waiting.ofPartitions) {
        each.asker.sender.accept(
            replicas.host.numberOf(each.partition) == number
                ? new Located(each.partition, answer.route(), answer.addresses())
                : replicas.located(each.partition));
      }
    }
  }

  /** A failure has thousands of answers for each client, and addresses would be most of each. */
  private Located newsSince(Config known) {
    Config config = replicas.configOf(known.partition());
    if (config == null
        || config.term() == known.term()
        || !known.members().containsAll(config.members())) {
      return replicas.located(known.partition());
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
