package dev.understudy.simulation.check;

import dev.understudy.protocol.Config;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The newest configuration of each partition. No version may stand for two different ones. */
public final class Configurations {
  final Streams streams;

  /** By slot, and with that number. */
  private final @Nullable Config[] newest;

  /** The slots whose partitions have passed to others. */
  private final BitSet ended = new BitSet();

  private final int partitions;

  private final int replicas;
  private final LongSupplier clock;
  private final Verdicts verdicts;
  private final BitSet changed = new BitSet();

  private long changes;
  private int underReplicated;
  private long wholeSince;

  Configurations(int partitions, int replicas, LongSupplier clock, Verdicts verdicts) {
    this.partitions = partitions;
    streams = new Streams(partitions);
    newest = new Config[streams.slots()];

    this.replicas = replicas;
    this.clock = clock;
    this.verdicts = verdicts;
  }

  /** Says whether the configuration is news. */
  boolean onConfigured(Config config) {
    Config known = newest[config.partition()];
    if (known != null && config.version() <= known.version()) {
      if (config.version() == known.version() && !config.equals(known)) {
        verdicts.broken(
            "version",
            config.partition(),
            "one version was issued as " + known + " and as " + config);
      }
      return false;
    }
    newest[config.partition()] = config;

    changes += known == null ? 0 : 1;
    if (known != null || config.origin() != null) {
      changed.set(config.partition());
    }
    int before = underReplicated;
    underReplicated += lacking(config) - (ended.get(config.partition()) ? 0 : lacking(known));
    ended.clear(config.partition());
    if (before > 0 && underReplicated == 0) {
      wholeSince = clock.getAsLong();
    }
    return true;
  }

  /** Gives it those of its partitions that had older owners, and returns these. */
  List<Config> takePartitions(Config config) {
    Map<Integer, Config> others = new TreeMap<>();
    for (int partition : config.partitions().stream().toArray()) {
      Config owner = of(partition);
      if (owner == null
          || (owner.partition() == config.partition()
              && !Streams.isLone(config)
              && !streams.isInOne(partition))) {
        streams.give(partition, config);
      } else if (owner.partition() != config.partition() && owner.version() <= config.version()) {
        streams.give(partition, config);
        others.put(owner.partition(), owner);
      }
    }
    for (Config other : others.values()) {
      underReplicated -= ended.get(other.partition()) ? 0 : lacking(other);
      ended.set(other.partition());
    }
    return List.copyOf(others.values());
  }

  boolean hasEnded(int slot) {
    return ended.get(slot);
  }

  @Nullable Config inSlot(int slot) {
    return newest[slot];
  }

  private int lacking(@Nullable Config config) {
    if (config == null) {
      return 0;
    }
    return config.completeMembers() < replicas ? 1 : 0;
  }

  public @Nullable Config of(int partition) {
    return newest[streams.ownerOf(partition)];
  }

  public boolean hasChanged(int partition) {
    return changed.get(streams.ownerOf(partition));
  }

  public int partitions() {
    return partitions;
  }

  int slots() {
    return newest.length;
  }

  /** Changes to partitions since they were laid out. A regrouping changes no role, and is none. */
  public long changes() {
    return changes;
  }

  /** Since when every partition has had all its members, or null if one lacks some now. */
  public @Nullable Long wholeSince() {
    return underReplicated > 0 ? null : wholeSince;
  }
}
