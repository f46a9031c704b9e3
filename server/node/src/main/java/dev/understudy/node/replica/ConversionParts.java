package dev.understudy.node.replica;

import dev.understudy.protocol.Entry;
import java.util.function.Consumer;

/** Logs the conversion of a released heap state. No write runs meanwhile. */
final class ConversionParts {
  /** Which makes about 1 MB. */
  private static final int MOST_UNCOMMITTED = 5;

  private ConversionParts() {}

  /** Gives the log those that are due, behind so many entries that are on their way there. */
  static void logDue(LedPartition led, int unlogged, Consumer<Entry> log) {
    for (long next = led.lastIndex() + unlogged + 1;
        next <= led.commitIndex() + MOST_UNCOMMITTED;
        next++) {
      long wallMillis = led.node.parts.clock().wallMillis();
      Entry part = led.state.convert(new Entry(led.primary.term, next, wallMillis, 0, null));
      if (part == null) {
        return;
      }
      log.accept(part);
      led.watch();
    }
  }
}
