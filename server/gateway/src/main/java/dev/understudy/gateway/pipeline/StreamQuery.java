package dev.understudy.gateway.pipeline;

import dev.understudy.api.Cursor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What {@code XREAD [COUNT n] [BLOCK ms] STREAMS KEY... CURSOR...} asks for, or an XREADGROUP.
 *
 * @param count the most events of each key
 * @param blockMillis 0 for no limit, or {@link #NO_BLOCK}
 * @param keys how many there are. They and their cursors are read only when they are asked for.
 */
record StreamQuery(long count, long blockMillis, Command command, int keys) {
  static final long NO_BLOCK = -1;

  private static final long LONGEST_BLOCK_MILLIS = TimeUnit.DAYS.toMillis(36_525);

  /** Throws {@link IllegalArgumentException} if the command is not valid. */
  static StreamQuery parse(Command command, int firstOption, String usage) {
    long count = Long.MAX_VALUE;
    long blockMillis = NO_BLOCK;
    int at = firstOption;
    for (; at + 1 < command.size() && !command.isKeyword(at, "STREAMS"); at += 2) {
      if (command.isKeyword(at, "COUNT")) {
        long given = number(command.text(at + 1));
        count = given > 0 ? given : Long.MAX_VALUE;
      } else if (command.isKeyword(at, "BLOCK")) {
        blockMillis = Math.min(number(command.text(at + 1)), LONGEST_BLOCK_MILLIS);
        if (blockMillis < 0) {
          throw new IllegalArgumentException("timeout is negative");
        }
      } else {
        throw new IllegalArgumentException("syntax error: " + usage);
      }
    }
    int words = command.size() - at - 1;
    if (words <= 0 || words % 2 != 0) {
      throw new IllegalArgumentException("each key needs a cursor: " + usage);
    }
    return new StreamQuery(count, blockMillis, command, words / 2);
  }

  byte[] keyWord(int stream) {
    return command.words().get(command.size() - 2 * keys + stream);
  }

  byte[] cursorWord(int stream) {
    return command.words().get(command.size() - keys + stream);
  }

  String key(int stream) {
    return command.text(command.size() - 2 * keys + stream);
  }

  /** Null for {@code $}. */
  @Nullable Cursor cursor(int stream) {
    String text = command.text(command.size() - keys + stream);
    return text.equals("$") ? null : Cursor.parse(text);
  }

  boolean hasNow() {
    return IntStream.range(0, keys)
        .anyMatch(stream -> command.isKeyword(command.size() - keys + stream, "$"));
  }

  private static long number(String text) {
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException bad) {
      throw new IllegalArgumentException("value is not an integer or out of range", bad);
    }
  }
}
