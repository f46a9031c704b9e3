/** A protocol as states and the steps between them, for {@link Search} to walk through. */
interface Model<S> {
  /** As a bound on faults: no bound. */
  int ANY = 99;

  S initial();

  /** Offers every step that can be taken from the state, each with a state of its own. */
  void steps(S state, Steps<S> steps);

  /** The promise that the state breaks, or the empty string. */
  String brokenPromise(S state);

  /** A hash of the state. States that differ only in how machines are numbered may share one. */
  long fingerprint(S state);

  /** Takes steps. Their descriptions are only filled in when a trace is printed. */
  interface Steps<S> {
    /** In the description, N stands for a node, T a term, E an entry and S a set of nodes. */
    void take(S next, String description, int first, int second);

    default void take(S next, String description, int first) {
      take(next, description, first, 0);
    }

    default void take(S next, String description) {
      take(next, description, 0, 0);
    }
  }

  /** Adds four more values to a hash. */
  static long hash(long hash, int a, int b, int c, int d) {
    return scramble(scramble(hash + ((long) a << 32 | b)) + ((long) c << 32 | d));
  }

  /** Scrambles the bits. A sum of scrambled values does not depend on their order. */
  static long scramble(long value) {
    long bits = (value + 0x9e3779b97f4a7c15L) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ bits >>> 31) * 0x94d049bb133111ebL;
    bits = (bits ^ bits >>> 29) * 0xbf58476d1ce4e5b9L;
    return bits ^ bits >>> 32;
  }
}
