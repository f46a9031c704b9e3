package dev.understudy.service;

import dev.understudy.api.Rows;
import dev.understudy.api.Store;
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

  /** Has the running write send the command of a call to that call's key. */
  void send(byte[] to, byte[] call);

  /** Adds an event of the running call's key, given the time and the seed of that write. */
  default void emit(byte[] event, long keepMillis, long wallMillis, long seed) {
    new EventWriter(this).emit(key(), event, keepMillis, wallMillis, seed);
  }

  @Override
  default Rows own(String table) {
    return new OwnRows(this, table);
  }
}
