package dev.understudy.protocol;

/** Names an entry of a partition. Two logs that hold it agree on everything before it. */
public record EntryId(long term, long index) {
  /** Comes before the first entry of every log. */
  public static final EntryId START = new EntryId(0, 0);

  // Written out because the generated one is slow until it is fully compiled, as in a failover.
  @Override
  public boolean equals(Object other) {
    return other instanceof EntryId id && term == id.term && index == id.index;
  }

  @Override
  public int hashCode() {
    return 31 * Long.hashCode(term) + Long.hashCode(index);
  }
}
