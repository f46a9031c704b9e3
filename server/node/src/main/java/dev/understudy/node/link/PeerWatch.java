package dev.understudy.node.link;

import dev.understudy.node.Timing;
import dev.understudy.node.link.PeerMessage.Health;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Suspicion;
import dev.understudy.protocol.wire.Channel;
import org.jspecify.annotations.Nullable;

/** Judges one peer by its silences: whether it is steady, and when to complain of it. */
final class PeerWatch {
  private static final int ECHO_PATIENCES = 3;
  private static final int SETTLING_HICCUPS = 10;

  /** A silence of this many hiccups makes a link unsteady. */
  private static final int UNSTEADY_HICCUPS = 3;

  /** For how many setbacks a link must have been steady before its silence is a surprise. */
  private static final int PUNCTUAL_SETBACKS = 7;

  /**
   * A first heartbeat comes after a look-up, a handshake and several round trips. A complaint must
   * still be settled before a primary gives that peer up by itself.
   */
  private static final int OPENING_SETBACKS = 2;

  private final Links links;
  private final Link link;

  /** When the peer last spoke, if that was after the last tick; otherwise 0. */
  private long spokeNanos;

  private long heartbeats;
  private long gapNanos;

  // These are on the awake clock.
  private long heardAt;
  private long answeredAt;
  private long steadyAt;
  private long gapForgottenAt;

  PeerWatch(Links links, Link link) {
    this.links = links;
    this.link = link;
    heardAt = links.clock.awakeNanos();
  }

  long heardAt() {
    return heardAt;
  }

  /** Silence counts only from when the peer is needed. */
  void onNeeded() {
    heardAt = links.clock.awakeNanos();
  }

  void onOpen(boolean sameLife) {
    // Later greetings do not count, since a path may carry nothing else.
    if (link.remote().equals(Member.NOBODY)) {
      onSpoke();
    }
    heartbeats = sameLife ? heartbeats : 0;
    onAnswered();
    onUnsteady();
  }

  void onSpoke() {
    spokeNanos = links.clock.turnNanos();
  }

  void onHeartbeat() {
    heartbeats++;
  }

  /** The peer has shown that it hears this node. */
  void onAnswered() {
    answeredAt = links.clock.awakeNanos();
  }

  void onUnsteady() {
    steadyAt = links.clock.awakeNanos();
  }

  void onTick(long nowNanos, long awake) {
    if (spokeNanos != 0) {
      // Whatever exceeds a tick was this node's own pause.
      long spokeAt = awake - Math.min(nowNanos - spokeNanos, links.timing.tickNanos());
      spokeNanos = 0;
      noteGap(spokeAt - heardAt, awake);
      heardAt = Math.max(heardAt, spokeAt);
    }
  }

  boolean isSteady() {
    long awake = links.clock.awakeNanos();
    long hiccupNanos = links.timing.hiccupNanos();
    return link.isUp()
        && awake - steadyAt >= SETTLING_HICCUPS * hiccupNanos
        && awake - heardAt <= UNSTEADY_HICCUPS * hiccupNanos;
  }

  private void noteGap(long nanos, long awake) {
    long setbackNanos = links.timing.setbackNanos();
    if (nanos > UNSTEADY_HICCUPS * links.timing.hiccupNanos()) {
      steadyAt = awake;
    }
    boolean noise =
        isSettled()
            && nanos > 2 * links.timing.hiccupNanos()
            && nanos <= SilenceTimeout.NOISE_SETBACKS * setbackNanos;
    if (noise && nanos >= recentGapNanos()) {
      gapNanos = nanos;
      gapForgottenAt = awake + SilenceTimeout.MEMORY_SETBACKS * setbackNanos;
    }
  }

  /** Whether this life of the peer has been heard for about a second. */
  private boolean isSettled() {
    return heartbeats * links.timing.heartbeatNanos()
        >= SETTLING_HICCUPS * links.timing.hiccupNanos();
  }

  /** The longest silence that has lately ended by itself, or 0. */
  long recentGapNanos() {
    return links.clock.awakeNanos() < gapForgottenAt ? gapNanos : 0;
  }

  /** When, on the awake clock, the present silence becomes a complaint. */
  long complaintDueAt() {
    if (!link.isNeeded() || spokeNanos != 0) {
      return Long.MAX_VALUE;
    }
    // A firewall refuses too. Waiting costs little, as a successor then owes the grace anyway.
    return heardAt + (link.dialler.wasRefused() ? links.timing.refusedNanos() : patienceNanos());
  }

  private long patienceNanos() {
    // Peers that start together are all busy loading code and opening their partitions.
    boolean starting = !isSettled() && links.silenceTimeout.isStarting();
    int setbacks =
        starting ? SilenceTimeout.NOISE_SETBACKS : links.silenceTimeout.doubtsItself() ? 1 : 0;
    setbacks = Math.max(setbacks, heartbeats == 0 ? OPENING_SETBACKS : 0);
    setbacks = Math.max(setbacks, link.isCongested() ? Congestion.PATIENCE_SETBACKS : 0);
    return Math.max(silenceNanos(), setbacks * links.timing.setbackNanos());
  }

  /**
   * A peer that is short of processor time, or behind a lossy network, is late again and again. One
   * that has never been late and then falls silent is more likely to have stopped.
   */
  private long silenceNanos() {
    Timing timing = links.timing;
    boolean punctual =
        link.isUp()
            && recentGapNanos() == 0
            && links.clock.awakeNanos() - steadyAt >= PUNCTUAL_SETBACKS * timing.setbackNanos()
            && links.silenceTimeout.silenceNanos() == timing.suspicionNanos();
    return punctual ? timing.surpriseNanos() : links.silenceTimeout.silenceNanos();
  }

  /** What is wrong with the peer at that time on the awake clock, if anything. */
  Suspicion.@Nullable Reason complaint(long awake) {
    if (!link.isNeeded()) {
      return null;
    } else if (link.fate.hasEnded(link.remote())) {
      return Suspicion.Reason.DEAD;
    } else if (awake >= complaintDueAt()) {
      return link.dialler.wasRefused() ? Suspicion.Reason.DEAD : Suspicion.Reason.SILENT;
    } else if (link.isUp() && link.news.health() == Health.DISK_STOPPED) {
      return Suspicion.Reason.DISK_STOPPED;
    } else if (link.isUp() && (isUnheard(awake) || link.isTooSlow(awake))) {
      return Suspicion.Reason.STALLED;
    }
    return null;
  }

  /** Whether the peer speaks, but does not hear this node. */
  private boolean isUnheard(long awake) {
    return (link.news.health() == Health.DEAF && !links.silenceTimeout.doubtsItself())
        || awake - answeredAt
            >= ECHO_PATIENCES * Math.max(patienceNanos(), links.timing.setbackNanos());
  }

  /** What the next heartbeat says of this node. */
  Health ownHealth() {
    boolean silent = spokeNanos == 0 && links.clock.awakeNanos() - heardAt >= silenceNanos();
    return silent && isSettled() && links.silenceTimeout.doubtsItself()
        ? Health.DEAF
        : links.health;
  }

  /** Whether the peer has been silent for longer than a hiccup explains. */
  boolean isQuiet(long awake) {
    return spokeNanos == 0 && awake - heardAt >= 2 * links.timing.hiccupNanos();
  }

  /**
   * When, on the awake clock, the peer's machine will have left heartbeats unacknowledged for long
   * enough for an early complaint. No pause explains that.
   */
  long earlyComplaintDueAt(long awake) {
    Channel<PeerMessage> channel = link.dialler.channel();
    long owedNanos =
        link.isExpected() && isQuiet(awake) && channel != null ? channel.unacknowledgedNanos() : 0;
    return owedNanos == 0 ? Long.MAX_VALUE : awake + links.timing.unreachableNanos() - owedNanos;
  }
}
