package dev.understudy.runtime;

import dev.understudy.env.Pacing;
import java.util.ArrayDeque;

/**
 * Carries out a loop's {@link Pacing}. While there is a gap, the loop writes to its sockets once in
 * each, so a connection has one packet each way. It reads them twice as often, since reading costs
 * no packet and only shares wake-ups and syncs. Timers and completions run at once.
 */
public final class PacingTicks {
  static final long BEAT_NANOS = Long.getLong("beat", 500_000);
  private static final int BEATS_FOR_A_SEND = Integer.getInteger("beats", 2);

  private final ArrayDeque<Runnable> heldSends = new ArrayDeque<>();
  private Pacing pacing = new Pacing(0, () -> 0);
  private long gapNanos;
  private long readAtNanos;
  private long sendAtNanos;
  private boolean leftUnread;
  private boolean isOnBeat;
  private long beatNanos;
  private int beats;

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

  public void onPeerRead(Pacing.Peer peer, int bytes) {
    pacing.onRead(peer, bytes);
  }

  /** Makes the loop read again at once, so that a gap limits no copy's or client's bandwidth. */
  public void onLeftUnread() {
    leftUnread = true;
  }

  public void hold(Runnable send) {
    heldSends.add(send);
  }

  /** Called between turns. Sends what is due, and says how long to leave the sockets unread. */
  long restNanos(long nowNanos, boolean gathers) {
    gapNanos = pacing.gapNanos(nowNanos);
    isOnBeat = gathers && !isPacing();
    boolean readAgain = leftUnread;
    leftUnread = false;
    if (isOnBeat) {
      if (beats >= BEATS_FOR_A_SEND) {
        beats = 0;
        sendHeld();
      }
      return readAgain ? 0 : Math.max(0, beatNanos - nowNanos);
    }
    if (!isPacing() || nowNanos >= sendAtNanos) {
      sendHeld();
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
    beats++;
  }

  void sendHeld() {
    for (Runnable send = heldSends.poll(); send != null; send = heldSends.poll()) {
      send.run();
    }
  }
}
