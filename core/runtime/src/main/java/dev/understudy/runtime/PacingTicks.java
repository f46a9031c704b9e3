package dev.understudy.runtime;

import dev.understudy.env.Pacing;
import java.util.ArrayDeque;

/**
 * Carries out a loop's {@link Pacing}. While there is a gap, the loop writes to its sockets once in
 * each, so a connection has one packet each way. It reads them twice as often, since reading costs
 * no packet and only shares wake-ups and syncs. Timers and completions run at once.
 *
 * <p>Without a gap it may keep the shorter beat that {@link Gathering} asks for. Timers and
 * completions then wait for that too.
 */
public final class PacingTicks {
  static final long BEAT_NANOS = 500_000;

  /** With fewer connections to write to, halving the clients' packets is not worth a gap's wait. */
  static final int CROWD = 32;

  private final ArrayDeque<Runnable> heldSends = new ArrayDeque<>();
  private Pacing pacing = new Pacing(0, () -> 0);
  private long gapNanos;
  private long readAtNanos;
  private long sendAtNanos;
  private long sendings;
  private boolean isCrowded;
  private boolean leftUnread;
  private boolean isOnBeat;
  private long beatNanos;

  void follow(Pacing chosen) {
    pacing = chosen;
  }

  public boolean isPacing() {
    return gapNanos > 0;
  }

  /** Whether small frames are to wait for {@link #hold}. */
  public boolean holdsSends() {
    return isPacing() || isOnBeat;
  }

  public void onPeerRead(Pacing.Peer peer) {
    pacing.onRead(peer);
  }

  /** Makes the loop read again at once, so that a gap limits no copy's or client's bandwidth. */
  public void onLeftUnread() {
    leftUnread = true;
  }

  public void hold(Runnable send) {
    heldSends.add(send);
  }

  /** The number of the present sending. */
  public long sending() {
    return sendings;
  }

  /**
   * Whether a client that was written to in that sending should {@link #hold} on for one more. A
   * write's answer is one hop of its four, and a fleet has several times more clients than peers.
   */
  public boolean skipsClient(long itsLastSending) {
    return isCrowded && itsLastSending == sendings - 1;
  }

  /** Called between turns. Sends what is due, and says how long to leave the sockets unread. */
  long restNanos(long nowNanos, boolean gathers) {
    gapNanos = pacing.gapNanos(nowNanos);
    isOnBeat = gathers && !isPacing();
    boolean readAgain = leftUnread;
    leftUnread = false;
    if (isOnBeat) {
      // That is after every second turn, or after each if they are long.
      if (nowNanos >= sendAtNanos) {
        sendHeld();
        sendAtNanos = nowNanos + BEAT_NANOS * 3 / 2;
      }
      return readAgain ? 0 : Math.max(0, beatNanos - nowNanos);
    }
    if (!isPacing() || nowNanos >= sendAtNanos) {
      sendHeld(isPacing());
      sendAtNanos = nowNanos + gapNanos;
      readAtNanos = nowNanos;
    }
    if (!isPacing() || nowNanos >= readAtNanos) {
      readAtNanos = nowNanos + gapNanos / 2;
      return 0;
    }
    return readAgain ? 0 : Math.min(readAtNanos, sendAtNanos) - nowNanos;
  }

  boolean isOnBeat() {
    return isOnBeat;
  }

  /** The sockets are about to be read. */
  void onBeat(long nowNanos) {
    beatNanos = nowNanos + BEAT_NANOS;
  }

  void sendHeld() {
    sendHeld(false);
  }

  private void sendHeld(boolean maySkip) {
    sendings++;
    isCrowded = maySkip && heldSends.size() >= CROWD;
    for (int left = heldSends.size(); left > 0; left--) {
      heldSends.remove().run();
    }
  }
}
