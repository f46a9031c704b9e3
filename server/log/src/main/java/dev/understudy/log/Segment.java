package dev.understudy.log;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** One file of the log. Addresses run through all segments, and hold for one boot. */
final class Segment {
  private static final String PREFIX = "log-";

  final int number;

  /** The address of its first byte. */
  long start;

  /** The bytes up to the end of the last durable batch. */
  long usedBytes;

  long fileBytes;

  /**
   * Whether a write to it has failed, or its first batch is spoilt, which rules out using the file
   * again.
   */
  boolean failed;

  /** Whether its file was taken over, in this boot, with an older segment's bytes in it. */
  boolean recycled;

  /** Whether an earlier boot made its file, and may have ended before that was synced. */
  boolean inherited;

  /** The bytes that belong at places where the disk has, or may have, others. */
  final Map<Long, byte[]> mends = new TreeMap<>();

  /** The bad sections for which it has been searched for wrong bits. */
  final Set<Damage> searchedFor = new HashSet<>();

  Segment(int number, long fileBytes) {
    this.number = number;
    this.fileBytes = fileBytes;
  }

  /** The number in a segment's file name, or -1 for any other file. */
  static int numberOf(String name) {
    return name.matches(PREFIX + "[01][0-9]{9}")
        ? Integer.parseInt(name.substring(PREFIX.length()))
        : -1;
  }

  String name() {
    String digits = Integer.toString(number);
    return PREFIX + "0".repeat(10 - digits.length()) + digits;
  }

  /** Puts right what was read from a position in the file. */
  void mend(byte[] read, long position) {
    mends.forEach(
        (at, right) -> {
          long from = Math.max(at, position);
          long count = Math.min(at + right.length, position + read.length) - from;
          if (count > 0) {
            System.arraycopy(right, (int) (from - at), read, (int) (from - position), (int) count);
          }
        });
  }

  long end() {
    return start + fileBytes;
  }
}
