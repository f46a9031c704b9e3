package dev.understudy.state.runs.block;

/**
 * What has been read lately and not kept, by hash. Threads may race, which only blurs its memory.
 */
final class Sightings {
  private final int size;
  private int[] hashes = {};

  /** It remembers about so many. */
  Sightings(long count) {
    size = (int) Math.min(1 << 20, count);
  }

  /** Returns whether that one was here already. */
  boolean add(int hash) {
    int[] table = hashes.length == 0 ? new int[size] : hashes;
    hashes = table;
    int slot = Math.floorMod(hash, size);
    boolean isKnown = table[slot] == hash;
    table[slot] = hash;
    return isKnown;
  }
}
