package dev.understudy.state.machine;

import dev.understudy.service.SystemRows;
import dev.understudy.service.events.EventWriter;

/** Removes the first of the events whose time is over by then. Its result is empty. */
public record ExpireEvents(long nowMillis) implements SystemCommand {
  public byte[] runOn(SystemRows rows) {
    new EventWriter(rows).expire(nowMillis);
    return new byte[0];
  }
}
