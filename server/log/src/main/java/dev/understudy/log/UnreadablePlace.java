package dev.understudy.log;

/**
 * Watches a place that could not be read at start-up, while a partition still needs it. Only a new
 * start can find the entries there, and no peer may have a state to take instead.
 */
final class UnreadablePlace {
  private static final long PAUSE_NANOS = 5_000_000_000L;

  private final SharedLog log;
  private final SegmentLoad.Unread place;

  UnreadablePlace(SharedLog log, SegmentLoad.Unread place) {
    this.log = log;
    this.place = place;
  }

  void schedule() {
    log.env.schedule(PAUSE_NANOS, this::read);
  }

  private boolean isNeeded() {
    return log.all().stream()
        .filter(LoggedPartition::hasEntries)
        .anyMatch(UnreadablePlace::lacksPlaces);
  }

  /** Entries that the start has found, and a later read has missed, need no new start. */
  private static boolean lacksPlaces(LoggedPartition partition) {
    SectionIndex index = partition.sections();
    return partition.unreadIndex() != 0
        && index.length(index.slotOf(partition.firstUnreadIndex())) == 0;
  }

  private void read() {
    // While it is needed no segment is dropped, so the file is still there.
    if (isNeeded()) {
      place.readAgain(log.env, this::onRead, this::schedule);
    }
  }

  private void onRead() {
    if (isNeeded()) {
      log.env.halt("'" + place.file() + "' can be read again. Start the node again to use it.");
    }
  }
}
