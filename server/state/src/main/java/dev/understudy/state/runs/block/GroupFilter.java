package dev.understudy.state.runs.block;

import dev.understudy.state.runs.file.Run;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Makes a Bloom filter of all groups of a young run, which lies only in the {@link BlockCache}. Few
 * groups are in any one such run, and a reader learns that from one word, where the run's own
 * {@link KeyFilter}s cost it a block or two. See journal/store-at-the-peak.md.
 */
public final class GroupFilter {
  /** With these, about one absent group in 200 passes. */
  private static final int GROUPS_A_WORD = 4;

  private static final int MOST_WORDS = BlockCache.PIECE_BYTES / Long.BYTES;

  /** Then one in 30 does. A larger run gets no filter. */
  private static final int MOST_GROUPS = 2 * GROUPS_A_WORD * MOST_WORDS;

  private long[] hashes = new long[0];
  private int count;

  /** Takes the key of each group of the present run. */
  public void add(KeyBound group) {
    if (count <= MOST_GROUPS) {
      hashes = count < hashes.length ? hashes : Arrays.copyOf(hashes, 2 * count + 64);
      hashes[count++] = hashOf(group);
    }
  }

  public void clear() {
    count = 0;
  }

  /** The run must have no groups but those that were added. */
  public void leaveIn(BlockCache cache, Run run) {
    if (count > MOST_GROUPS) {
      return;
    }
    long[] words = new long[Math.min(MOST_WORDS, 1 + count / GROUPS_A_WORD)];
    for (int i = 0; i < count; i++) {
      words[wordOf(hashes[i], words.length)] |= bitsOf(hashes[i]);
    }
    ByteBuffer bytes = ByteBuffer.allocate(words.length * Long.BYTES);
    bytes.order(ByteOrder.nativeOrder()).asLongBuffer().put(words);
    cache.putFilter(run, bytes.array());
  }

  static long hashOf(KeyBound group) {
    return KeyFilter.hashOf(group) * 0xBF58476D1CE4E5B9L;
  }

  static int wordOf(long hash, int words) {
    return (int) (((hash >>> 44) * words) >>> 20);
  }

  static long bitsOf(long hash) {
    return 1L << (hash >>> 38) | 1L << (hash >>> 32) | 1L << (hash >>> 26) | 1L << (hash >>> 20);
  }
}
