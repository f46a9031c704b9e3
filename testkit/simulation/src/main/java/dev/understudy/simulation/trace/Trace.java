package dev.understudy.simulation.trace;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The readable trace: one line for each event, with its number, time, process and partition. Events
 * are numbered before they are filtered, so a number means the same in every view of a run.
 */
public final class Trace {
  private static final int LONGEST_TEXT = 60;
  private static final int LONGEST_EVENT = 2000;

  /** What an array or a plain object prints is its address, which differs from run to run. */
  private static final Pattern ADDRESS = Pattern.compile("(\\[[A-Z]|[\\w$.;/]+)@[0-9a-f]{1,8}\\b");

  private final Writer out;
  private final Filter filter;
  private long stopAt = Long.MAX_VALUE;
  private long count;
  private @Nullable Place stop;

  /**
   * Which events to keep. A line must pass each part that is not empty.
   *
   * @param partitions events of no partition, such as faults, pass too
   * @param texts one of them must occur in the event
   */
  public record Filter(Set<String> processes, Set<Integer> partitions, List<String> texts) {
    public static final Filter NONE = new Filter(Set.of(), Set.of(), List.of());

    boolean keeps(String process, int partition, String event) {
      boolean chatter =
          partition < 0 && (event.startsWith("send ") || event.startsWith("receive "));
      return (processes.isEmpty() || processes.contains(process))
          && (partitions.isEmpty() || partitions.contains(partition) || (partition < 0 && !chatter))
          && (texts.isEmpty() || texts.stream().anyMatch(event::contains));
    }
  }

  /** Where and when an event happened. */
  public record Place(long nanos, String process, String event) {}

  public Trace(Writer out, Filter filter) {
    this.out = out;
    this.filter = filter;
  }

  /** Ends the trace, and the run, with this event. */
  public Trace stoppingAt(long event) {
    stopAt = event;
    return this;
  }

  /** The event to stop at, once it has happened. */
  public @Nullable Place stop() {
    return stop;
  }

  public void add(long nanos, String process, int partition, String event) {
    if (stop != null) {
      return;
    }
    if (++count == stopAt) {
      stop = new Place(nanos, process, readable(event));
    }
    if (filter.keeps(process, partition, event)) {
      String micros = Long.toString(1_000_000 + nanos / 1000 % 1_000_000).substring(1);
      try {
        out.write(
            "#"
                + count
                + " "
                + nanos / 1_000_000_000
                + "."
                + micros
                + " "
                + process
                + (partition < 0 ? " " : " p" + partition + " ")
                + readable(event)
                + "\n");
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  /** Cuts a user's value down to what helps to recognise it. */
  public static String shorten(String text) {
    return cut(text, LONGEST_TEXT);
  }

  private static String readable(String event) {
    String text = cut(event, LONGEST_EVENT).replace('\n', ' ');
    return text.indexOf('@') < 0 ? text : ADDRESS.matcher(text).replaceAll("_");
  }

  private static String cut(String text, int length) {
    if (text.length() <= length) {
      return text;
    }
    return text.substring(
            0, Character.isHighSurrogate(text.charAt(length - 1)) ? length - 1 : length)
        + "...";
  }
}
