package dev.understudy.log;

import dev.understudy.protocol.Entries;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import java.io.IOException;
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

  /** The last section, if it is long. It is then not among the bytes. */
  private final @Nullable LongSection last;

  /** The first section that the disk would not give, and why. */
  private int unreadSection = Integer.MAX_VALUE;

  private @Nullable IOException failure;

  /** Takes so many slots from that one on, less the entries before the index. */
  Excerpt(LoggedPartition owner, int slot, int sections, long fromIndex) {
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
    last =
        length(sections - 1) >= Encoder.SHARED_BYTES ? new LongSection(length(sections - 1)) : null;
    bytes = new byte[offsets[last == null ? sections : sections - 1]];
  }

  private @Nullable LongSection apart(int section) {
    return section == sections() - 1 ? last : null;
  }

  int sections() {
    return addresses.length;
  }

  int sizeBytes() {
    return offsets[sections()];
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
    LongSection apart = apart(section);
    if (count > 0 && apart != null) {
      apart.fill(read, from, from - at, count);
    } else if (count > 0) {
      System.arraycopy(read, from, bytes, offsets[section] + from - at, count);
    }
  }

  void onUnread(int section, IOException cause) {
    if (section < unreadSection) {
      unreadSection = section;
      failure = cause;
    }
  }

  /** How many come before the first that could not be read. */
  int readSections() {
    return Math.min(unreadSection, sections());
  }

  /** Null if all were read. */
  @Nullable IOException failure() {
    return failure;
  }

  /** Null if it is damaged. */
  @Nullable Entries entries(int section) {
    try {
      LongSection apart = apart(section);
      Section found =
          apart != null
              ? apart.parse()
              : Section.parse(new Decoder(bytes, offsets[section], length(section)));
      if ((found.partition() | LoggedPartition.SHELF) != (partition | LoggedPartition.SHELF)
          || found.firstIndex() > firstIndexes[section]
          || found.lastIndex() < lastIndex(section)) {
        return null;
      }
      Entries run = apart != null ? apart.run() : found.run(bytes);
      return run.from(firstIndexes[section]).through(lastIndex(section));
    } catch (MalformedException damaged) {
      return null;
    }
  }
}
