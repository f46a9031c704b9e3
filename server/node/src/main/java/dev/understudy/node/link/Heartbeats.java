package dev.understudy.node.link;

import dev.understudy.env.Environment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one link's heartbeats leave, so that they share their frames with other messages.
 */
final class Heartbeats {
  private final Links links;
  private final Environment env;
  private final long periodNanos;
  private final Link link;
  private final List<Runnable> riders = new ArrayList<>();
  private List<Runnable> waiters = new ArrayList<>();
  private boolean carriesData;
  private boolean idle;
  private boolean mayRide;
  private boolean roundDue;
  private PeerMessage.@Nullable Load toldLoad;
  private int toldLostPercent;
  private long sentNanos;
  private long receivedNanos;

  Heartbeats(Links links, Link link) {
    this.links = links;
    env = links.env;
    periodNanos = links.timing.heartbeatNanos();
    this.link = link;
  }

  void addRider(Runnable task) {
    riders.add(task);
  }

  void sendRiders() {
    for (int i = 0; i < riders.size(); i++) {
      riders.get(i).run();
    }
    riders.clear();
  }

  void addWaiter(Runnable task) {
    waiters.add(task);
  }

  void requestRound() {
    if (!roundDue) {
      roundDue = true;
      env.atEndOfTurn(
          () -> {
            roundDue = false;
            send(true);
          });
    }
  }

  void onUp() {
    send(true);
  }

  void onTick(long nowNanos) {
    if (nowNanos - sentNanos >= periodNanos * 3 / 4 || isTurnToBeat(nowNanos)) {
      send(false);
    } else {
      mayRide = nowNanos - sentNanos >= periodNanos / 4;
    }
  }

  /**
   * The ends of an idle link take turns, about half a heartbeat apart. Each then carries TCP's
   * acknowledgement of the other's, which after 40 ms would take a packet of its own.
   */
  private boolean isTurnToBeat(long nowNanos) {
    return idle && sentNanos < receivedNanos && nowNanos - receivedNanos >= periodNanos / 4;
  }

  void onDataSent() {
    if (mayRide) {
      send(false);
    }
  }

  void onDataReceived() {
    carriesData = true;
  }

  void onReceived(boolean urgent, long nowNanos) {
    receivedNanos = nowNanos;
    if (urgent) {
      send(false);
    }
    idle = !carriesData;
    carriesData = false;
    wakeWaiters();
  }

  void onDown() {
    toldLoad = null;
    toldLostPercent = 0;
    riders.clear();
    wakeWaiters();
  }

  private void send(boolean urgent) {
    mayRide = false;
    if (link.isUp() && link.dialler.channel() != null) {
      sendRiders();
      sentNanos = env.nanos();
      link.send(link.heartbeat(sentNanos, urgent));
      if (links.load != null && !links.load.equals(toldLoad)) {
        toldLoad = links.load;
        link.send(toldLoad);
      }
      if (links.lostPercent != toldLostPercent) {
        toldLostPercent = links.lostPercent;
        link.send(new PeerMessage.LostTime(toldLostPercent));
      }
    }
  }

  private void wakeWaiters() {
    if (!waiters.isEmpty()) {
      List<Runnable> waiting = waiters;
      waiters = new ArrayList<>();
      waiting.forEach(Runnable::run);
    }
  }
}
