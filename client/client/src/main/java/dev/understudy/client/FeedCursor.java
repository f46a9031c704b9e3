package dev.understudy.client;

import dev.understudy.api.Cursor;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A place in the events of all keys. Its text takes some 22 bytes for each partition.
 *
 * @param partitions the place in each, or none for the oldest events that are kept
 */
public record FeedCursor(List<Cursor> partitions) {
  /** Stands before the oldest events that are kept when it is used. */
  public static final FeedCursor OLDEST = new FeedCursor(List.of());

  /** Copies the list. */
  public FeedCursor {
    partitions = partitions instanceof Cursors ? partitions : List.copyOf(partitions);
  }

  /** Reads what {@link #toString} wrote. */
  public static FeedCursor parse(String text) {
    return text.equals("0")
        ? OLDEST
        : new FeedCursor(Arrays.stream(text.split(",", -1)).map(Cursor::parse).toList());
  }

  /** The same with another cursor wherever it has {@link Cursor#OLDEST}. */
  public FeedCursor withOldestAs(Cursor other) {
    return new FeedCursor(
        partitions.isEmpty()
            ? List.of(other)
            : partitions.stream().map(each -> each.equals(Cursor.OLDEST) ? other : each).toList());
  }

  @Override
  public String toString() {
    return partitions.isEmpty()
        ? "0"
        : partitions.stream().map(Cursor::toString).collect(Collectors.joining(","));
  }
}
