package dev.understudy.manager.link;

import dev.understudy.protocol.Member;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Suspicion;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Channel;
import java.util.List;

/** A connection from one life of a node. */
public final class NodeLink {
  private final Member life;
  private final Channel<ReportMessage> channel;
  private final Observer observer;
  long syncedVersion = -1;
  List<Suspicion> suspicions = List.of();
  long complainedNanos;

  NodeLink(Member life, Channel<ReportMessage> channel, Observer observer) {
    this.life = life;
    this.channel = channel;
    this.observer = observer;
  }

  public Member life() {
    return life;
  }

  /** The synced version in its last ping, or -1 before the first. */
  public long pingedVersion() {
    return syncedVersion;
  }

  /** Its latest complaints, which a follower keeps in case it comes to lead. */
  public List<Suspicion> suspicions() {
    return suspicions;
  }

  public long complainedNanos() {
    return complainedNanos;
  }

  public void send(ReportMessage message) {
    observer.onManagerMessages(1);
    channel.send(message);
  }

  public long backlogBytes() {
    return channel.backlogBytes();
  }

  /** Whether the node's kernel has taken all that was sent, though the node may be paused. */
  public boolean isAcknowledged() {
    return channel.unacknowledgedNanos() == 0;
  }

  public boolean isOpen() {
    return channel.isOpen();
  }

  void close() {
    channel.close();
  }
}
