package dev.understudy.gateway.pipeline;

import dev.understudy.api.Cursor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What {@code XREAD [COUNT n] [BLOCK ms] STREAMS KEY... CURSOR...} asks for.
 *
 * @param count the most events of each key
 * @param blockMillis 0 for no limit, or {@link #NO_BLOCK}
 */
record StreamQuery(long count, long blockMillis, List<Stream> streams) {
  static final long NO_BLOCK = -1;

  private static final String USAGE = "XREAD [COUNT n] [BLOCK ms] STREAMS KEY... CURSOR...";

  /** The cursor is null for {@code $}. */
  record Stream(String key, @Nullable Cursor after) {}

  /** Throws {@link IllegalArgumentException} if the command is not valid. */
  static StreamQuery parse(Command command) {
    long count = Long.MAX_VALUE;
    long blockMillis = NO_BLOCK;
    int at = 1;
    for (; at + 1 < command.size() && !command.isKeyword(at, "STREAMS"); at += 2) {
      if (command.isKeyword(at, "COUNT")) {
        long given = number(command.text(at + 1));
        count = given > 0 ? given : Long.MAX_VALUE;
      } else if (command.isKeyword(at, "BLOCK")) {
        blockMillis = number(command.text(at + 1));
        if (blockMillis < 0) {
          throw new IllegalArgumentException("timeout is negative");
        }
      } else {
        throw new IllegalArgumentException("syntax error: " + USAGE);
      }
    }
    int words = command.size() - at - 1;
    if (words <= 0 || words % 2 != 0) {
      throw new IllegalArgumentException("each key needs a cursor: " + USAGE);
    }
    List<Stream> streams = new ArrayList<>(words / 2);
    for (int key = at + 1; streams.size() < words / 2; key++) {
      String cursor = command.text(key + words / 2);
      streams.add(new Stream(command.text(key), cursor.equals("$") ? null : Cursor.parse(cursor)));
    }
    return new StreamQuery(count, blockMillis, streams);
  }

  private static long number(String text) {
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException bad) {
      throw new IllegalArgumentException("value is not an integer or out of range", bad);
    }
  }
}
