package dev.understudy.service;

import dev.understudy.api.Rows;
import dev.understudy.api.Store;

/**
 * A store as the framework sees it during a call. What it changes in its own groups is part of the
 * call: it stays after an exception, and goes if the call is dropped.
 */
public interface KeyedStore extends Store {
  /** The key of the running call, in UTF-8. */
  byte[] key();

  /** The rows of one of the {@link SystemGroups}. */
  Rows system(byte[] group);

  @Override
  default Rows own(String table) {
    return new OwnRows(this, table);
  }
}
