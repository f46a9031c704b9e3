package dev.understudy.service.events;

import dev.understudy.api.Cursor;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.wire.AboutPartition;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Family;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a client hears of events as they commit. None of it is stored, and no promise but promptness
 * rests on it: what does not follow a client's cursor only makes it read.
 */
public sealed interface WatchMessage {
  long PULSE_NANOS = 300_000_000;

  /** All that a node keeps of what is watched: a key, or with null the feed. */
  static long topicOf(@Nullable String key) {
    return key == null ? 0 : Partitioning.hashOf(key);
  }

  /** Asks a serving primary for the events of every write that it runs from now on. */
  record Watch(int partition, long serial, List<Long> topics)
      implements WatchMessage, AboutPartition {}

  record Unwatch(int partition, List<Long> topics) implements WatchMessage, AboutPartition {}

  /** Answers the {@link Watch} with that serial. */
  record Watching(int partition, long serial, Answer answer)
      implements WatchMessage, AboutPartition {}

  /** Only the first means that anything was taken. */
  enum Answer {
    TAKEN,
    NOT_SERVING,
    FULL
  }

  /**
   * Committed events of a key follow {@code previous}, through {@code latest}.
   *
   * @param key null for the feed
   * @param events all of them, or none if they have to be read
   */
  record Pushed(
      int partition, @Nullable String key, Cursor previous, Cursor latest, List<StoredEvent> events)
      implements WatchMessage, AboutPartition {
    /** Says that a key's events have been erased, or those of one of its services. */
    public static Pushed erasure(int partition, String key) {
      return new Pushed(partition, key, Cursor.OLDEST, EventRows.START, List.of());
    }

    public boolean isErasure() {
      return latest.equals(EventRows.START);
    }
  }

  /** The term is over, and all that was watched in the partition is forgotten. */
  record Dropped(int partition) implements WatchMessage, AboutPartition {}

  /**
   * Says that the node is there, and which partitions may have another primary, or have a new
   * backup.
   */
  record Pulse(List<Integer> doubted) implements WatchMessage {}

  Codec<WatchMessage> CODEC =
      new Family<WatchMessage>()
          .with(0, Pushed.class)
          .with(1, Watch.class)
          .with(2, Unwatch.class)
          .with(3, Watching.class)
          .with(4, Dropped.class)
          .with(5, Pulse.class);
}
