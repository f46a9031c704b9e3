package dev.understudy.state.memory;

import dev.understudy.state.machine.Position;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The name of a checkpoint file of the first format, which is still read. It gives the position.
 */
public record CheckpointName(int partition, Position position) {
  /** Begins the name of a checkpoint whose writing did not end. */
  public static final String UNFINISHED = "unfinished-";

  private static final Pattern NAME =
      Pattern.compile("checkpoint-([0-9]{1,9})-([0-9]{1,18})-([0-9a-f]{1,16})");

  public static @Nullable CheckpointName parse(String file) {
    Matcher parts = NAME.matcher(file);
    if (!parts.matches()) {
      return null;
    }
    long index = Long.parseLong(parts.group(2));
    long term = Long.parseUnsignedLong(parts.group(3), 16);
    return new CheckpointName(Integer.parseInt(parts.group(1)), new Position(index, term));
  }
}
