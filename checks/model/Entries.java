import java.util.function.IntUnaryOperator;

/**
 * Log entries as numbers. Of two logs, the one whose last entry has the greater number is the
 * better. Entry 1 of a term opens it, and 0 stands for an empty log.
 */
final class Entries {
  static final int MOST_IN_A_TERM = 3;

  private Entries() {}

  static int entry(int term, int place) {
    return 4 * term + place;
  }

  static int termOf(int entry) {
    return entry / 4;
  }

  static int placeOf(int entry) {
    return entry % 4;
  }

  /** The set of entries in the log with this end, given the entry that each term opened after. */
  static int log(int end, IntUnaryOperator parentOfTerm) {
    int entries = 0;
    for (int entry = end; entry != 0; entry = parentOfTerm.applyAsInt(termOf(entry))) {
      entries |= first(termOf(entry), placeOf(entry));
    }
    return entries;
  }

  /** The set of the term's first so many entries. */
  static int first(int term, int count) {
    return (1 << count) - 1 << entry(term, 1);
  }
}
