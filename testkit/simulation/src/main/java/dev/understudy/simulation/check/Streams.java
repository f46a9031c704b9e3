package dev.understudy.simulation.check;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.PartitionRanges;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which stream each partition is in, and has been. The checkers of logs and configurations know a
 * log by its <em>slot</em>. That is its first partition, unless another log has had that slot.
 */
final class Streams {
  private static final int LATER_SLOTS = 1 << 15;
  private static final long ALONE = 0;

  // Any thread may ask these, as a node hears of a number only after a manager has told of it here.
  private final Map<Integer, Known> byNumber = new ConcurrentHashMap<>();
  private final BitSet firstOfStreams = new BitSet();
  private int nextSlot;

  /** By partition. It is null for one that has only been alone. */
  private final @Nullable Stay[] stays;

  private record Known(int slot, PartitionRanges partitions) {}

  /** A partition has been in that slot since that version. */
  private record Stay(long since, int slot, boolean isLone, @Nullable Stay earlier) {}

  Streams(int partitions) {
    stays = new Stay[partitions];
    nextSlot = partitions;
  }

  int slots() {
    return stays.length + LATER_SLOTS;
  }

  /** Returns false if that number has been given to other partitions. */
  synchronized boolean learn(Config config) {
    int number = config.partition();
    int first = config.partitions().first();
    if (!byNumber.containsKey(number) && (config.stream() != null || firstOfStreams.get(first))) {
      boolean isPlanned =
          config.stream() != null && config.origin() == null && !firstOfStreams.get(first);
      byNumber.put(number, new Known(isPlanned ? first : nextSlot++, config.partitions()));
      firstOfStreams.set(first, isPlanned || firstOfStreams.get(first));
    }
    Known known = byNumber.get(number);
    return known == null || known.partitions.equals(config.partitions());
  }

  /** That of the log with that number. */
  int slotOf(int number) {
    Known known = byNumber.get(number);
    return known == null ? number : known.slot;
  }

  /** The configuration under the number of its slot. */
  Config inSlot(Config config) {
    int slot = slotOf(config.partition());
    return slot == config.partition()
        ? config
        : config.withStream(
            slot, Objects.requireNonNullElseGet(config.stream(), () -> alone(config)));
  }

  /** A lone partition in a later slot must still say which it is. */
  private static Config.OfStream alone(Config config) {
    return new Config.OfStream(config.partitions(), ALONE);
  }

  static boolean isLone(Config inSlot) {
    return inSlot.stream() == null || inSlot.stream().born() == ALONE;
  }

  /** Its slot has the partition from that configuration on. */
  void give(int partition, Config inSlot) {
    stays[partition] =
        new Stay(inSlot.version(), inSlot.partition(), isLone(inSlot), stays[partition]);
  }

  /** The slot that has the partition now. It also takes a stream's number. */
  int ownerOf(int partition) {
    if (partition >= stays.length) {
      return slotOf(partition);
    }
    Stay stay = stays[partition];
    return stay == null ? partition : stay.slot;
  }

  boolean isInOne(int partition) {
    Stay stay = stays[partition];
    return stay != null && !stay.isLone;
  }

  /** The slot of the partition's own log if it was alone in that term, or else -1. */
  int loneSlotIn(long term, int partition) {
    Stay stay = stays[partition];
    while (stay != null && stay.since > term) {
      stay = stay.earlier;
    }
    return stay == null ? partition : stay.isLone ? stay.slot : -1;
  }

  /** All that have had it, and that of its own number. */
  IntStream slotsOf(int partition) {
    return IntStream.concat(
        Stream.iterate(stays[partition], Objects::nonNull, Stay::earlier).mapToInt(Stay::slot),
        IntStream.of(slotOf(partition)));
  }
}
