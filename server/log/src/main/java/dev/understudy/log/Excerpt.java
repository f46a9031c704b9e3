package dev.understudy.log;

import dev.understudy.protocol.Entries;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive sections of one partition, gathered from where they lie. Among thousands of
 * partitions a section is one entry, so none has an object of its own while the disk is read.
 */
final class Excerpt {
  private final int partition;
  private final long[] addresses;

  // Both have one more at their end.
  private final long[] firstIndexes;
  private final int[] offsets;

  private final byte[] bytes;

  /** Takes so many slots from that one on, less the entries before the index. */
  Excerpt(Partition owner, int slot, int sections, long fromIndex) {
    SectionIndex index = owner.sections();
    partition = owner.number;
    addresses = new long[sections];
    firstIndexes = new long[sections + 1];
    offsets = new int[sections + 1];
    firstIndexes[0] = fromIndex;
    for (int i = 0; i < sections; i++) {
      addresses[i] = index.address(slot + i);
      firstIndexes[i + 1] = index.lastIndex(slot + i) + 1;
      offsets[i + 1] = offsets[i] + index.length(slot + i);
    }
    bytes = new byte[offsets[sections]];
  }

  int sections() {
    return addresses.length;
  }

  int sizeBytes() {
    return bytes.length;
  }

  long address(int section) {
    return addresses[section];
  }

  int length(int section) {
    return offsets[section + 1] - offsets[section];
  }

  long lastIndex(int section) {
    return firstIndexes[section + 1] - 1;
  }

  /** Takes its part of what was read at an address. What the file cuts short stays blank. */
  void fill(int section, byte[] read, long readAddress) {
    int at = (int) (addresses[section] - readAddress);
    int from = Math.max(0, at);
    int count = Math.min(read.length, at + length(section)) - from;
    if (count > 0) {
      System.arraycopy(read, from, bytes, offsets[section] + from - at, count);
    }
  }

  /** Null if it is damaged. */
  @Nullable Entries entries(int section) {
    try {
      Section found = Section.parse(new Decoder(bytes, offsets[section], length(section)));
      if ((found.partition() | Partition.SHELF) != (partition | Partition.SHELF)
          || found.firstIndex() > firstIndexes[section]
          || found.lastIndex() < lastIndex(section)) {
        return null;
      }
      return found.run(bytes).from(firstIndexes[section]).through(lastIndex(section));
    } catch (MalformedException damaged) {
      return null;
    }
  }
}
