package dev.understudy.node.consumers;

import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.service.consumers.ConsumerMessage;
import dev.understudy.service.consumers.EventId;
import dev.understudy.service.consumers.GroupCommand;
import dev.understudy.service.consumers.SetAsideEvent;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One client's connection, and its consumers. */
final class ConsumerConnection implements Channel.Handler<ConsumerMessage> {
  private static final long SILENCE_NANOS = 30_000_000_000L;

  /** A client that asks for more while so much is on its way gets nothing for now. */
  private static final long MOST_BACKLOG_BYTES = 4 << 20;

  long heardNanos;

  private final ConsumerGroups all;
  private final Map<Integer, Member> members = new LinkedHashMap<>();
  private @Nullable Channel<ConsumerMessage> channel;
  private @Nullable BitSet toldPartitions;

  ConsumerConnection(ConsumerGroups all) {
    this.all = all;
  }

  @Override
  public void onOpen(Channel<ConsumerMessage> opened, Hello hello) {
    channel = opened;
    heardNanos = all.parts.clock().awakeNanos();
    all.connections.add(this);
    pulse(all.servedPartitions());
  }

  @Override
  public void onMessage(Channel<ConsumerMessage> from, ConsumerMessage message) {
    heardNanos = all.parts.clock().awakeNanos();
    if (from.backlogBytes() > 2 * MOST_BACKLOG_BYTES) {
      close();
    } else if (message instanceof ConsumerMessage.Take take) {
      Member member = members.get(take.consumer());
      int most = from.backlogBytes() > MOST_BACKLOG_BYTES ? 0 : ConsumerMessage.MOST_ITEMS;
      if (member != null) {
        send(member.queue.take(member, Math.min(most, take.mostEvents())));
      }
    } else if (message instanceof ConsumerMessage.Ack ack) {
      GroupQueue queue = all.queues.get(ack.group());
      int count = 0;
      for (EventId id : ack.ids()) {
        count += queue != null && queue.acknowledge(id) ? 1 : 0;
      }
      if (count < ack.ids().size()) {
        // The client sends on those of partitions that have moved.
        pulse(all.servedPartitions());
      }
      send(new ConsumerMessage.Acked(ack.serial(), count));
    } else if (message instanceof ConsumerMessage.Reject reject) {
      Member member = members.get(reject.consumer());
      String failure = reject.failure();
      if (member != null) {
        member.queue.reject(
            member, reject.id(), failure == null ? null : SetAsideEvent.shorten(failure));
      }
    } else if (message instanceof ConsumerMessage.Heard heard) {
      onHeard(heard);
    } else if (message instanceof ConsumerMessage.Join join) {
      onJoin(join);
    } else if (message instanceof ConsumerMessage.Leave leave) {
      Member member = members.remove(leave.consumer());
      if (member != null) {
        member.queue.leave(member, null);
      }
    }
  }

  private void onHeard(ConsumerMessage.Heard heard) {
    GroupQueue queue = all.queues.get(heard.group());
    for (ConsumerMessage.Loss loss : heard.losses()) {
      GroupProgress progress = queue == null ? null : queue.partitions.get(loss.partition());
      if (progress != null) {
        progress.onHeard(loss);
      }
    }
  }

  private void onJoin(ConsumerMessage.Join join) {
    if (members.containsKey(join.consumer())
        || members.size() >= ConsumerMessage.MOST_ITEMS
        || !GroupCommand.NAME.matcher(join.group()).matches()) {
      close();
      return;
    }
    Member member = new Member(this, all.queueOf(join.group()), join);
    members.put(member.number, member);
    member.queue.join(member);
  }

  void pulse(BitSet served) {
    if (all.parts.clock().awakeNanos() - heardNanos > SILENCE_NANOS) {
      close();
    } else {
      send(
          new ConsumerMessage.Pulse(
              served.equals(toldPartitions) ? null : served.stream().boxed().toList()));
      toldPartitions = served;
    }
  }

  void send(ConsumerMessage message) {
    Objects.requireNonNull(channel).send(message);
  }

  @Override
  public void onClosed(Channel<ConsumerMessage> closed, Channel.Ending ending, String reason) {
    // A queue may be going through its members.
    all.parts.env().atEndOfTurn(this::close);
  }

  private void close() {
    Objects.requireNonNull(channel).close();
    all.connections.remove(this);
    members.values().forEach(member -> member.queue.leave(member, "its consumer has gone"));
    members.clear();
  }
}
