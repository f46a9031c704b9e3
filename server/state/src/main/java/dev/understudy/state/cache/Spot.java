package dev.understudy.state.cache;

import org.jspecify.annotations.Nullable;

/**
 * One range of a group's keys. It is valid until the group's pages change.
 *
 * @param directory null if the range is the whole group
 * @param page null if the range has none
 */
record Spot(@Nullable Directory directory, int range, @Nullable Page page) {
  static final Spot NO_GROUP = new Spot(null, 0, null);

  Key start() {
    return directory == null ? Key.LOWEST : directory.start(range);
  }

  /** The next range's start, or null after the last. */
  @Nullable Key end() {
    return directory == null || range + 1 == directory.count() ? null : directory.start(range + 1);
  }
}
