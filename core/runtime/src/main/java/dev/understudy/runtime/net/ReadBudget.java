package dev.understudy.runtime.net;

import dev.understudy.env.Network;
import dev.understudy.runtime.Loop;
import java.util.ArrayDeque;

/**
 * Bounds what one turn reads from clients, however many there are, so that a flood of them leaves
 * turns short and peers' heartbeats and timers on time. Also lends the array in which frames are
 * delivered.
 */
final class ReadBudget {
  static final int PEER_READ_BYTES = 256 << 10;
  private static final int CLIENT_BYTES_PER_TURN = 256 << 10;
  private static final int CLIENTS_PER_TURN = 16;
  private static final int CROWDED_SHARE_BYTES = CLIENT_BYTES_PER_TURN / CLIENTS_PER_TURN;
  private static final int LAST_SCRAP_BYTES = 1024;
  private static final int MAX_SCRATCH_BYTES = 2 << 20;

  private final Loop loop;
  private final Runnable endTurn = this::endTurn;
  private final ArrayDeque<NettyConnection> waiting = new ArrayDeque<>();
  private byte[] scratch = new byte[0];
  private int hungry;
  private int crowd = 1;
  private boolean endDue;
  private int spentBytes;

  /** What is left of the bytes that this turn keeps for the clients that have queued for it. */
  private int keptBytes;

  /** About what each of those has to read. */
  private int usualCalledBytes = CROWDED_SHARE_BYTES;

  private int postponedBytes;
  private long turnStartNanos;

  ReadBudget(Loop loop) {
    this.loop = loop;
  }

  /** How much the next client may read: an even share, judged by the last turn's crowd. */
  int clientShareBytes(boolean called) {
    int leftBytes = Math.max(0, CLIENT_BYTES_PER_TURN - spentBytes) + (called ? keptBytes : 0);
    return Math.min(leftBytes + LAST_SCRAP_BYTES, CLIENT_BYTES_PER_TURN / crowd);
  }

  /**
   * Counts a read. When too many want more, smaller shares would spend the turn on system calls, so
   * they queue instead. A client that did not fill its share never queues.
   */
  void onClientRead(NettyConnection client, boolean called, int bytes, boolean wantsMore) {
    endTurnSoon();
    if (wantsMore) {
      hungry++;
      if (spentBytes >= CLIENT_BYTES_PER_TURN || !waiting.isEmpty()) {
        client.setQueued(true);
        waiting.add(client);
      }
    }
    int fromKeptBytes = called ? Math.min(bytes, keptBytes) : 0;
    keptBytes -= fromKeptBytes;
    spentBytes += bytes - fromKeptBytes;
    if (called) {
      int wantedBytes = wantsMore ? CROWDED_SHARE_BYTES : Math.min(CROWDED_SHARE_BYTES, bytes);
      usualCalledBytes += (Math.max(LAST_SCRAP_BYTES, wantedBytes) - usualCalledBytes) / 8;
    }
  }

  /** Comes before frames are delivered. The first call in a turn starts its clock. */
  void onDelivering() {
    endTurnSoon();
  }

  /** What a long turn leaves of a client's frames is part of the next turn's ration. */
  void onPostponed(int bytes) {
    postponedBytes += bytes;
  }

  /** See {@link Network#LONG_TURN_NANOS}. */
  boolean isTurnLong() {
    return System.nanoTime() - turnStartNanos >= Network.LONG_TURN_NANOS;
  }

  private void endTurnSoon() {
    if (!endDue) {
      endDue = true;
      turnStartNanos = System.nanoTime();
      loop.atEndOfTurn(endTurn);
    }
  }

  private void endTurn() {
    crowd = Math.max(1, Math.min(CLIENTS_PER_TURN, Math.max(hungry, waiting.size())));
    callWaiting(Math.max(0, CLIENT_BYTES_PER_TURN - postponedBytes));
    hungry = 0;
    spentBytes = postponedBytes + keptBytes;
    postponedBytes = 0;
    endDue = false;
    if (!waiting.isEmpty()) {
      loop.execute(this::endTurnSoon);
    }
  }

  /**
   * As many as are likely to fill the next turn, or a crowd with a few calls each would wait long.
   */
  private void callWaiting(int roomBytes) {
    int count = Math.min(waiting.size(), Math.max(1, roomBytes / usualCalledBytes));
    boolean crowded = waiting.size() > count;
    keptBytes = Math.min(roomBytes, count * usualCalledBytes);
    for (int called = 0; called < count; called++) {
      waiting.remove().onCalled(crowded);
    }
  }

  byte[] scratch(int length) {
    if (length > MAX_SCRATCH_BYTES) {
      return new byte[length];
    }
    if (scratch.length < length) {
      scratch = new byte[Math.min(MAX_SCRATCH_BYTES, 2 * length)];
    }
    return scratch;
  }
}
