package dev.understudy.node.consumers;

import dev.understudy.env.Environment;
import dev.understudy.env.Throttle;
import dev.understudy.node.link.NodeParts;
import dev.understudy.node.replica.Replicas;
import dev.understudy.node.replica.due.PrimaryTerm;
import dev.understudy.protocol.GroupLag;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.wire.Family;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.service.consumers.ConsumerMessage;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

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
  private final Map<Integer, PartitionGroups> partitions = new HashMap<>();

  // A pulse would otherwise visit each of those, and a loop may lead 100,000.
  private final BitSet inUse = new BitSet();
  private final BitSet served = new BitSet();
  private final BitSet current = new BitSet();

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
    return GroupLag.merge(queues.values().stream().flatMap(queue -> queue.lags(nowMillis)));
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
    partitions.put(term.partition(), partition);
    inUse.set(term.partition());
    onListingMoved(partition);
    if (!partition.isCurrent()) {
      unlisted.add(partition);
    }
    return partition;
  }

  void onTermEnded(PartitionGroups partition) {
    int number = partition.term.partition();
    if (partitions.remove(number, partition)) {
      inUse.clear(number);
      served.clear(number);
      current.clear(number);
    }
    unlisted.remove(partition);
  }

  /** It must come whenever the partition may have become served or current, or ceased to be. */
  void onListingMoved(PartitionGroups partition) {
    if (isLed(partition)) {
      served.set(partition.term.partition(), partition.isServed());
      current.set(partition.term.partition(), partition.isCurrent());
    }
  }

  boolean isLed(PartitionGroups partition) {
    return partitions.get(partition.term.partition()) == partition;
  }

  void listSoon(PartitionGroups partition) {
    if (isLed(partition)) {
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
        BitSet sole = solePartitions();
        BitSet resting = restingAmong(sole);
        BitSet named = servedAmong(sole, resting);
        List.copyOf(connections).forEach(connection -> connection.pulse(named));
        queues.values().forEach(queue -> tellOfLacking(queue, resting));
      }
    }
  }

  private void forgetPartitionsLedElsewhere(GroupQueue queue) {
    if (!queue.restsIn.isEmpty()) {
      BitSet led = restingPartitions();
      led.or(inUse);
      queue.restsIn.and(led);
    }
  }

  BitSet servedPartitions() {
    BitSet sole = solePartitions();
    return servedAmong(sole, restingAmong(sole));
  }

  /** A primary that is cut off from its peers must not keep consumers from looking for the next. */
  private BitSet solePartitions() {
    long now = parts.clock().turnNanos();
    BitSet sole = new BitSet();
    replicas.forEachLed(
        (primary, ofPrimary) -> {
          if (PrimaryTerm.wasSoleAt(primary, now - ConsumerMessage.PULSE_NANOS, now)) {
            for (PartitionRanges.Run run : primary.replica.config().partitions().runs()) {
              sole.set(run.first(), run.first() + run.count());
            }
          }
        });
    return sole;
  }

  private BitSet restingPartitions() {
    BitSet resting = new BitSet();
    replicas.forEachLed((primary, ofPrimary) -> ofPrimary.addResting(resting));
    return resting;
  }

  private BitSet restingAmong(BitSet sole) {
    BitSet resting = restingPartitions();
    resting.and(sole);
    return resting;
  }

  private BitSet servedAmong(BitSet sole, BitSet resting) {
    BitSet named = (BitSet) served.clone();
    named.and(sole);
    named.or(resting);
    return named;
  }

  /** The group has been destroyed, or a recovery has taken its creation back. */
  private void tellOfLacking(GroupQueue queue, BitSet resting) {
    if (!queue.members.isEmpty()) {
      List<Integer> lacking =
          IntStream.concat(without(current, queue.isIn), without(resting, queue.restsIn))
              .limit(MOST_LACKING)
              .boxed()
              .toList();
      for (Member member : lacking.isEmpty() ? Set.<Member>of() : queue.members) {
        member.connection.send(new ConsumerMessage.Lacking(member.number, lacking));
      }
    }
  }

  private static IntStream without(BitSet all, BitSet left) {
    BitSet rest = (BitSet) all.clone();
    rest.andNot(left);
    return rest.stream();
  }

  void alarm(String text) {
    long now = parts.clock().turnNanos();
    alarms.values().removeIf(each -> !each.isQuiet(now));
    if (alarms.computeIfAbsent(text, unused -> Throttle.ofAlarms()).lets(now)) {
      parts.env().log(Environment.Level.ALARM, text);
    }
  }
}
