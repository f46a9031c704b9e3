package dev.understudy.service.rows;

import dev.understudy.api.Rows;

/** A partition's {@link SystemGroups}. */
public interface SystemRows {
  Rows system(byte[] group);

  /** Says that a row is about to be read, so that it can come from the disk with others. */
  default void expect(byte[] group, byte[] key) {}
}
