package dev.understudy.runtime;

import dev.understudy.env.Pacing;
import java.util.ArrayDeque;

/**
 * Carries out a loop's {@link Pacing}. While there is a gap, the loop works in ticks of that
 * length. It reads its sockets as a tick begins, and writes to them once, when the syncs and the
 * worker's tasks that it started are done or half the tick is over. Timers and completions run at
 * once. So a prepare and its acknowledgement share a tick, and a connection has a packet each way.
 */
final class Ticks {
  private final ArrayDeque<Runnable> heldSends = new ArrayDeque<>();
  private Pacing pacing = new Pacing(0, () -> 0);
  private long gapNanos;
  private long readAtNanos;
  private long sendByNanos;
  private boolean sendDue;
  private boolean leftUnread;
  private int awaited;

  void follow(Pacing chosen) {
    pacing = chosen;
  }

  boolean isPacing() {
    return gapNanos > 0;
  }

  void onPeerRead(Pacing.Peer peer, int bytes) {
    pacing.onRead(peer, bytes);
  }

  /** Makes the loop read again at once, so that a gap limits no copy's or client's bandwidth. */
  void onLeftUnread() {
    leftUnread = true;
  }

  /** Counts work on another thread whose result is likely to be sent. */
  void onAwaited() {
    awaited++;
  }

  void onArrived() {
    awaited--;
  }

  void hold(Runnable send) {
    heldSends.add(send);
  }

  /** Called between turns. Sends what is due, and says how long to leave the sockets unread. */
  long restNanos(long nowNanos) {
    gapNanos = pacing.gapNanos(nowNanos);
    if (!isPacing() || (sendDue && (awaited == 0 || nowNanos >= sendByNanos))) {
      sendHeld();
    }
    boolean readAgain = leftUnread;
    leftUnread = false;
    if (!isPacing()) {
      return 0;
    } else if (nowNanos < readAtNanos) {
      return readAgain ? 0 : (sendDue ? sendByNanos : readAtNanos) - nowNanos;
    }
    readAtNanos = nowNanos + gapNanos;
    sendByNanos = nowNanos + gapNanos / 2;
    sendDue = true;
    return 0;
  }

  void sendHeld() {
    sendDue = false;
    for (Runnable send = heldSends.poll(); send != null; send = heldSends.poll()) {
      send.run();
    }
  }
}
