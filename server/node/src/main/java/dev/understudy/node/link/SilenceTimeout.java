package dev.understudy.node.link;

import dev.understudy.node.Timing;
import java.util.Arrays;

/**
 * How long a node waits for a silent peer. When most of its links have lately gone quiet and come
 * back by themselves, the trouble is the network or this machine, and removing peers would only add
 * to it. One bad peer, or one bad rack, does not move the median.
 */
final class SilenceTimeout {
  /** In setbacks. A longer gap is an outage, and not noise or a slow start. */
  static final int NOISE_SETBACKS = 4;

  /** In place of a gap, for a link that is down. A dead peer does not show a quiet network. */
  static final long DOWN = -1;

  /** The most that patience grows to, since a pause or a cut during the noise costs that long. */
  private static final int MOST_SETBACKS = 4;

  /** For how many setbacks a gap is remembered. */
  static final int MEMORY_SETBACKS = 30;

  private static final int GAPS_TO_WAIT = 3;

  /** More of a node's peers than the largest of three racks is likely to hold. */
  private static final double CUT_OFF_SHARE = 0.75;

  private final Links links;
  private final NodeClock clock;
  private final Timing timing;
  private long[] gapsNanos = new long[1];
  private long patienceNanos;
  private long lastAloneAt;

  /**
   * The patience that this node's own long turns call for, and until when. Its peers share the
   * load, and their silences fall into those turns, where the awake clock does not see them.
   */
  private long underLoadNanos;

  private long underLoadUntil;

  /**
   * A node that loses nearly all its peers is likely to be the one that is cut off. It is slow to
   * complain until its connections, which each back off alone, have had time to recover.
   */
  private long doubtsItselfUntil;

  SilenceTimeout(Links links) {
    this.links = links;
    clock = links.clock;
    timing = links.timing;
    patienceNanos = timing.suspicionNanos();
    lastAloneAt = clock.awakeNanos();
  }

  void onTick(long awake) {
    if (gapsNanos.length < links.size()) {
      gapsNanos = new long[links.size()];
    }
    int gaps = 0;
    for (Link link : links.all()) {
      long gapNanos = link.watch.recentGapNanos();
      gapsNanos[gaps++] = gapNanos == 0 && !link.isUp() ? DOWN : gapNanos;
    }
    lastAloneAt = gaps == 0 ? awake : lastAloneAt;
    patienceNanos = of(gapsNanos, gaps, timing);
    noteLoad(awake);
    if (links.shareOfPeers(link -> link.watch.isQuiet(awake)) > CUT_OFF_SHARE) {
      doubtsItselfUntil = awake + timing.setbackNanos();
    }
  }

  /** What the links' gaps alone call for. */
  long nanos() {
    return patienceNanos;
  }

  /** How long a peer may be silent at present. */
  long silenceNanos() {
    return Math.max(patienceNanos, underLoadNanos);
  }

  boolean doubtsItself() {
    return clock.awakeNanos() < doubtsItselfUntil;
  }

  /** Whether this node got its first peers only moments ago. */
  boolean isStarting() {
    return clock.awakeNanos() - lastAloneAt
        < 2 * SilenceTimeout.NOISE_SETBACKS * timing.setbackNanos();
  }

  private void noteLoad(long awake) {
    long wantedNanos = SilenceTimeout.after(clock.laggingNanos(), timing);
    if (wantedNanos >= underLoadNanos || awake >= underLoadUntil) {
      underLoadNanos = wantedNanos;
      underLoadUntil = awake + wantedNanos;
    }
  }

  /** The patience, given the longest recent gap on each of the links, which it sorts. */
  static long of(long[] gapsNanos, int links, Timing timing) {
    if (links < 2) {
      return timing.suspicionNanos();
    }
    Arrays.sort(gapsNanos, 0, links);
    int down = 0;
    while (down < links - 1 && gapsNanos[down] == DOWN) {
      down++;
    }
    return after(gapsNanos[down + (links - down - 1) / 2], timing);
  }

  /** The patience where gaps of that length are usual. */
  static long after(long usualNanos, Timing timing) {
    return Math.max(
        timing.suspicionNanos(),
        Math.min(GAPS_TO_WAIT * usualNanos, MOST_SETBACKS * timing.setbackNanos()));
  }
}
