package dev.understudy.node.mail;

import dev.understudy.env.Address;
import dev.understudy.node.link.NodeParts;
import dev.understudy.protocol.MailEnvelope;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Levels;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Takes messages to nodes that no chain of nodes leads to, as between two sites that are cut. */
final class WaysThroughManagers implements Channel.Handler<MailEnvelope> {
  private static final long MOST_BACKLOG_BYTES = 4 << 20;
  private static final long SILENT_NANOS = 2_000_000_000L;

  /** However many of a node's partitions are sought, the managers are asked once in this time. */
  private static final long GAP_NANOS = 300_000_000;

  private final NodeParts parts;
  private final BiConsumer<MailMessage, MessageRouter.Way> receiver;
  private final int self;
  private final Map<Address, Dialled> byManager = new LinkedHashMap<>();
  private final Map<Integer, Try> tries = new HashMap<>();

  private record Dialled(Channel<MailEnvelope> channel, long sinceNanos) {}

  private record Try(int manager, long atNanos) {}

  WaysThroughManagers(NodeParts parts, BiConsumer<MailMessage, MessageRouter.Way> receiver) {
    this.parts = parts;
    this.receiver = receiver;
    self = parts.log().self().node();
    parts.switchboard().accept(Hello.Purpose.MAIL_TUNNEL, MailEnvelope.CODEC, () -> this);
  }

  /** The place in their list of the manager through which to ask for that node now, or -1. */
  int takeTurnToAsk(int node) {
    long now = parts.clock().awakeNanos();
    Try last = tries.get(node);
    int managers = parts.managers().addresses().size();
    if (parts.switchboard().level() < Levels.FOURTH
        || managers == 0
        || (last != null && now - last.atNanos < GAP_NANOS)) {
      return -1;
    }
    // Nodes begin with different managers, which then share the load.
    int manager = ((last == null ? self : last.manager) + 1) % managers;
    tries.put(node, new Try(manager, now));
    return manager;
  }

  MessageRouter.Way to(int node, int manager) {
    return message -> {
      List<Address> managers = parts.managers().addresses();
      if (manager < managers.size()) {
        send(byManager.computeIfAbsent(managers.get(manager), this::dial).channel, node, message);
      }
    };
  }

  private Dialled dial(Address manager) {
    return new Dialled(
        parts.switchboard().connect(manager, Hello.Purpose.MAIL_TUNNEL, MailEnvelope.CODEC, this),
        parts.clock().awakeNanos());
  }

  private void send(Channel<MailEnvelope> channel, int node, MailMessage message) {
    if (channel.backlogBytes() < MOST_BACKLOG_BYTES) {
      channel.send(new MailEnvelope(self, node, MailMessage.CODEC.toBytes(message)));
    }
  }

  /** Managers close the connections that are idle. */
  void onTick() {
    if (byManager.isEmpty()) {
      return;
    }
    for (Dialled each : List.copyOf(byManager.values())) {
      long silentNanos =
          each.channel.isOpen()
              ? each.channel.unacknowledgedNanos()
              : parts.clock().awakeNanos() - each.sinceNanos;
      if (silentNanos > SILENT_NANOS) {
        close(each.channel);
      }
    }
  }

  @Override
  public void onMessage(Channel<MailEnvelope> from, MailEnvelope envelope) {
    if (envelope.to() == self) {
      receiver.accept(
          MailMessage.CODEC.fromBytes(envelope.message()),
          answer -> send(from, envelope.from(), answer));
    }
  }

  @Override
  public void onClosed(Channel<MailEnvelope> closed, Channel.Ending ending, String reason) {
    close(closed);
  }

  private void close(Channel<MailEnvelope> channel) {
    channel.close();
    byManager.values().removeIf(each -> each.channel == channel);
  }
}
