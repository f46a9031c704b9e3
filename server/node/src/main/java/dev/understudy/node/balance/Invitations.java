package dev.understudy.node.balance;

import dev.understudy.node.link.PeerMessage;
import java.util.Collection;

/**
 * Asks peers that lead more for some of their primaries. It asks one at a time, so a node that has
 * returned or recovered shows what each step does to it before it takes the next.
 */
final class Invitations {
  private static final long SECOND_NANOS = 1_000_000_000L;
  private static final long STEP_NANOS = 400_000_000L;

  /** The first primaries bring new code into use, and the compilers take a while to begin. */
  private static final long FIRST_STEPS_NANOS = SECOND_NANOS;

  /** A step is among the first while the node leads less than this part of what a peer does. */
  private static final int FEW_DIVISOR = 8;

  /** If it sheds within this time after it has asked, it has asked for too much. */
  private static final long TRIAL_NANOS = 5 * SECOND_NANOS;

  private static final long FIRST_REST_NANOS = 2 * SECOND_NANOS;
  private static final long LONGEST_REST_NANOS = 32 * SECOND_NANOS;

  /** It begins to ask when a peer leads this part more. A first layout stays below that. */
  private static final int UNEVEN_DIVISOR = 6;

  /** It then goes on until none leads this part more. */
  private static final int EVEN_DIVISOR = 32;

  /** A node that has shed shows nothing while the fleet has only this part of that load. */
  private static final int LULL_DIVISOR = 4;

  /** That load may never come again. */
  private static final long DOUBT_NANOS = 300 * SECOND_NANOS;

  private boolean isAsking;
  private long shedAtWorkMicros;
  private long doubtEndNanos;
  private long dueNanos;
  private long trialEndNanos;
  private long restNanos = FIRST_REST_NANOS;
  private int turn;
  private int ledBefore;
  private int fewPrimaries;

  /** Takes what its peers lead, on average. */
  void onShed(long usualWorkMicros, long now) {
    shedAtWorkMicros = usualWorkMicros;
    doubtEndNanos = now + DOUBT_NANOS;
    if (now < trialEndNanos) {
      restNanos = Math.min(LONGEST_REST_NANOS, 2 * restNanos);
      trialEndNanos = 0;
    }
    dueNanos = now + restNanos;
  }

  /** Comes at each tick at which calls here have lately waited no longer than elsewhere. */
  void onCalm(int primaries, Collection<Receiver> peers, long usualWorkMicros, long now) {
    if (primaries > ledBefore && primaries <= fewPrimaries) {
      dueNanos = Math.max(dueNanos, now + FIRST_STEPS_NANOS);
    }
    ledBefore = primaries;
    if (now < doubtEndNanos && usualWorkMicros < shedAtWorkMicros / LULL_DIVISOR) {
      dueNanos = Math.max(dueNanos, now + FIRST_REST_NANOS);
    }
    if (now < dueNanos) {
      return;
    }
    dueNanos = now + STEP_NANOS;
    int most = primaries + 1 + primaries / (isAsking ? EVEN_DIVISOR : UNEVEN_DIVISOR);
    Receiver[] ahead =
        peers.stream().filter(peer -> peer.told().primaries() > most).toArray(Receiver[]::new);
    isAsking = ahead.length > 0;
    if (!isAsking) {
      restNanos = now < trialEndNanos ? restNanos : FIRST_REST_NANOS;
      return;
    }
    Receiver asked = ahead[Math.floorMod(turn++, ahead.length)];
    fewPrimaries = asked.told().primaries() / FEW_DIVISOR;
    int all = primaries + peers.stream().mapToInt(peer -> peer.told().primaries()).sum();
    int mean = all / (peers.size() + 1);
    int wanted = Math.min(asked.told().primaries() - mean, mean - primaries);
    asked.link.send(new PeerMessage.Invitation(Math.max(1, wanted)));
    trialEndNanos = now + TRIAL_NANOS;
  }
}
