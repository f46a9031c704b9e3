package dev.understudy.state.runs.block;

import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.RunFile;

/** The hashes of blocks that were read lately and not cached. */
final class UncachedReads {
  private static final int MOST = 1 << 20;

  private final int size;
  private int[] hashes = {};

  /** It remembers about so many. */
  UncachedReads(long count) {
    size = (int) Math.min(MOST, count);
  }

  /** Returns whether that one is new. */
  synchronized boolean add(Run run, long offset) {
    hashes = hashes.length == 0 ? new int[size] : hashes;
    int hash = Long.hashCode(RunFile.placeOf(run.file.number, offset) * 0xBF58476D1CE4E5B9L);
    int slot = Math.floorMod(hash, size);
    boolean isNew = hashes[slot] != hash;
    hashes[slot] = hash;
    return isNew;
  }
}
