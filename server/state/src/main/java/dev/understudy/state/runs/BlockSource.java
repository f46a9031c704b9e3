package dev.understudy.state.runs;

import dev.understudy.state.DiskStore;

/** Where the blocks of runs come from. */
interface BlockSource {
  /**
   * A block that has passed its checksum, which the length includes.
   *
   * @throws DiskStore.Failure if it is damaged or cannot be read
   */
  Block read(Run run, long offset, int length);
}
