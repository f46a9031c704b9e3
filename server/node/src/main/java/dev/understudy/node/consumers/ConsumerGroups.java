package dev.understudy.node.consumers;

import dev.understudy.env.Environment;
import dev.understudy.env.Throttle;
import dev.understudy.node.link.NodeParts;
import dev.understudy.node.replica.Replicas;
import dev.understudy.node.replica.due.PrimaryTerm;
import dev.understudy.protocol.GroupLag;
import dev.understudy.protocol.wire.Family;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.service.consumers.ConsumerMessage;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The consumer groups of one loop, and the clients that read them. */
public final class ConsumerGroups {
  /** Begins the alarms about a group. */
  public static final String ALARM = "the consumer group ";

  /** Acknowledgements gather for so long, and a failover repeats their events. */
  private static final long SAVE_DELAY_NANOS = 200_000_000;

  /** With many busy partitions they gather for longer, so that few writes are positions. */
  private static final long SAVE_GAP_NANOS = 1_000_000;

  private static final int MOST_LACKING = 256;

  final NodeParts parts;
  final Map<String, GroupQueue> queues = new LinkedHashMap<>();
  final Set<ConsumerConnection> connections = new LinkedHashSet<>();

  private final Replicas replicas;
  private final Set<PartitionGroups> partitions = new LinkedHashSet<>();
  private final Set<PartitionGroups> unlisted = new LinkedHashSet<>();

  /** With the time of the first change, oldest first. */
  private final Map<GroupProgress, Long> unsaved = new LinkedHashMap<>();

  private final Map<String, Throttle> alarms = new LinkedHashMap<>(0);
  private long pulsedNanos;

  public ConsumerGroups(NodeParts parts, Replicas replicas) {
    this.parts = parts;
    this.replicas = replicas;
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
    return GroupLag.merge(queues.values().stream().flatMap(queue -> lagsOf(queue, nowMillis)));
  }

  private static Stream<GroupLag> lagsOf(GroupQueue queue, long nowMillis) {
    return Stream.concat(
        queue.partitions.values().stream().map(progress -> progress.lag(nowMillis)),
        Stream.ofNullable(queue.restsIn.isEmpty() ? null : new GroupLag(queue.name, 0, 0, 0, 0)));
  }

  boolean hasGroupsAtRestIn(int partition) {
    return queues.values().stream().anyMatch(queue -> queue.restsIn.get(partition));
  }

  long cluster() {
    return parts.switchboard().cluster();
  }

  boolean mayHaveGroups() {
    return parts.switchboard().level() >= Levels.THIRD;
  }

  GroupQueue queueOf(String name) {
    return queues.computeIfAbsent(name, absent -> new GroupQueue(this, name));
  }

  private PartitionGroups onTermBegun(PrimaryTerm term) {
    PartitionGroups partition = new PartitionGroups(this, term);
    partitions.add(partition);
    if (!partition.isCurrent()) {
      unlisted.add(partition);
    }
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

  boolean isUnsaved(GroupProgress progress) {
    return unsaved.containsKey(progress);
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
    queues
        .values()
        .removeIf(
            queue ->
                queue.partitions.isEmpty() && queue.restsIn.isEmpty() && queue.members.isEmpty());
    queues.values().forEach(GroupQueue::onTick);
    List<GroupProgress> due =
        unsaved.entrySet().stream()
            .takeWhile(first -> now - first.getValue() >= SAVE_DELAY_NANOS)
            .limit(1 + parts.timing().tickNanos() / SAVE_GAP_NANOS)
            .map(Map.Entry::getKey)
            .toList();
    due.forEach(unsaved::remove);
    due.forEach(GroupProgress::save);
    if (now - pulsedNanos >= ConsumerMessage.PULSE_NANOS) {
      pulsedNanos = now;
      queues.values().forEach(this::forgetPartitionsLedElsewhere);
      if (!connections.isEmpty()) {
        BitSet resting = restingPartitions();
        BitSet served = servedBeside(resting);
        List.copyOf(connections).forEach(connection -> connection.pulse(served));
        queues.values().forEach(queue -> tellOfLacking(queue, resting));
      }
    }
  }

  private void forgetPartitionsLedElsewhere(GroupQueue queue) {
    if (!queue.restsIn.isEmpty()) {
      BitSet led = new BitSet();
      replicas.forEachLed((primary, ofPrimary) -> ofPrimary.addResting(led));
      partitions.forEach(each -> led.set(each.term.partition()));
      queue.restsIn.and(led);
    }
  }

  BitSet servedPartitions() {
    return servedBeside(restingPartitions());
  }

  private BitSet restingPartitions() {
    long now = parts.clock().turnNanos();
    BitSet resting = new BitSet();
    replicas.forEachLed(
        (primary, ofPrimary) -> {
          if (PrimaryTerm.wasSoleAt(primary, now - ConsumerMessage.PULSE_NANOS, now)) {
            ofPrimary.addResting(resting);
          }
        });
    return resting;
  }

  private BitSet servedBeside(BitSet resting) {
    long now = parts.clock().turnNanos();
    BitSet served = (BitSet) resting.clone();
    for (PartitionGroups each : partitions) {
      // A primary that is cut off from its peers must not keep consumers from looking for the next.
      if (each.isServed() && each.term.wasSolePrimaryAt(now - ConsumerMessage.PULSE_NANOS, now)) {
        served.set(each.term.partition());
      }
    }
    return served;
  }

  /** The group has been destroyed, or a recovery has taken its creation back. */
  private void tellOfLacking(GroupQueue queue, BitSet resting) {
    if (!queue.members.isEmpty()) {
      IntStream inUse =
          partitions.stream()
              .filter(PartitionGroups::isCurrent)
              .mapToInt(each -> each.term.partition())
              .filter(partition -> !queue.partitions.containsKey(partition));
      List<Integer> lacking =
          IntStream.concat(inUse, resting.stream().filter(each -> !queue.restsIn.get(each)))
              .limit(MOST_LACKING)
              .boxed()
              .toList();
      for (Member member : lacking.isEmpty() ? Set.<Member>of() : queue.members) {
        member.connection.send(new ConsumerMessage.Lacking(member.number, lacking));
      }
    }
  }

  void alarm(String text) {
    long now = parts.clock().turnNanos();
    alarms.values().removeIf(each -> !each.isQuiet(now));
    if (alarms.computeIfAbsent(text, unused -> Throttle.ofAlarms()).lets(now)) {
      parts.env().log(Environment.Level.ALARM, text);
    }
  }
}
