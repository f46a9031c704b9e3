package dev.understudy.service.rows;

import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.service.encoding.SpareRoom;
import dev.understudy.service.events.EventWriter;

/**
 * A store as the framework sees it during a call. What it changes in its own groups is part of the
 * call: it stays after an exception, and goes if the call is dropped.
 */
public interface KeyedStore extends Store, SystemRows {
  /** The key of the running call, in UTF-8. */
  byte[] key();

  /** The cluster's wall time when the running read was taken. */
  long readMillis();

  /** Where the running call puts its result together. */
  default SpareRoom room() {
    return new SpareRoom();
  }

  /** Has the running write send the command of a call to that call's key. */
  void send(byte[] to, byte[] call);

  /** Erases what the running call's key owns in one service. The first one's name is empty. */
  void eraseKeyIn(String service);

  @Override
  default void eraseKey() {
    eraseKeyIn("");
  }

  /** Whether a later version of the service than the call's has run in the cluster. */
  default boolean isSuperseded() {
    return false;
  }

  /** That time of a write, or the earlier one while the clocks are split. */
  default long undisputedMillis(long wallMillis) {
    return wallMillis;
  }

  /** Adds an event of the running call's key, given the time and the seed of that write. */
  default void emit(byte[] event, long keepMillis, long wallMillis, long seed) {
    EventWriter writer = new EventWriter(this);
    // The time holds for all of the partition's events, which a later version may need for longer.
    long millis = isSuperseded() ? Math.max(keepMillis, writer.keepMillisOfHeld()) : keepMillis;
    writer.emit(key(), event, millis, wallMillis, undisputedMillis(wallMillis), seed);
  }

  @Override
  default Rows own(String table) {
    return new OwnRows(this, "", table);
  }
}
