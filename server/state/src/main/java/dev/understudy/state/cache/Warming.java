package dev.understudy.state.cache;

/**
 * Reads pages into the processor's cache. Each link of the way to them is read for all in one short
 * loop, where the misses overlap. Callers must keep the sums.
 */
public final class Warming {
  private Warming() {}

  /** The first so many groups, each in its cache. All caches share one arena. */
  public static int ofGroups(RowCache[] caches, byte[][] names, int count) {
    if (count == 0) {
      return 0;
    }
    int[] addresses = new int[count];
    GroupIndex[] indexes = new GroupIndex[count];
    synchronized (caches[0].arena) {
      for (int i = 0; i < count; i++) {
        indexes[i] = caches[i].pages.index;
      }
      for (int i = 0; i < count; i++) {
        addresses[i] = caches[i].group(names[i]).hash();
      }
      int sum = 0;
      for (int i = 0; i < count; i++) {
        sum += indexes[i].likelyValue(addresses[i]);
      }
      for (int i = 0; i < count; i++) {
        addresses[i] = valueOf(indexes[i], addresses[i]);
      }
      return sum + ofPages(caches[0].arena, addresses);
    }
  }

  /** The groups with the first so many hashes. */
  static int ofHashes(Arena arena, GroupIndex index, int[] hashes, int count) {
    int[] addresses = new int[count];
    for (int i = 0; i < count; i++) {
      addresses[i] = valueOf(index, hashes[i]);
    }
    return ofPages(arena, addresses);
  }

  private static int valueOf(GroupIndex index, int hash) {
    int cell = index.first(hash);
    return cell < 0 ? 0 : index.value(cell);
  }

  /** Skips the values that are not addresses. */
  private static int ofPages(Arena arena, int[] addresses) {
    int sum = 0;
    for (int address : addresses) {
      sum += address > 0 ? arena.warm(address) : 0;
    }
    for (int address : addresses) {
      sum += address > 0 ? arena.page(address).warmEnds() : 0;
    }
    return sum;
  }
}
