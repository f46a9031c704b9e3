package dev.understudy.service.consumers;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Family;
import dev.understudy.service.events.StoredEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a client's consumers get events from a node, whichever partitions that leads. The client
 * numbers them. A message that is lost costs a repeated delivery, and never an event.
 */
public sealed interface ConsumerMessage {
  long PULSE_NANOS = 500_000_000;

  /** Of the events in a message, and of the consumers on a connection. */
  int MOST_ITEMS = 4096;

  /** From this attempt on an event goes alone, in case it is what ends its consumers. */
  int LONE_ATTEMPT = 3;

  /** How a consumer holds its events. */
  enum Kind {
    /** It reports each failure, and keeps events for as long as its client is heard. */
    HANDLER,
    /**
     * Only time shows that it has failed. It may read on in a key without acknowledging, as a Redis
     * client expects.
     */
    POLLER
  }

  /** From a node, for one of the client's consumers. */
  sealed interface ForConsumer extends ConsumerMessage {
    int consumer();
  }

  record Join(int consumer, String group, Kind kind) implements ConsumerMessage {}

  record Leave(int consumer) implements ConsumerMessage {}

  /** There is something to take. It is not said again before a {@link Given} says otherwise. */
  record Ready(int consumer) implements ForConsumer {}

  /** It is answered at once. */
  record Take(int consumer, int mostEvents) implements ConsumerMessage {}

  /**
   * An event, and how often this primary has tried it, from 1.
   *
   * @param lostConsumer whether its latest failure was that its consumer went or fell silent
   */
  record Delivery(StoredEvent event, int attempt, boolean lostConsumer) {}

  /**
   * Where a partition's history is not what its consumers would think.
   *
   * @param expired how many events have expired unread since a consumer last heard of any
   * @param expiredInAll the same since the group began
   * @param tookBack whether a recovery or a forced promotion may have given up delivered events
   */
  record Loss(int partition, long expired, long expiredInAll, boolean tookBack) {}

  record Given(int consumer, List<Delivery> deliveries, List<Loss> losses, boolean hasMore)
      implements ForConsumer {}

  /** Any client may acknowledge what another has taken. */
  record Ack(long serial, String group, List<EventId> ids) implements ConsumerMessage {}

  /** So many of those were waiting for it. If not all were, a {@link Pulse} comes before it. */
  record Acked(long serial, int count) implements ConsumerMessage {}

  /**
   * Gives back an event with the later ones of its key. The failure is null if it was not tried.
   */
  record Reject(int consumer, EventId id, @Nullable String failure) implements ConsumerMessage {}

  record Heard(String group, List<Loss> losses) implements ConsumerMessage {}

  /** Those partitions of the node lack the consumer's group. */
  record Lacking(int consumer, List<Integer> partitions) implements ForConsumer {}

  /** The client is there. */
  record Ping() implements ConsumerMessage {}

  /** The node is there, and delivers for those partitions. They are null if nothing has changed. */
  record Pulse(@Nullable List<Integer> partitions) implements ConsumerMessage {}

  Codec<ConsumerMessage> CODEC =
      new Family<ConsumerMessage>()
          .with(0, Ready.class)
          .with(1, Take.class)
          .with(2, Given.class)
          .with(3, Ack.class)
          .with(4, Acked.class)
          .with(5, Reject.class)
          .with(6, Join.class)
          .with(7, Leave.class)
          .with(8, Heard.class)
          .with(9, Lacking.class)
          .with(10, Ping.class)
          .with(11, Pulse.class);
}
