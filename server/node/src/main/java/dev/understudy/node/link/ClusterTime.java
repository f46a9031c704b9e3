package dev.understudy.node.link;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;

/**
 * The cluster's one time, as an offset from the monotonic clock. Timers and expiry delete data by
 * it, so it moves only as far as most clocks prove that it must.
 *
 * <p>Those are corrected clocks. Each node leaves the jumps of its wall clock out, and one that
 * starts sets itself by the peers that already run. Only if there are none do wall clocks decide.
 *
 * <p>Wall clocks show whole milliseconds. Whatever that leaves open makes the time late, not early.
 */
public final class ClusterTime {
  /** A longer step of a clock is a jump, and clocks that are further apart disagree. */
  private static final long STEP_MICROS = 1_000_000;

  /** The monotonic clock may be off by one part in so many. */
  private static final long DRIFT_DIVISOR = 20;

  /** By then an operator's word has reached the peers too. */
  private static final long ACCEPTING_NANOS = 5_000_000_000L;

  private ClockReading wall;

  /** The least offset that the wall clock can have, by all readings since its last step. */
  private long wallMicros;

  private long readNanos;
  private long acceptsUntilNanos;

  /** By how much the wall clock is ahead of the corrected one. */
  private long errorMillis;

  private long offsetMicros;
  private long reachedMicros;
  private long lateMicros;
  private boolean isAgreed;
  private boolean hasHeardAPeer;
  private boolean awaitsAPeer = true;
  private boolean hasManagersAssent;

  /** The leading manager's clock, while it contradicts this one and no peer has been heard. */
  private List<ClockReading> dissent = List.of();

  /** Those following managers whose clocks show what this one does. */
  private final Set<Integer> assentingFollowers = new TreeSet<>();

  /** The offset that was agreed before this process started, or 0. */
  private final long recalledMicros;

  /** As the peers last voted. A jump that none has voted on counts as everyone's. */
  private boolean areMostCorrected;

  private boolean isAlone = true;
  private volatile long undisputedMicros;

  ClusterTime(ClockReading wall, long nowNanos, long recalledMicros) {
    this.recalledMicros = recalledMicros;
    this.wall = wall;
    wallMicros = wall.leastMicros();
    readNanos = nowNanos;
    offsetMicros = wallMicros;
    reachedMicros = wallMicros;
    undisputedMicros = wallMicros;
  }

  void onWallClock(ClockReading next, long nowNanos) {
    boolean isStillTrue = next.nearest(wallMicros) == wallMicros;
    long stepMicros = isStillTrue ? 0 : next.leastMicros() - wallMicros;
    if (Math.abs(stepMicros) > STEP_MICROS + (nowNanos - readNanos) / 1000 / DRIFT_DIVISOR) {
      setError(1000 * errorMillis + next.mostMicros() - wallMicros);
      areMostCorrected = true;
    }
    wall = next;
    wallMicros += stepMicros;
    readNanos = nowNanos;
  }

  /**
   * Takes one reading for each other machine that is heard.
   *
   * @param awaitsMore whether another is about to be heard, which may know the time
   */
  void onPeers(List<ClockReading> heard, boolean awaitsMore) {
    awaitsAPeer = awaitsMore;
    hasHeardAPeer |= !heard.isEmpty();
    List<ClockReading> agreed = heard.stream().filter(ClockReading::isAgreed).toList();
    List<ClockReading> voters = agreed.isEmpty() ? heard : agreed;
    if (!voters.isEmpty()) {
      areMostCorrected =
          2 * voters.stream().filter(ClockReading::isCorrected).count() >= voters.size();
    }
    isAlone = (isAgreed ? agreed : heard).isEmpty();
    if (isAgreed) {
      keepUpWith(agreed);
    } else if (!agreed.isEmpty()) {
      startFrom(agreed.stream().map(ClockReading::keptTime).toList(), true);
    } else if (!heard.isEmpty()) {
      forgiveJumpTowards(heard);
      startFrom(withOwn(heard), !awaitsMore);
    } else if (!hasHeardAPeer) {
      startAlone();
    }
  }

  /** It may share a machine and a clock with a node, so it counts only where no peer does. */
  void onManager(ClockReading clock) {
    if (!hasHeardAPeer && !hasManagersAssent) {
      forgiveJumpTowards(List.of(clock));
      hasManagersAssent = isNearWallClock(clock);
      dissent = hasManagersAssent ? List.of() : List.of(clock);
      startAlone();
    }
  }

  /** Two of them outvote their leader. One may share this machine's clock. */
  void onFollowingManager(int manager, ClockReading clock) {
    if (!hasHeardAPeer && !hasManagersAssent && errorMillis == 0 && isNearWallClock(clock)) {
      assentingFollowers.add(manager);
      if (assentingFollowers.size() > 1) {
        onManager(clock);
      }
    }
  }

  /** Empty while it rests on one clock, or is in dispute. */
  public OptionalLong agreedOffsetMicros() {
    return isAgreed || (hasManagersAssent && !hasHeardAPeer)
        ? OptionalLong.of(offsetMicros)
        : OptionalLong.empty();
  }

  /** The recalled time only breaks a tie, since the machine may have been suspended meanwhile. */
  private Middle middleAtStart(List<ClockReading> clocks) {
    Middle middle = Middle.of(clocks);
    if (middle.later.leastMicros() - middle.earlier.mostMicros() > STEP_MICROS) {
      boolean isEarlier = isNear(middle.earlier, recalledMicros);
      if (recalledMicros != 0 && isEarlier != isNear(middle.later, recalledMicros)) {
        ClockReading side = isEarlier ? middle.earlier : middle.later;
        return new Middle(side, side);
      }
    }
    return middle;
  }

  private void startAlone() {
    startFrom(withOwn(dissent), false);
  }

  private void keepUpWith(List<ClockReading> peers) {
    if (peers.isEmpty()) {
      reachedMicros = offsetMicros;
      lateMicros = 0;
      return;
    }
    forgiveJumpTowards(peers);
    Middle middle = Middle.of(withOwn(peers));
    moveTo(
        Math.max(middle.earlier.leastMicros(), Math.min(middle.later.mostMicros(), offsetMicros)),
        middle);
    long aheadMicros = wallMicros - 1000 * errorMillis - offsetMicros;
    if (peers.size() > 1 && Math.abs(aheadMicros) > STEP_MICROS && readNanos >= acceptsUntilNanos) {
      // It is outvoted, and must not mislead a peer that starts and hears no other.
      setError(wall.mostMicros() - offsetMicros);
    }
  }

  /** Such a jump has put the clock right, as after the machine was suspended. */
  private void forgiveJumpTowards(List<ClockReading> peers) {
    if (2 * peers.stream().filter(this::isNearWallClock).count() > peers.size()) {
      errorMillis = 0;
    }
  }

  /** Where clocks are split, a timer is set by the later half and fires by the earlier. */
  private void startFrom(List<ClockReading> clocks, boolean mayAgree) {
    Middle middle = middleAtStart(clocks);
    long ownMicros = wallMicros - 1000 * errorMillis;
    // A clock that is far ahead would push the time to a reading's edge at every restart.
    boolean isFarAhead = ownMicros > middle.later.mostMicros() + STEP_MICROS;
    moveTo(isFarAhead ? middle.later.leastMicros() : middle.later.nearest(ownMicros), middle);
    if (mayAgree && middle.later.mostMicros() - middle.earlier.leastMicros() <= STEP_MICROS) {
      isAgreed = true;
      setError(wall.mostMicros() - offsetMicros);
    }
  }

  private void moveTo(long micros, Middle middle) {
    offsetMicros = micros;
    reachedMicros = Math.min(micros, middle.earlier.leastMicros());
    lateMicros = Math.max(0, micros - middle.earlier.mostMicros());
    undisputedMicros = micros - (isAgreed ? 0 : lateMicros);
  }

  /** The write may have been dated before a dispute ended. Any thread may ask. */
  long undisputedMillisAt(long nanos, long wallMillis) {
    long micros = nanos / 1000 + undisputedMicros;
    return 1000 * wallMillis - micros > STEP_MICROS ? Math.floorDiv(micros, 1000) : wallMillis;
  }

  private List<ClockReading> withOwn(List<ClockReading> peers) {
    List<ClockReading> all = new ArrayList<>(peers);
    all.add(wall.corrected(errorMillis, isAgreed, 0));
    return all;
  }

  private boolean isNearWallClock(ClockReading clock) {
    return isNear(clock, wallMicros);
  }

  private static boolean isNear(ClockReading clock, long micros) {
    return clock.leastMicros() >= micros - STEP_MICROS
        && clock.mostMicros() <= micros + STEP_MICROS;
  }

  private void setError(long micros) {
    errorMillis = Math.abs(micros) <= STEP_MICROS ? 0 : Math.floorDiv(micros, 1000) + 1;
  }

  /** An operator says that the wall clocks are right, if most have jumped. */
  public void acceptWallClock() {
    if (jumpedMillis() != 0) {
      errorMillis = 0;
      acceptsUntilNanos = readNanos + ACCEPTING_NANOS;
      if (isAlone) {
        offsetMicros = wallMicros;
        reachedMicros = wallMicros;
        undisputedMicros = wallMicros;
      }
    }
  }

  long millisAt(long nanos) {
    return Math.floorDiv(nanos / 1000 + offsetMicros, 1000);
  }

  long reachedMillisAt(long nanos) {
    return Math.floorDiv(nanos / 1000 + reachedMicros, 1000);
  }

  /** For a heartbeat that answers one which came so long ago. */
  PeerMessage.ClockNews news(long heldNanos) {
    return new PeerMessage.ClockNews(
        isAgreed, errorMillis, heldNanos, (wallMicros - offsetMicros) / 1000 - errorMillis);
  }

  /** Whether it rests on more than this node's own clock. */
  public boolean hasHeardAPeer() {
    return hasHeardAPeer;
  }

  /**
   * Whether it is about to hear its first peer, or one that ends a dispute, so that a write had
   * better wait for its date.
   */
  public boolean isTentative(boolean needsPeers) {
    return awaitsAPeer && !isAgreed && (lateMicros > STEP_MICROS || (needsPeers && !hasHeardAPeer));
  }

  /** By how much this node's wall clock is ahead of it, if most wall clocks have left it. */
  long jumpedMillis() {
    return areMostCorrected ? errorMillis : 0;
  }

  /** By how much half of the clocks are behind it. */
  long lateMillis() {
    return lateMicros / 1000;
  }

  /** The bounds on the two middle clocks, which are the same one if their number is odd. */
  private record Middle(ClockReading earlier, ClockReading later) {
    static Middle of(List<ClockReading> clocks) {
      long[] least = clocks.stream().mapToLong(ClockReading::leastMicros).sorted().toArray();
      long[] most = clocks.stream().mapToLong(ClockReading::mostMicros).sorted().toArray();
      int low = (clocks.size() - 1) / 2;
      int high = clocks.size() / 2;
      return new Middle(
          new ClockReading(least[low], most[low], false, false, 0),
          new ClockReading(least[high], most[high], false, false, 0));
    }
  }
}
