package dev.understudy.state.runs.block;

import dev.understudy.state.DiskStore;
import dev.understudy.state.runs.file.Run;

/** Where the blocks of runs come from. */
public interface BlockSource {
  /**
   * A block that has passed its checksum, which the length includes.
   *
   * @param plainLength what it has once it is decompressed, or 0 if it is stored plain
   * @throws DiskStore.Failure if it is damaged or cannot be read
   */
  Block read(Run run, long offset, int length, int plainLength);
}
