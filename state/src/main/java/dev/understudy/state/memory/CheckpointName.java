package dev.understudy.state.memory;

import dev.understudy.state.machine.Position;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A checkpoint's file name. It gives the position, so a node starts without reading any. */
public record CheckpointName(int partition, Position position) {
  /** Begins the name of a checkpoint that is still being written. */
  static final String UNFINISHED = "unfinished-";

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

  @Override
  public String toString() {
    return "checkpoint-"
        + partition
        + "-"
        + position.index()
        + "-"
        + Long.toHexString(position.term());
  }
}
