package dev.understudy.state.runs.block;

/** The groups from one place up to another. Its bounds must never change. */
public record KeyRange(KeyBound from, KeyBound to) {
  public static final KeyBound START = KeyBound.before(new byte[0]);

  /** No key of {@link GroupKeys} reaches it, with or without a partition's number in front. */
  public static final KeyBound END = KeyBound.before(new byte[] {-1, -1, -1, -1, -1, -1});

  public static final KeyRange ALL = new KeyRange(START, END);

  public boolean isAll() {
    return from.compareTo(START) == 0 && to.compareTo(END) == 0;
  }

  public boolean isEmpty() {
    return from.compareTo(to) >= 0;
  }

  public boolean contains(KeyBound beforeGroup) {
    return from.compareTo(beforeGroup) <= 0 && beforeGroup.compareTo(to) < 0;
  }

  public boolean overlaps(KeyRange other) {
    return !within(other).isEmpty();
  }

  /** It is empty if they do not overlap. */
  public KeyRange within(KeyRange other) {
    return new KeyRange(
        from.compareTo(other.from) < 0 ? other.from : from,
        to.compareTo(other.to) > 0 ? other.to : to);
  }
}
