package dev.understudy.state.machine;

import dev.understudy.service.events.EventWriter;
import dev.understudy.service.rows.SystemRows;

/** Removes the first of the events whose time is over by then. Its result is empty. */
public record ExpireEvents(long nowMillis) implements SystemCommand {
  /** The clock may have gone back between the listing and the entry. */
  public byte[] runOn(SystemRows rows, long loggedMillis) {
    new EventWriter(rows).expire(Math.min(nowMillis, loggedMillis), loggedMillis);
    return new byte[0];
  }
}
