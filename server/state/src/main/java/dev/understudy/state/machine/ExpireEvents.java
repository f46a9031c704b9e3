package dev.understudy.state.machine;

import dev.understudy.service.consumers.UnreadEvents;
import dev.understudy.service.events.EventWriter;
import dev.understudy.service.rows.SystemRows;
import java.util.function.Predicate;

/** Removes the first of the events whose time is over by then. Its result is empty. */
public record ExpireEvents(long nowMillis) implements SystemCommand {
  /** The clock may have gone back between the listing and the entry. */
  public byte[] runOn(
      SystemRows rows, long loggedMillis, Predicate<String> isOwnKey, boolean hasSpace) {
    UnreadEvents unread = new UnreadEvents(rows, isOwnKey, hasSpace);
    new EventWriter(rows).expire(Math.min(nowMillis, loggedMillis), loggedMillis, unread);
    unread.saveCounts();
    return new byte[0];
  }
}
