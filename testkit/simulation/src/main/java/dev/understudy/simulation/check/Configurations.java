package dev.understudy.simulation.check;

import dev.understudy.protocol.Config;
import java.util.BitSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The newest configuration of each partition. No version may stand for two different ones. */
public final class Configurations {
  final Streams streams;

  /** A stream's is kept under its head, and has that number. */
  private final @Nullable Config[] newest;

  private final int replicas;
  private final LongSupplier clock;
  private final Verdicts verdicts;
  private final BitSet changed = new BitSet();

  private long changes;
  private int underReplicated;
  private long wholeSince;

  Configurations(int partitions, int replicas, LongSupplier clock, Verdicts verdicts) {
    newest = new Config[partitions];
    streams = new Streams(partitions);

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

    if (known != null) {
      changes++;
      changed.set(config.partition());
    }
    int before = underReplicated;
    underReplicated += lacking(config) - lacking(known);
    if (before > 0 && underReplicated == 0) {
      wholeSince = clock.getAsLong();
    }
    return true;
  }

  private int lacking(@Nullable Config config) {
    if (config == null) {
      return 0;
    }
    return config.completeMembers() < replicas ? 1 : 0;
  }

  public @Nullable Config of(int partition) {
    return newest[streams.headOf(partition)];
  }

  public boolean hasChanged(int partition) {
    return changed.get(streams.headOf(partition));
  }

  public int partitions() {
    return newest.length;
  }

  /** Changes to partitions since they were laid out. */
  public long changes() {
    return changes;
  }

  /** Since when every partition has had all its members, or null if one lacks some now. */
  public @Nullable Long wholeSince() {
    return underReplicated > 0 ? null : wholeSince;
  }
}
