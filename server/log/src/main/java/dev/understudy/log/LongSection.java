package dev.understudy.log;

import dev.understudy.protocol.Entries;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.MalformedException;
import java.util.Arrays;

/** A section of megabytes, whose entries are read straight into the array in which they stay. */
final class LongSection {
  private final int length;
  private byte[] head = {};
  private byte[] entries = {};

  LongSection(int length) {
    this.length = length;
  }

  /** Takes so many bytes that belong at a place in the section. Its start must come first. */
  void fill(byte[] read, int from, int place, int count) {
    int headBytes = place == 0 ? headBytesOf(new Decoder(read, from, count)) : 0;
    if (headBytes > 0) {
      head = Arrays.copyOfRange(read, from, from + headBytes);
      entries = new byte[length - headBytes];
    }
    if (head.length > 0) {
      System.arraycopy(
          read, from + headBytes, entries, place + headBytes - head.length, count - headBytes);
    }
  }

  /** It is 0 if the head is damaged. */
  private static int headBytesOf(Decoder in) {
    try {
      Section section = Section.parseHead(in);
      return section.entriesAt() - section.offset();
    } catch (MalformedException damaged) {
      return 0;
    }
  }

  Section parse() {
    return Section.parseHead(new Decoder(head));
  }

  /** See {@link Section#run}. */
  Entries run() {
    return parse().run(head, entries);
  }
}
