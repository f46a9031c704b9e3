package dev.understudy.node.consumers;

import dev.understudy.env.Environment;
import dev.understudy.node.link.NodeParts;
import dev.understudy.node.replica.Replicas;
import dev.understudy.node.replica.due.PrimaryTerm;
import dev.understudy.protocol.GroupLag;
import dev.understudy.protocol.wire.Family;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.service.consumers.ConsumerMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The consumer groups of one loop, and the clients that read them. */
public final class ConsumerGroups {
  /** Begins the alarms about a group. */
  public static final String ALARM = "the consumer group ";

  /** Acknowledgements gather for so long, and a failover repeats their events. */
  private static final long SAVE_DELAY_NANOS = 200_000_000;

  /** With many busy partitions they gather for longer, so that few writes are positions. */
  private static final long SAVE_GAP_NANOS = 1_000_000;

  private static final int MOST_LACKING = 256;
  private static final long ALARM_GAP_NANOS = 60_000_000_000L;

  final NodeParts parts;
  final Map<String, GroupQueue> queues = new LinkedHashMap<>();
  final Set<ConsumerConnection> connections = new LinkedHashSet<>();

  private final Set<PartitionGroups> partitions = new LinkedHashSet<>();
  private final Set<PartitionGroups> unlisted = new LinkedHashSet<>();

  /** With the time of the first change, oldest first. */
  private final Map<GroupProgress, Long> unsaved = new LinkedHashMap<>();

  private final Map<String, Long> alarmedNanos = new LinkedHashMap<>(0);
  private long pulsedNanos;

  public ConsumerGroups(NodeParts parts, Replicas replicas) {
    this.parts = parts;
    pulsedNanos = parts.env().nanos();
    replicas.addWork(this::onTermBegun);
    parts
        .switchboard()
        .accept(
            Hello.Purpose.CONSUMERS,
            Family.serving(
                ConsumerMessage.CODEC,
                ConsumerMessage.Join.class,
                ConsumerMessage.Leave.class,
                ConsumerMessage.Take.class,
                ConsumerMessage.Ack.class,
                ConsumerMessage.Reject.class,
                ConsumerMessage.Heard.class,
                ConsumerMessage.Ping.class),
            () -> new ConsumerConnection(this));
  }

  /** Of the partitions that it leads, by name. */
  public List<GroupLag> lags() {
    long nowMillis = parts.clock().wallMillis();
    return GroupLag.merge(
        queues.values().stream()
            .flatMap(queue -> queue.partitions.values().stream())
            .map(progress -> progress.lag(nowMillis)));
  }

  long cluster() {
    return parts.switchboard().cluster();
  }

  GroupQueue queueOf(String name) {
    return queues.computeIfAbsent(name, absent -> new GroupQueue(this, name));
  }

  private PartitionGroups onTermBegun(PrimaryTerm term) {
    PartitionGroups partition = new PartitionGroups(this, term);
    partitions.add(partition);
    unlisted.add(partition);
    return partition;
  }

  void onTermEnded(PartitionGroups partition) {
    partitions.remove(partition);
    unlisted.remove(partition);
  }

  void listSoon(PartitionGroups partition) {
    if (partitions.contains(partition)) {
      unlisted.add(partition);
    }
  }

  void saveSoon(GroupProgress progress) {
    unsaved.putIfAbsent(progress, parts.clock().turnNanos());
  }

  void cancelSave(GroupProgress progress) {
    unsaved.remove(progress);
  }

  public void onTick() {
    long now = parts.clock().turnNanos();
    List.copyOf(unlisted)
        .forEach(
            partition -> {
              unlisted.remove(partition);
              if (!partition.tryList()) {
                unlisted.add(partition);
              }
            });
    queues.values().removeIf(queue -> queue.partitions.isEmpty() && queue.members.isEmpty());
    queues.values().forEach(GroupQueue::onTick);
    List<GroupProgress> due =
        unsaved.entrySet().stream()
            .takeWhile(first -> now - first.getValue() >= SAVE_DELAY_NANOS)
            .limit(1 + parts.timing().tickNanos() / SAVE_GAP_NANOS)
            .map(Map.Entry::getKey)
            .toList();
    due.forEach(unsaved::remove);
    due.forEach(GroupProgress::save);
    if (now - pulsedNanos >= ConsumerMessage.PULSE_NANOS && !connections.isEmpty()) {
      pulsedNanos = now;
      List<Integer> served = servedPartitions();
      List.copyOf(connections).forEach(connection -> connection.pulse(served));
      queues.values().forEach(this::tellOfLacking);
    }
  }

  /** A primary that is cut off from its peers must not keep consumers from looking for the next. */
  List<Integer> servedPartitions() {
    long now = parts.clock().turnNanos();
    List<Integer> served = new ArrayList<>();
    for (PartitionGroups each : partitions) {
      if (each.isListed() && each.term.wasSolePrimaryAt(now - ConsumerMessage.PULSE_NANOS, now)) {
        served.add(each.term.partition());
      }
    }
    return served;
  }

  /** The group has been destroyed, or a recovery has taken its creation back. */
  private void tellOfLacking(GroupQueue queue) {
    if (!queue.members.isEmpty() && queue.partitions.size() < partitions.size()) {
      List<Integer> lacking =
          partitions.stream()
              .filter(PartitionGroups::isCurrent)
              .map(each -> each.term.partition())
              .filter(partition -> !queue.partitions.containsKey(partition))
              .limit(MOST_LACKING)
              .toList();
      for (Member member : lacking.isEmpty() ? Set.<Member>of() : queue.members) {
        member.connection.send(new ConsumerMessage.Lacking(member.number, lacking));
      }
    }
  }

  void alarm(String text) {
    long now = parts.clock().turnNanos();
    alarmedNanos.values().removeIf(nanos -> now - nanos >= ALARM_GAP_NANOS);
    if (alarmedNanos.putIfAbsent(text, now) == null) {
      parts.env().log(Environment.Level.ALARM, text);
    }
  }
}
