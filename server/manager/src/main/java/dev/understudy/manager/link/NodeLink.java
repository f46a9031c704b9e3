package dev.understudy.manager.link;

import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Suspicion;
import dev.understudy.protocol.report.Charter;
import dev.understudy.protocol.report.RebuildMessage;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Levels;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A connection from one life of a node. */
public final class NodeLink {
  private final Member life;
  private final Channel<ReportMessage> channel;
  private final Observer observer;
  private final long cluster;
  private final Levels levels;
  private final LongSupplier epoch;
  private long toldEpoch;
  private @Nullable Charter toldCharter;
  long syncedVersion = -1;
  long knownVersion;
  long leapAtPing;
  int loops = NodeIds.MAX_LOOPS;
  List<Suspicion> suspicions = List.of();
  long complainedNanos;

  NodeLink(Hello hello, Channel<ReportMessage> channel, LongSupplier epoch, Observer observer) {
    this.life = hello.sender();
    this.cluster = hello.cluster();
    this.levels = hello.levels();
    this.epoch = epoch;
    this.channel = channel;
    this.observer = observer;
  }

  public Member life() {
    return life;
  }

  /** The cluster that the node was in when it dialled, or 0. */
  public long cluster() {
    return cluster;
  }

  /** As they were when the node dialled. */
  public Levels levels() {
    return levels;
  }

  /** The synced version in its last ping, or -1 before the first. */
  public long pingedVersion() {
    return syncedVersion;
  }

  /** From its last ping. */
  public long knownVersion() {
    return knownVersion;
  }

  /** Whether its last ping came after that leap. Forgotten decisions may follow an earlier one. */
  public boolean hasPingedSince(long leap) {
    return leapAtPing == leap;
  }

  /** How many its process runs. */
  public int loops() {
    return loops;
  }

  /** Its latest complaints, which a follower keeps in case it comes to lead. */
  public List<Suspicion> suspicions() {
    return suspicions;
  }

  public long complainedNanos() {
    return complainedNanos;
  }

  public void send(ReportMessage message) {
    if (toldEpoch != epoch.getAsLong()) {
      toldEpoch = epoch.getAsLong();
      send(new RebuildMessage.Epoch(toldEpoch));
    }
    observer.onManagerMessages(1);
    channel.send(message);
  }

  /** Sends the charter, unless this connection has carried it. A leader makes each one once. */
  public void keepTold(Charter charter) {
    if (!charter.equals(toldCharter)) {
      toldCharter = charter;
      send(new RebuildMessage.Keep(charter));
    }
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
