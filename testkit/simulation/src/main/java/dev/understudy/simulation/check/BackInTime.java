package dev.understudy.simulation.check;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.simulation.check.ExpectedAvailability.Prospect;
import dev.understudy.workload.history.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * P4: no partition stands still, and no request waits, through 15 s in which the partition could
 * have served. The time starts again only when one of its own nodes or the leading manager fails.
 */
public final class BackInTime {
  public static final Duration LIMIT = Duration.ofSeconds(15);

  private static final long LIMIT_NANOS = LIMIT.toNanos();
  private static final long NEVER = Long.MAX_VALUE;

  private final Configurations configurations;
  private final OnePrimary primaries;
  private final ExpectedAvailability expectedAvailability;
  private final Disks disks;
  private final Verdicts verdicts;
  private final @Nullable Track[] tracks;
  private long lookedNanos;
  private long hamperedNanos = -1;

  /** A time in which a partition was owed service throughout. */
  private record Spell(long fromNanos, long toNanos) {}

  private static final class Track {
    @Nullable Config seen;
    boolean calm;
    Prospect prospect = Prospect.NONE;
    long prospectSince = NEVER;
    long owedSince = NEVER;
    long stuckSince = NEVER;
    long copyingSince = NEVER;

    /** Since when each voucher, and each member's ended boot, has been kept for no reason. */
    Map<Member, Long> keptSince = Map.of();

    EntryId committed = EntryId.START;
    List<Spell> longSpells = List.of();
  }

  BackInTime(
      Configurations configurations,
      OnePrimary primaries,
      ExpectedAvailability expectedAvailability,
      Disks disks,
      Verdicts verdicts) {
    this.configurations = configurations;
    this.primaries = primaries;
    this.expectedAvailability = expectedAvailability;
    this.disks = disks;
    this.verdicts = verdicts;
    tracks = new Track[configurations.partitions()];
  }

  /**
   * To be called several times a second, from the first fault on.
   *
   * @param changed false if the conditions are as they were at the last call
   */
  public void look(Conditions conditions, boolean changed, long nanos) {
    hamperedNanos = conditions.isHampered() ? nanos : hamperedNanos;
    for (int partition = 0; partition < tracks.length; partition++) {
      Config config = configurations.of(partition);
      Track track = tracks[partition];
      if (track == null) {
        track = new Track();
        tracks[partition] = track;
      }
      if (config != null && (changed || !track.calm || !config.equals(track.seen))) {
        look(config, track, conditions, nanos);
      }
    }
    lookedNanos = nanos;
  }

  private void look(Config config, Track track, Conditions conditions, long nanos) {
    Prospect prospect = expectedAvailability.of(config, conditions);
    Config seen = Objects.requireNonNullElse(track.seen, config);
    if (prospect == Prospect.ON_TWO_MACHINES
        && track.prospectSince <= nanos - LIMIT_NANOS / 2
        && track.prospect == prospect
        && ExpectedAvailability.restsOnOneNode(config)
        && !ExpectedAvailability.restsOnOneNode(seen)) {
      verdicts.broken(
          "two machines",
          config.partition(),
          "it goes on alone beside a second machine, in " + config);
    }
    long failed = Math.max(failedNanos(config, conditions), failedNanos(seen, conditions));
    if (isCopyingInTime(config, track, prospect, conditions, failed, nanos)) {
      prospect = Prospect.NONE;
    }
    if (prospect != track.prospect || failed >= lookedNanos) {
      track.prospectSince = nanos;
    }
    if (prospect.compareTo(track.prospect) < 0
        || track.prospect == Prospect.NONE
        || failed >= lookedNanos) {
      track.longSpells = spells(track);
      track.owedSince = prospect == Prospect.NONE ? NEVER : nanos;
    }
    track.prospect = prospect;
    track.seen = config;
    judge(config, track, conditions, nanos);
  }

  /** Choosing another learner does not start that time again. */
  private boolean isCopyingInTime(
      Config config,
      Track track,
      Prospect prospect,
      Conditions conditions,
      long failed,
      long nanos) {
    if (prospect == Prospect.NONE
        || failed >= lookedNanos
        || !primaries.lastCommit(config.partition()).equals(track.committed)) {
      track.copyingSince = NEVER;
    }
    if (prospect == Prospect.NONE
        || expectedAvailability.excusedCopyNanos() == 0
        || !awaitsACopy(config, conditions)) {
      return false;
    }
    track.copyingSince = Math.min(track.copyingSince, nanos);
    return nanos - track.copyingSince
        < expectedAvailability.excusedCopyNanos() + copyDelayNanos(config, conditions);
  }

  /** Only the primary's machine has the state, and the first copy to arrive ends the wait. */
  private static long copyDelayNanos(Config config, Conditions conditions) {
    int primary = config.primary().node();
    return Arrays.stream(
            ExpectedAvailability.holdersElsewhere(config, reachedByPrimary(config, conditions)))
        .mapToLong(learner -> conditions.copyDelayNanos(primary, learner))
        .min()
        .orElse(0);
  }

  private boolean awaitsACopy(Config config, Conditions conditions) {
    return expectedAvailability.awaitsACopy(config, reachedByPrimary(config, conditions));
  }

  private static IntPredicate reachedByPrimary(Config config, Conditions conditions) {
    return node -> conditions.works(node) && conditions.areLinked(config.primary().node(), node);
  }

  private void judge(Config config, Track track, Conditions conditions, long nanos) {
    String obstacle = obstacle(config, track.prospect, conditions);
    EntryId committed = primaries.lastCommit(config.partition());
    boolean moved =
        !committed.equals(track.committed) && !ExpectedAvailability.restsOnOneNode(config);
    track.committed = committed;
    track.stuckSince = obstacle == null ? NEVER : moved ? nanos : Math.min(track.stuckSince, nanos);
    List<Member> doubts =
        obstacle == null && track.prospect == Prospect.ON_TWO_MACHINES
            ? needlessDoubts(config, conditions)
            : List.of();
    boolean untidy = !doubts.isEmpty();
    track.keptSince =
        doubts.stream()
            .collect(
                Collectors.toUnmodifiableMap(
                    life -> life, life -> track.keptSince.getOrDefault(life, nanos)));
    long untidySince = track.keptSince.values().stream().reduce(NEVER, Math::min);
    track.calm = obstacle == null && !untidy && track.prospect != Prospect.NONE;
    long since = Math.max(Math.min(track.stuckSince, untidySince), track.owedSince);
    if (since <= nanos - LIMIT_NANOS) {
      String reason = untidy ? "a voucher or an ended boot has been kept" : obstacle;
      verdicts.broken(
          "P4", config.partition(), label(since) + "for 15 s " + reason + ", in " + config);
    }
  }

  /**
   * Judges a request that waited long.
   *
   * @param hindered the times at which a fault kept its client from the partition, in order
   */
  public void judge(int partition, Request request, List<Long> hindered) {
    Track track = tracks[partition];
    for (Spell spell : track == null ? List.<Spell>of() : spells(track)) {
      long from = Math.max(spell.fromNanos, request.startNanos());
      long to = Math.min(spell.toNanos, request.endNanos());
      for (long nanos : hindered) {
        if (nanos - from <= LIMIT_NANOS) {
          from = Math.max(from, nanos);
        }
      }
      if (to - from > LIMIT_NANOS) {
        verdicts.broken(
            "P4",
            partition,
            label(from)
                + "a request waited for over 15 s in which it could have been served, from %s ms on: %s"
                    .formatted(from / 1_000_000, request));
      }
    }
  }

  /** Whether the partition has been owed service for the last 15 s. */
  public boolean hasOwed(int partition) {
    Track track = tracks[partition];
    return track != null && track.owedSince < lookedNanos - LIMIT_NANOS;
  }

  /** Sorts the failures, and excuses none. */
  private String label(long fromNanos) {
    return hamperedNanos >= fromNanos ? "on slow hardware, " : "";
  }

  /** The long spells so far, with the one that is still going on. */
  private List<Spell> spells(Track track) {
    if (track.owedSince >= lookedNanos - LIMIT_NANOS) {
      return track.longSpells;
    }
    List<Spell> spells = new ArrayList<>(track.longSpells);
    spells.add(new Spell(track.owedSince, lookedNanos));
    return spells;
  }

  private static long failedNanos(Config config, Conditions conditions) {
    long latest = conditions.leaderFailedNanos();
    for (int node : config.nodeIds()) {
      latest = Math.max(latest, conditions.failedNanos(node));
    }
    return latest;
  }

  /** What is amiss, even if no client has a write just now. */
  private @Nullable String obstacle(Config config, Prospect prospect, Conditions conditions) {
    if (prospect == Prospect.NONE || prospect == Prospect.AFTER_A_WAIT) {
      return null;
    } else if (!primaries.hasCommittedIn(config.partition(), config.term())) {
      return "no primary has committed";
    } else if (!disks.isLatest(config.primary())) {
      return "the primary's process has been gone";
    } else if (prospect == Prospect.ON_TWO_MACHINES
        && !ExpectedAvailability.restsOnOneNode(config)
        && awaitsACopy(config, conditions)) {
      // Only a write ends that wait, and its own is judged.
      return null;
    }
    for (Member member : config.members()) {
      if (conditions.isOut(member.node())
          || !conditions.areLinked(config.primary().node(), member.node())) {
        return NodeIds.processName(member.node()) + " has been out of reach but still a member";
      }
    }
    if (prospect == Prospect.ON_TWO_MACHINES
        && (!TwoMachines.spans(config.members())
            || (config.hasLogKeeper() && !awaitsTheCopyOfAFormer(config, conditions)))) {
      return "a second machine has gone unused";
    }
    return null;
  }

  /** Until then, only the log keeper's entries go on from the state that the former has shelved. */
  private boolean awaitsTheCopyOfAFormer(Config config, Conditions conditions) {
    return awaitsACopy(config, conditions)
        && config.formers().stream()
            .anyMatch(former -> !former.isLost() && config.isHolder(former.node()));
  }

  /** Vouchers and ended boots would widen the waits that P4 excuses at the next failure. */
  private List<Member> needlessDoubts(Config config, Conditions conditions) {
    List<Member> doubts = new ArrayList<>(config.vouchers());
    config.members().stream().filter(each -> !disks.isLatest(each)).forEach(doubts::add);
    boolean couldBeCleared =
        !doubts.isEmpty()
            && conditions.majorities().stream()
                .anyMatch(
                    managed ->
                        config.members().stream()
                            .map(Member::node)
                            .allMatch(node -> conditions.works(node) && managed.test(node)));
    return couldBeCleared ? doubts : List.of();
  }
}
