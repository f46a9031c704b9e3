package dev.understudy.protocol;

/** Names an entry of a partition. Two logs that hold it agree on everything before it. */
public record EntryId(long term, long index) {
  /** Comes before the first entry of every log. */
  public static final EntryId START = new EntryId(0, 0);
}
