package dev.understudy.client;

import dev.understudy.protocol.wire.AboutPartition;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.service.events.WatchMessage;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** The connection on which one node pushes events. Calls have their own, which it cannot clog. */
final class WatchLink implements Channel.Handler<WatchMessage> {
  /** After this silence its partitions may have other primaries. */
  private static final long DOUBT_NANOS = 2 * WatchMessage.PULSE_NANOS;

  /** TCP retries ever more rarely, so after an outage a new connection is the quicker way back. */
  private static final long PATIENCE_NANOS = 3_000_000_000L;

  final int node;
  final Set<WatchedPartition> partitions = new LinkedHashSet<>();

  private final Watches all;
  private final Channel<WatchMessage> channel;
  private long lastSerial;
  private boolean wasHeard;
  private long heardNanos;
  private long doubtedNanos;
  private long tickedNanos;

  WatchLink(Watches all, int node) {
    this.all = all;
    this.node = node;
    heardNanos = all.env.nanos();
    tickedNanos = heardNanos;
    channel =
        all.switchboard.connect(
            Objects.requireNonNull(all.routes.address(node)),
            Hello.Purpose.WATCHES,
            WatchMessage.CODEC,
            this);
  }

  long nextSerial() {
    return ++lastSerial;
  }

  void send(WatchMessage message) {
    channel.send(message);
  }

  void onTick(long now) {
    // If this process has been frozen, what the node sent meanwhile is yet to be read.
    heardNanos = wasHeard || now - tickedNanos > DOUBT_NANOS ? now : heardNanos;
    tickedNanos = now;
    wasHeard = false;
    if (partitions.isEmpty() || now - heardNanos > PATIENCE_NANOS) {
      lose();
    } else if (now - Math.max(heardNanos, doubtedNanos) > DOUBT_NANOS) {
      doubtedNanos = now;
      partitions.forEach(WatchedPartition::probe);
    }
  }

  @Override
  public void onOpen(Channel<WatchMessage> from, Hello hello) {
    if (hello.sender().node() != node) {
      lose();
    }
  }

  @Override
  public void onMessage(Channel<WatchMessage> from, WatchMessage message) {
    wasHeard = true;
    if (message instanceof WatchMessage.Pulse pulse) {
      pulse.doubted().stream()
          .map(all::existing)
          .filter(Objects::nonNull)
          .forEach(WatchedPartition::onDoubtedByPrimary);
    } else if (message instanceof AboutPartition about) {
      WatchedPartition partition = all.existing(about.partition());
      if (partition != null) {
        partition.onMessage(this, message);
      }
    }
  }

  @Override
  public void onClosed(Channel<WatchMessage> from, Channel.Ending ending, String reason) {
    lose();
  }

  private void lose() {
    close();
    List.copyOf(partitions).forEach(WatchedPartition::onLost);
  }

  void close() {
    channel.close();
    all.links.remove(node);
  }
}
