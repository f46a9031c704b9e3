package dev.understudy.client.groups;

import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.service.consumers.ConsumerMessage;
import dev.understudy.service.consumers.EventId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;

/** The connection on which all of a client's consumers take events from one node. */
final class GroupLink implements Channel.Handler<ConsumerMessage> {
  /** Ticks and not time, so that this process's own pauses do not count. */
  private static final int MOST_SILENT_TICKS = 30;

  final int node;

  /** Those for which the node delivers. */
  List<Integer> partitions = List.of();

  boolean hasPulsed;

  private final Groups all;
  private final Channel<ConsumerMessage> channel;
  private final Map<Long, IntConsumer> awaitingCount = new LinkedHashMap<>();
  private long lastSerial;
  private int silentTicks;
  private long pingedNanos;
  private boolean isClosed;

  GroupLink(Groups all, int node) {
    this.all = all;
    this.node = node;
    pingedNanos = all.env.nanos();
    channel =
        all.cluster
            .switchboard()
            .connect(
                Objects.requireNonNull(all.cluster.routes().address(node)),
                Hello.Purpose.CONSUMERS,
                ConsumerMessage.CODEC,
                this);
  }

  void send(ConsumerMessage message) {
    channel.send(message);
  }

  /** Returns how often the counter will be called, later. Without ids it makes a round trip. */
  int acknowledge(String group, List<EventId> ids, IntConsumer counter) {
    int messages = 0;
    for (int from = 0;
        from < Math.max(1, ids.size()) && !isClosed;
        from += ConsumerMessage.MOST_ITEMS) {
      int to = Math.min(ids.size(), from + ConsumerMessage.MOST_ITEMS);
      awaitingCount.put(++lastSerial, counter);
      send(new ConsumerMessage.Ack(lastSerial, group, ids.subList(from, to)));
      messages++;
    }
    return messages;
  }

  void onTick(long now) {
    if (++silentTicks > MOST_SILENT_TICKS) {
      close();
    } else if (now - pingedNanos >= ConsumerMessage.PULSE_NANOS) {
      pingedNanos = now;
      send(new ConsumerMessage.Ping());
    }
  }

  @Override
  public void onOpen(Channel<ConsumerMessage> from, Hello hello) {
    if (hello.sender().node() != node) {
      close();
    }
  }

  @Override
  public void onMessage(Channel<ConsumerMessage> from, ConsumerMessage message) {
    silentTicks = 0;
    if (message instanceof ConsumerMessage.ForConsumer news) {
      GroupReader reader = all.readers.get(news.consumer());
      if (reader != null) {
        reader.onMessage(this, news);
      }
    } else if (message instanceof ConsumerMessage.Acked acked) {
      Objects.requireNonNull(awaitingCount.remove(acked.serial())).accept(acked.count());
    } else if (message instanceof ConsumerMessage.Pulse pulse && pulse.partitions() != null) {
      hasPulsed = true;
      partitions = pulse.partitions();
      all.onPartitionsChanged(this);
    }
  }

  @Override
  public void onClosed(Channel<ConsumerMessage> from, Channel.Ending ending, String reason) {
    close();
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      channel.close();
      all.onClosed(this);
      List.copyOf(awaitingCount.values()).forEach(counter -> counter.accept(0));
    }
  }
}
