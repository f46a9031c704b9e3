import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/**
 * How far to search the model of streams.
 *
 * @param streams how many there are at first. All but the first have one partition.
 * @param members how many each has at first
 * @param plan if it is not empty, the only decisions and faults, in their order. All other steps
 *     still come in any order, so a long story costs few states.
 */
record StreamBounds(
    int partitions,
    int streams,
    int members,
    int writes,
    int decisions,
    int faults,
    List<Event> plan) {
  /** The decisions, and from {@link #WIPE} on the faults. */
  enum Event {
    APPOINT,
    MEMBERS,
    REGROUP,
    RECOVER,
    WIPE,
    REBUILD,
    /** An image of a node is taken, and it may be restored at any later time. */
    IMAGE,
    /** The same for the managers. */
    MANAGERS
  }

  static List<Event> plan(String names) {
    return names == null
        ? List.of()
        : Arrays.stream(names.toUpperCase(Locale.ROOT).split(",")).map(Event::valueOf).toList();
  }

  boolean allow(Fleet now, Event event) {
    int past = now.decisions + now.faults;
    if (!plan.isEmpty()) {
      return past < plan.size() && plan.get(past) == event;
    }
    return event.compareTo(Event.WIPE) < 0 ? now.decisions < decisions : now.faults < faults;
  }
}
