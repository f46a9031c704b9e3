package dev.understudy.service.consumers;

import dev.understudy.api.Cursor;
import dev.understudy.protocol.Partitioning;
import dev.understudy.service.events.EventWriter;
import dev.understudy.service.events.StoredEvent;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names an event among those of all keys, in the form of a Redis stream's id. Cursors of two
 * partitions can be equal, so the sequence ends with the 32 bits of the key's hash that choose the
 * partition. It is the same in a cluster with more partitions, and a key's ids rise.
 */
public record EventId(long millis, long sequence) {
  private static final Pattern TEXT = Pattern.compile("([0-9]{1,18})-([0-9]{1,19})");
  private static final long LARGE_SERIAL = 1L << 30;

  public static EventId of(StoredEvent event) {
    Cursor cursor = event.cursor();
    // Beyond a thousand events of one millisecond, there is no room for the random digits.
    long serial =
        cursor.serial() < LARGE_SERIAL
            ? cursor.serial()
            : LARGE_SERIAL + cursor.serial() / EventWriter.MARKS % LARGE_SERIAL;
    return new EventId(
        cursor.millis(), serial << Integer.SIZE | Integer.toUnsignedLong(hashOf(event.key())));
  }

  static int hashOf(String key) {
    return (int) (Partitioning.hashOf(key) >>> Integer.SIZE);
  }

  /** Throws {@link IllegalArgumentException} unless {@link #toString} may have written it. */
  public static EventId parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException("'%.60s' is not the id of an event".formatted(text));
    }
    return new EventId(Long.parseLong(parts.group(1)), Long.parseUnsignedLong(parts.group(2)));
  }

  public int partition(int partitions) {
    return Partitioning.partitionOfHash((int) sequence, partitions);
  }

  @Override
  public String toString() {
    return millis + "-" + sequence;
  }
}
