package dev.understudy.node.link;

import dev.understudy.node.Timing;
import java.util.Arrays;

/**
 * How long a node waits for a silent peer. When most of its links have lately gone quiet and come
 * back by themselves, the trouble is the network or this machine, and removing peers would only add
 * to it. One bad peer, or one bad rack, does not move the median.
 */
final class Patience {
  /** In setbacks. A longer gap is an outage, and not noise or a slow start. */
  static final int NOISE_SETBACKS = 4;

  /** In place of a gap, for a link that is down. A dead peer does not show a quiet network. */
  static final long DOWN = -1;

  /** The most that patience grows to, since a pause or a cut during the noise costs that long. */
  private static final int MOST_SETBACKS = 4;

  /** For how many setbacks a gap is remembered. */
  static final int MEMORY_SETBACKS = 30;

  private static final int GAPS_TO_WAIT = 3;

  private Patience() {}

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
