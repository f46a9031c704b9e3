package dev.understudy.service.events;

import dev.understudy.api.Cursor;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first events behind a cursor.
 *
 * @param events none if the cursor does not hold
 * @param latest the cursor of the last event that there has been, kept or not. A page that is made
 *     of pushes may not know of the very last.
 * @param unfinishedAt null unless the search has stopped there without an event, and the reader
 *     must ask again from there
 */
public record EventPage(
    Verdict verdict, List<StoredEvent> events, Cursor latest, @Nullable Cursor unfinishedAt) {
  /** The answer to an {@link EventQuery}: a page for each of its first parts, and at least one. */
  public static final Codec<List<EventPage>> ANSWER =
      Records.listOf(Records.growing(EventPage.class));

  public EventPage(Verdict verdict, List<StoredEvent> events, Cursor latest) {
    this(verdict, events, latest, null);
  }

  /** Whether a reader can go on from its cursor without a gap. */
  public enum Verdict {
    HOLDS(""),
    TOO_OLD("is too old: events behind it are no longer kept"),
    LOST(
        "is not in this history: its event was erased, or given up by a recovery or a restore, or is of another key");

    /** Completes "the cursor". */
    public final String complaint;

    Verdict(String complaint) {
      this.complaint = complaint;
    }
  }

  /** Where a reader goes on that has asked for what follows that cursor, which holds. */
  public Cursor end(Cursor asked) {
    if (!events.isEmpty()) {
      return events.get(events.size() - 1).cursor();
    }
    return asked.isAfter(latest) && !OldestCursor.isOne(asked) ? asked : latest;
  }
}
