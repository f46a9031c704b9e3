package dev.understudy.node.replica.membership;

import dev.understudy.log.NodeLog;
import dev.understudy.log.PartitionLog;
import dev.understudy.node.replica.protocol.ReplicaHost;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.PartitionOwners;
import dev.understudy.protocol.Regrouping;
import dev.understudy.protocol.StoredConfig;
import dev.understudy.state.Regrouper;
import dev.understudy.state.machine.Position;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Knows under which number each partition is replicated, and carries out the regroupings that
 * change it. All that one of them does to the log goes into one batch. See journal/regrouping.md.
 */
public final class Ownership {
  private final ReplicaHost node;
  private final NodeLog logs;
  private final Regrouper states;
  private final IntConsumer onRouteChanged;
  private final PartitionOwners owners = new PartitionOwners();

  /** The last word on each stream that some partition goes by, though the stream may have ended. */
  private final Map<Integer, Config> streams = new TreeMap<>();

  /** Those of them that have all their partitions. */
  private final Set<Integer> whole = new HashSet<>();

  private final Set<Integer> refused = new HashSet<>();

  public Ownership(ReplicaHost node, IntConsumer onRouteChanged) {
    this.node = node;
    this.onRouteChanged = onRouteChanged;
    logs = node.parts.log();
    states = node.parts.state().regrouper();
    logs.partitions().stream()
        .map(number -> logs.partition(number).note())
        .filter(note -> StoredConfig.isOfStream(note) && !StoredConfig.hasEnded(note))
        .map(note -> StoredConfig.fromBytes(note).config())
        .sorted(Comparator.comparingLong(Config::version))
        .forEach(
            stored -> {
              owners.give(stored.partitions(), stored.partition());
              streams.put(stored.partition(), stored);
            });
  }

  /** That of the partition's stream, or else its own. */
  public int numberOf(int partition) {
    return owners.numberOf(partition);
  }

  /** For a stream of which no replica has been told yet, or that has just ended. */
  public @Nullable Config lastWordOn(int stream) {
    return streams.get(stream);
  }

  /** Those streams. */
  public Collection<Integer> streams() {
    return streams.keySet();
  }

  private boolean isOwner(Config config) {
    int number = config.partition();
    return config.stream() == null ? owners.numberOf(number) == number : whole.contains(number);
  }

  /**
   * A version is refused if a later one was heard of for any of its partitions. A fence for each
   * stream would go with the parent's log, and a deposed primary could then revive the parent.
   */
  boolean admits(Config config) {
    if (config.stream() != null && hasAnotherOfItsNumber(config)) {
      return false;
    }
    return isOwner(config)
        || Arrays.stream(owners.numbersOf(config.partitions()))
            .allMatch(other -> other == config.partition() || versionOf(other) < config.version());
  }

  /** Managers that were rebuilt without this node may have given its stream's number out again. */
  private boolean hasAnotherOfItsNumber(Config config) {
    int number = config.partition();
    Config known = streams.containsKey(number) ? streams.get(number) : stored(number);
    boolean isAnother = known != null && !known.partitions().equals(config.partitions());
    if (isAnother && refused.add(number)) {
      node.alarm(
          number,
          "is the number of a forgotten stream here, whose copy is kept; this node cannot hold the new one");
    }
    return isAnother;
  }

  private long versionOf(int number) {
    Config known = node.configOf(number);
    Config last = known == null ? stored(number) : known;
    return last == null ? 0 : last.version();
  }

  private @Nullable Config stored(int number) {
    return logs.holds(number) ? StoredConfig.in(logs.partition(number).note()) : null;
  }

  /** Comes before anything else is done with a configuration that it {@link #admits}. */
  void learn(Config config) {
    if (isOwner(config)) {
      streams.computeIfPresent(
          config.partition(),
          (unused, known) -> config.version() < known.version() ? known : config);
      return;
    }
    List<Config> begun = new ArrayList<>(siblingsOf(config));
    begun.add(config);
    Set<Integer> ending = new TreeSet<>();
    for (Config each : begun) {
      Arrays.stream(owners.numbersOf(each.partitions()))
          .filter(other -> other != each.partition() && isKnown(other))
          .forEach(ending::add);
    }
    // The callers that a parent's primary sends away are told of the children.
    begun.forEach(this::own);
    ending.forEach(parent -> end(parent, config.origin()));
    begun.forEach(this::begin);
    ending.forEach(onRouteChanged::accept);
    ending.forEach(this::forgetIfUnused);
  }

  private boolean isKnown(int number) {
    return node.configOf(number) != null || logs.holds(number);
  }

  /** A node that holds all parents stores all children, or a rebuild could find only some. */
  private List<Config> siblingsOf(Config config) {
    Regrouping origin = config.origin();
    if (origin == null
        || !origin.parents().stream().allMatch(parent -> claims(parent.number()))
        || Member.on(node.self.node(), origin.members()) == null) {
      return List.of();
    }
    return origin.firstConfigs(Objects.requireNonNull(config.stream()).born()).stream()
        .filter(each -> each.partition() != config.partition() && !isOwner(each) && admits(each))
        .toList();
  }

  private boolean claims(int number) {
    return logs.holds(number) && !StoredConfig.hasEnded(logs.partition(number).note());
  }

  private void own(Config config) {
    owners.give(config.partitions(), config.partition());
    if (config.stream() != null) {
      streams.put(config.partition(), config);
      whole.add(config.partition());
    }
  }

  /** A write beyond the end was applied nowhere, and its caller sends it again. */
  private void end(int number, @Nullable Regrouping cause) {
    whole.remove(number);
    node.assignments.end(number);
    states.end(number);
    if (!logs.holds(number)) {
      return;
    }
    PartitionLog log = logs.partition(number);
    EntryId end = cause == null ? null : cause.endOf(number);
    if (end != null && log.committedIndex() > end.index()) {
      // What a recovery has given up is set aside without an alarm.
      node.divergences.onDiverged(
          number, log.summary().lastTerm() >= Objects.requireNonNull(cause).forcedAt());
    } else if (end != null && new Position(end.index(), end.term()).isIn(log)) {
      log.truncateAfter(end.index());
      log.committed(end.index());
    }
    node.endedLogs.add(number);
  }

  private void begin(Config config) {
    int number = config.partition();
    node.endedLogs.remove(number);
    node.parts.state().onStream(number, config.partitions());
    // A state whose log was lost has no note that could have told of it.
    states.remnantsOf(number).stream()
        .filter(other -> other != number && claims(other))
        .forEach(other -> end(other, null));
    if (config.origin() != null && config.names(node.self.node())) {
      if (!logs.holds(number) || logs.partition(number).note().length == 0) {
        logs.partition(number).setNote(new StoredConfig(config).toBytes());
      }
      states.inherit(config);
    }
  }

  private void forgetIfUnused(int ended) {
    Config last = streams.get(ended);
    if (last != null && last.partitions().stream().noneMatch(each -> numberOf(each) == ended)) {
      streams.remove(ended);
    }
  }
}
