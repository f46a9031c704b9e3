package dev.understudy.service.rows;

import dev.understudy.api.Rows;
import java.util.List;

/** A partition's {@link SystemGroups}. */
public interface SystemRows {
  Rows system(byte[] group);

  /**
   * The names of the groups {@linkplain SystemGroups#isUnder under} a prefix, in any order. It may
   * repeat one, or list one that has lost its rows. It may stop once it has as many as the limit.
   */
  default List<byte[]> groupNames(byte[] prefix, int limit) {
    throw new UnsupportedOperationException("these groups cannot be listed");
  }

  /** Says that a row is about to be read, so that it can come from the disk with others. */
  default void expect(byte[] group, byte[] key) {}

  /** Says that so much of what was just read is not kept, so that it counts towards no limit. */
  default void onPassedOver(int bytes) {}
}
