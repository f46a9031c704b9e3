package dev.understudy.log;

/** One file of the log. Addresses run through all segments, and hold for one boot. */
final class Segment {
  private static final String PREFIX = "log-";

  final int number;

  /** The address of its first byte. */
  long start;

  /** The bytes up to the end of the last durable batch. */
  long usedBytes;

  long fileBytes;

  /** Whether a write to it has failed, which rules out using the file again. */
  boolean failed;

  /** Whether its file was taken over, in this boot, with an older segment's bytes in it. */
  boolean recycled;

  /** Whether an earlier boot made its file, and may have ended before that was synced. */
  boolean inherited;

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

  long end() {
    return start + fileBytes;
  }
}
