package dev.understudy.node.link;

import dev.understudy.env.Address;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import org.jspecify.annotations.Nullable;

/** Gets a link its connection, and replaces one that stays silent. Times are on the awake clock. */
final class Dialler {
  private final Links links;
  private final Link link;
  private @Nullable Channel<PeerMessage> channel;

  /** An earlier dial, which goes on beside the next ones in case the path is only long. */
  private @Nullable Channel<PeerMessage> overdue;

  private boolean refused;
  private long connectedAt;
  private long dialAt;
  private long overdueAt;

  Dialler(Links links, Link link) {
    this.links = links;
    this.link = link;
  }

  /** The connection that is open, or is being dialled. */
  @Nullable Channel<PeerMessage> channel() {
    return channel;
  }

  /** Whether the last try showed that the peer does not listen at its address. */
  boolean wasRefused() {
    return refused;
  }

  /** The link is needed after a time in which it was not. */
  void onNeeded() {
    refused = false;
    if (channel == null) {
      dial();
    }
  }

  /** Goes on with another connection. */
  void take(Channel<PeerMessage> other) {
    disconnect();
    channel = other;
    connectedAt = links.clock.awakeNanos();
  }

  /** Returns whether it was the peer who greeted. */
  boolean onOpen(Channel<PeerMessage> opened, Hello hello) {
    if (opened == overdue) {
      overdue = null;
      take(opened);
    }
    dropOverdue();
    // If another node has the peer's address now, the peer does not listen there.
    refused = hello.sender().node() != link.peer();
    if (refused) {
      disconnect();
    }
    return !refused;
  }

  void onClosed(Channel<PeerMessage> closed, Channel.Ending ending) {
    if (closed == overdue) {
      overdue = null;
    } else {
      refused = ending == Channel.Ending.REFUSED;
      disconnect();
    }
  }

  /** Returns whether it has dialled. */
  boolean onTick(long awake) {
    long setbackNanos = links.timing.setbackNanos();
    if (awake - overdueAt > SilenceTimeout.NOISE_SETBACKS * setbackNanos) {
      dropOverdue();
    }
    // TCP backs off on a silent connection, so a fresh one finds a healed network sooner.
    int setbacks = link.isCongested() ? Congestion.PATIENCE_SETBACKS : link.isUp() ? 2 : 1;
    if (channel != null
        && awake - Math.max(link.watch.heardAt(), connectedAt) > setbacks * setbackNanos) {
      refused = false;
      if (!link.isUp() && overdue == null) {
        overdue = channel;
        overdueAt = awake;
        channel = null;
      }
      disconnect();
    }
    boolean due = channel == null && link.isNeeded() && awake >= dialAt;
    if (due) {
      dial();
    }
    return due;
  }

  void close() {
    dropOverdue();
    disconnect();
  }

  private void dial() {
    Address address = links.managers.addressOf(link.peer());
    // A log keeper has no port, and dials its primaries.
    if (address != null && !NodeIds.isLogKeeper(link.peer())) {
      connectedAt = links.clock.awakeNanos();
      channel =
          links.switchboard.connect(address, Hello.Purpose.REPLICATION, PeerMessage.CODEC, link);
    }
  }

  private void dropOverdue() {
    if (overdue != null) {
      overdue.close();
      overdue = null;
    }
  }

  private void disconnect() {
    if (channel != null) {
      channel.close();
      channel = null;
    }
    dialAt = links.clock.awakeNanos() + links.env.random().nextLong(2 * links.timing.hiccupNanos());
    link.onDisconnected();
  }
}
