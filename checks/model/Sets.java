/** Sets of small numbers, such as nodes or entries, as the bits of an int. */
final class Sets {
  private Sets() {}

  static int only(int element) {
    return 1 << element;
  }

  static boolean has(int set, int element) {
    return (set & only(element)) != 0;
  }

  static boolean hasAll(int set, int subset) {
    return (subset & ~set) == 0;
  }

  static int without(int set, int element) {
    return set & ~only(element);
  }

  static int size(int set) {
    return Integer.bitCount(set);
  }

  /** The greatest element, or 0 if there is none. */
  static int last(int set) {
    return 31 - Integer.numberOfLeadingZeros(set | 1);
  }

  /** Appends to a fingerprint whether the set has the element. */
  static long note(long bits, int set, int element) {
    return bits << 1 | set >> element & 1;
  }
}
