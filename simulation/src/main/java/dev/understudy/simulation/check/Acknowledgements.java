package dev.understudy.simulation.check;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which members acknowledged each committed entry above the floor. */
public final class Acknowledgements {
  private final Configurations configurations;
  private final Disks disks;

  /** The latest of each partition's spans. */
  private final @Nullable Span[] latest;

  private final long[] floorIndex;

  /** Entries that the same lives acknowledged. */
  private static final class Span {
    final long firstIndex;
    @Nullable Span earlier;
    long version;
    long lastIndex;
    List<Member> lives;

    Span(@Nullable Span earlier, long firstIndex, List<Member> lives) {
      this.earlier = earlier;
      this.firstIndex = firstIndex;
      this.lives = lives;
    }

    void add(List<Member> others) {
      if (!lives.containsAll(others)) {
        lives = Stream.concat(lives.stream(), others.stream()).distinct().toList();
      }
    }
  }

  Acknowledgements(Configurations configurations, Disks disks) {
    this.configurations = configurations;
    this.disks = disks;
    latest = new Span[configurations.partitions()];
    floorIndex = new long[latest.length];
  }

  void onCommitted(Config used, long index) {
    int partition = used.partition();
    Span span = latest[partition];
    long before = Math.max(floorIndex[partition], span == null ? 0 : span.lastIndex);
    if (index <= before) {
      return;
    }
    if (span == null || span.version != used.version()) {
      span = new Span(span, before + 1, used.members());
      span.version = used.version();
      Config newest = Objects.requireNonNullElse(configurations.of(partition), used);
      span.add(newest.members());
      latest[partition] = span;
    }
    span.lastIndex = index;
  }

  /** A new member has acknowledged all that was committed since it was proposed. */
  void onConfigured(@Nullable Config before, Config config) {
    int partition = config.partition();
    floorIndex[partition] = config.evidence().floor().index();
    boolean recovered = before != null && before.forcedAt() != config.forcedAt();
    latest[partition] = recovered ? null : aboveFloor(latest[partition], partition);
    for (Span span = latest[partition]; span != null; span = span.earlier) {
      span.add(config.members());
      span.earlier = aboveFloor(span.earlier, partition);
    }
  }

  /**
   * The first entry from which on every one is above the floor, and was acknowledged only by disks
   * that have since been harmed or written off. The end of time if the last one is not.
   */
  long firstForsaken(int partition) {
    long first = Long.MAX_VALUE;
    for (Span span = latest[partition];
        span != null && span.lives.stream().noneMatch(disks::isIntact);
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
    for (int partition = 0; partition < latest.length; partition++) {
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

  private boolean isKeptWithout(Config config, IntPredicate hit) {
    Predicate<Member> isSpared = life -> !hit.test(life.node()) && disks.isIntact(life);
    for (Span span = latest[config.partition()]; span != null; span = span.earlier) {
      if (span.lives.stream().noneMatch(isSpared)) {
        return false;
      }
    }
    return Prospects.voters(config).stream()
        .anyMatch(life -> isSpared.test(life) && !config.filling().contains(life.node()));
  }

  private @Nullable Span aboveFloor(@Nullable Span span, int partition) {
    return span != null && span.lastIndex > floorIndex[partition] ? span : null;
  }
}
