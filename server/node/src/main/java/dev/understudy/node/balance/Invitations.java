package dev.understudy.node.balance;

import dev.understudy.log.NodeLog;
import dev.understudy.node.link.PeerMessage;
import java.util.Collection;

/**
 * Asks peers that lead more for some of their primaries. It asks one at a time, so a node that has
 * returned or recovered shows what each step does to it before it takes the next. Only what it has
 * carried before, and lost to a stop, does it ask of all at once.
 */
final class Invitations {
  private static final long SECOND_NANOS = 1_000_000_000L;
  private static final long STEP_NANOS = 400_000_000L;

  /** A step must have ended before the next, or it would take too many and give them back. */
  private static final int STEP_SYNCS = 8;

  /** The first primaries bring new code into use, and the compilers take a while to begin. */
  private static final long FIRST_STEPS_NANOS = SECOND_NANOS;

  /** A step is among the first while the node leads less than this part of what a peer does. */
  private static final int FEW_DIVISOR = 8;

  /** If it sheds within this time after it has been given some, it has asked for too much. */
  private static final long TRIAL_NANOS = 5 * SECOND_NANOS;

  private static final long SECOND_STOP_NANOS = SECOND_NANOS;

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

  private final Collection<Receiver> peers;
  private final NodeLog log;
  private boolean isAsking;
  private long shedAtWorkMicros;
  private long doubtEndNanos;
  private long dueNanos;
  private long trialEndNanos;
  private long restNanos = FIRST_REST_NANOS;
  private int turn;
  private int ledBefore;
  private int fewPrimaries;

  /** The most that it has led since it was last too slow. */
  private int carried;

  Invitations(Collection<Receiver> peers, NodeLog log) {
    this.peers = peers;
    this.log = log;
  }

  /** Takes what its peers lead, on average. */
  void onShed(long usualWorkMicros, long now) {
    shedAtWorkMicros = usualWorkMicros;
    doubtEndNanos = now + DOUBT_NANOS;
    rest(now);
  }

  /** One stop does not make a node slow, but a second one so soon may. */
  void onDeposed(long now) {
    if (now < trialEndNanos - TRIAL_NANOS + SECOND_STOP_NANOS) {
      rest(now);
    }
  }

  private void rest(long now) {
    if (now < trialEndNanos) {
      restNanos = Math.min(LONGEST_REST_NANOS, 2 * restNanos);
      trialEndNanos = 0;
    }
    dueNanos = now + restNanos;
    carried = 0;
  }

  /** Comes at each tick at which calls here have lately waited no longer than elsewhere. */
  void onCalm(int primaries, long usualWorkMicros, long now) {
    if (primaries > ledBefore && primaries > carried && primaries <= fewPrimaries) {
      dueNanos = Math.max(dueNanos, now + FIRST_STEPS_NANOS);
    }
    trialEndNanos = primaries > ledBefore && isAsking ? now + TRIAL_NANOS : trialEndNanos;
    ledBefore = primaries;
    if (now < doubtEndNanos && usualWorkMicros < shedAtWorkMicros / LULL_DIVISOR) {
      dueNanos = Math.max(dueNanos, now + FIRST_REST_NANOS);
    }
    if (now >= dueNanos) {
      dueNanos = now + STEP_NANOS + STEP_SYNCS * log.syncNanos();
      carried = Math.max(carried, primaries);
      ask(primaries, now);
    }
  }

  private void ask(int primaries, long now) {
    int most = primaries + 1 + primaries / (isAsking ? EVEN_DIVISOR : UNEVEN_DIVISOR);
    Receiver[] ahead =
        peers.stream().filter(peer -> peer.told().primaries() > most).toArray(Receiver[]::new);
    isAsking = ahead.length > 0;
    if (!isAsking) {
      restNanos = now < trialEndNanos ? restNanos : FIRST_REST_NANOS;
      return;
    }
    int all = primaries + peers.stream().mapToInt(peer -> peer.told().primaries()).sum();
    int mean = all / (peers.size() + 1);
    int expected = primaries;
    int asked = 0;
    do {
      Receiver peer = ahead[Math.floorMod(turn++, ahead.length)];
      int wanted = Math.max(1, Math.min(peer.told().primaries() - mean, mean - expected));
      peer.link.send(new PeerMessage.Invitation(wanted));
      fewPrimaries = peer.told().primaries() / FEW_DIVISOR;
      expected += wanted;
    } while (++asked < ahead.length && expected < Math.min(carried, mean));
  }
}
