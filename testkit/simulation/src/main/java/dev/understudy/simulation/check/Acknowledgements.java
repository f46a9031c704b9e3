package dev.understudy.simulation.check;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which members acknowledged each committed entry above the floor. */
public final class Acknowledgements {
  private final Configurations configurations;
  private final Copies copies;
  private final Disks disks;

  /** The latest of each partition's spans. */
  private final @Nullable Span[] latest;

  private final long[] floorIndex;

  /**
   * A member's word for some entries.
   *
   * @param harms how often its disk had been harmed when it synced them
   */
  private record Ack(Member life, int harms) {}

  /** Entries with the same acks. */
  private static final class Span {
    final long firstIndex;
    final Set<Ack> acks;
    final Set<Ack> struckOff = new HashSet<>();
    @Nullable Span earlier;
    long lastIndex;

    /** The version and the number of all harms for which the acks need no new look. */
    long version;

    int allHarms = -1;

    Span(@Nullable Span earlier, long firstIndex, Set<Ack> acks) {
      this.earlier = earlier;
      this.firstIndex = firstIndex;
      this.acks = acks;
    }
  }

  Acknowledgements(Configurations configurations, Copies copies, Disks disks) {
    this.configurations = configurations;
    this.copies = copies;
    this.disks = disks;
    latest = new Span[configurations.slots()];
    floorIndex = new long[latest.length];
  }

  void onCommitted(Config used, long index, long term) {
    int partition = used.partition();
    Span span = latest[partition];
    long before = Math.max(floorIndex[partition], span == null ? 0 : span.lastIndex);
    if (index <= before) {
      return;
    }
    if (span == null || span.version != used.version() || span.allHarms != disks.allHarms()) {
      Set<Ack> acks = new HashSet<>();
      for (Config config :
          List.of(used, Objects.requireNonNullElse(configurations.inSlot(partition), used))) {
        config
            .members()
            .forEach(life -> acks.add(ack(life, copies.of(partition, life.node()), index, term)));
      }
      if (span == null || !span.acks.equals(acks)) {
        span = new Span(span, before + 1, acks);
        latest[partition] = span;
      }
      span.version = used.version();
      span.allHarms = acks.stream().allMatch(this::stands) ? disks.allHarms() : -1;
    }
    span.lastIndex = index;
  }

  /**
   * A member that was harmed after it was named may have synced the entry before that, or after.
   */
  private Ack ack(Member life, Copies.Copy copy, long index, long term) {
    boolean holds = disks.isIntact(life) || copy.holds(index, term, disks.harms(life.node()));
    return new Ack(life, holds ? disks.harms(life.node()) : -1);
  }

  private boolean stands(Ack ack) {
    return ack.harms == disks.harms(ack.life.node());
  }

  /**
   * A new member has acknowledged all that was committed since it was proposed. One whose harm has
   * come to light is struck off, which takes its later acks too.
   */
  void onConfigured(@Nullable Config before, Config config) {
    int partition = config.partition();
    floorIndex[partition] = config.evidence().floor().index();
    boolean recovered = before != null && before.forcedAt() != config.forcedAt();
    latest[partition] = recovered ? null : aboveFloor(latest[partition], partition);
    for (Span span = latest[partition]; span != null; span = span.earlier) {
      span.acks.stream()
          .filter(ack -> !disks.isIntact(ack.life) && config.formers().contains(ack.life.asLost()))
          .forEach(span.struckOff::add);
      span.acks.removeAll(span.struckOff);
      for (Member life : config.members()) {
        if (disks.isIntact(life)) {
          span.acks.add(new Ack(life, disks.harms(life.node())));
        }
      }
      span.earlier = aboveFloor(span.earlier, partition);
    }
  }

  /**
   * The first entry from which on every one is above the floor, and was acknowledged only by disks
   * that have since been restored or damaged. The end of time if the last one is not.
   */
  long firstForsaken(int partition) {
    long first = Long.MAX_VALUE;
    for (Span span = latest[partition];
        span != null
            && Stream.concat(span.acks.stream(), span.struckOff.stream())
                .allMatch(ack -> disks.mayHaveMisledSince(ack.life.node(), ack.harms));
        span = span.earlier) {
      first = Math.max(span.firstIndex, floorIndex[partition] + 1);
    }
    return first;
  }

  /**
   * Whether each write would be left on an intact disk that acknowledged it, if these nodes' disks
   * were harmed.
   *
   * @param orIsMissed whether it is enough that nobody could overlook a loss
   */
  public boolean canSpare(IntPredicate hit, boolean orIsMissed) {
    for (int partition = 0; partition < configurations.partitions(); partition++) {
      Config config = configurations.of(partition);
      if (config != null
          && Arrays.stream(config.nodeIds()).anyMatch(hit)
          && !isKeptWithout(config, hit)
          && (!orIsMissed || Arrays.stream(config.nodeIds()).anyMatch(disks::mayMislead))) {
        return false;
      }
    }
    return true;
  }

  /** Whether some node may hold a copy that passes for the latest, though it is not. */
  public boolean mayMislead() {
    return disks.anyMayMislead()
        || IntStream.range(0, configurations.partitions())
            .mapToObj(configurations::of)
            .anyMatch(config -> config != null && config.forcedAt() != 0);
  }

  /** Whether each write is on an intact disk that acknowledged it. */
  public boolean keepsEveryWrite() {
    return IntStream.range(0, configurations.partitions())
        .mapToObj(configurations::of)
        .allMatch(config -> config == null || isKeptWithout(config, node -> false));
  }

  private boolean isKeptWithout(Config config, IntPredicate hit) {
    Predicate<Member> isSpared =
        life -> !hit.test(life.node()) && disks.isIntact(life) && !disks.isDamaged(life.node());
    for (Span span = latest[config.partition()]; span != null; span = span.earlier) {
      if (span.acks.stream().map(Ack::life).noneMatch(isSpared)) {
        return false;
      }
    }
    return ExpectedAvailability.voters(config).stream()
        .anyMatch(life -> isSpared.test(life) && !config.filling().contains(life.node()));
  }

  private @Nullable Span aboveFloor(@Nullable Span span, int partition) {
    return span != null && span.lastIndex > floorIndex[partition] ? span : null;
  }
}
