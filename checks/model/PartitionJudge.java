/** The promises about a partition. The judge sees everything, and no rule reads what it notes. */
final class PartitionJudge {
  private PartitionJudge() {}

  /** Judges a term that has just opened, even if it is deposed and will never serve. */
  static void onOpening(Partition state, int term, int floor) {
    int missing = state.committedBefore(term) & ~state.logOfTerm(term);
    if ((missing & state.log(floor)) != 0) {
      state.brokenPromise = "a write at or below the floor has vanished";
    }
    judgeMissing(state, missing);
  }

  /** Notes who acknowledged the entries just committed, which no later term may lack. */
  static void onCommit(Partition state, int term, int entries) {
    Partition.Term primary = state.terms[term];
    int intact = primary.members & ~primary.spoiled;
    for (int node = 0; node < Partition.NODES; node++) {
      int acknowledged = Entries.first(term, primary.ack(node));
      state.disks[node].owed |= Sets.has(intact, node) ? entries & acknowledged : 0;
    }
    for (int later = term + 1; later <= state.latest(); later++) {
      if (state.terms[later].isOpen()) {
        judgeMissing(state, entries & ~state.logOfTerm(later));
      }
    }
  }

  /** What the new members acknowledged while their proposal was pending counts from now on. */
  static void onAcceptance(Partition state) {
    int committed = Entries.first(state.latest(), state.terms[state.latest()].committed);
    for (int node = 0; node < Partition.NODES; node++) {
      Partition.Disk disk = state.disks[node];
      disk.owed |= Sets.has(state.proposed, node) ? committed & state.log(disk.end) : 0;
    }
  }

  /** Only this excuses a loss. A disk that is emptied or written off goes on owing. */
  static void onRestored(Partition state, int node) {
    state.disks[node].owed = 0;
    for (Partition.Term term : state.terms) {
      term.spoiled |= Sets.only(node);
    }
  }

  /** No primary may hold all its leases once a later one can commit. */
  static void judgeLeases(Partition state) {
    boolean isSucceeded = false;
    for (int term = state.latest(); term >= 0; term--) {
      Partition.Term primary = state.terms[term];
      boolean mayRead =
          primary.committed > 0
              && primary.members != 0
              && Sets.hasAll(primary.leases, primary.members);
      if (mayRead && isSucceeded) {
        state.brokenPromise = "a deposed primary can serve a stale read";
      }
      isSucceeded |= primary.isOpen() && primary.isPastGrace;
    }
  }

  /** It takes two faults to destroy the bytes of a write, and one never stops a takeover. */
  static void judgeCopies(Partition state) {
    int onOneDisk = 0;
    int onTwoDisks = 0;
    int best = 0;
    for (int node = 0; node < Partition.NODES; node++) {
      Partition.Disk disk = state.disks[node];
      onTwoDisks |= onOneDisk & disk.bytes;
      onOneDisk |= disk.bytes;
      best = Sets.has(state.members | state.vouchers, node) ? Math.max(best, disk.end) : best;
    }
    int committed = state.committedBefore(state.terms.length);
    if (state.faults < 2 && !Sets.hasAll(state.faults == 0 ? onTwoDisks : onOneDisk, committed)) {
      state.brokenPromise = "one fault can destroy the bytes of a write";
    }
    boolean canTakeOver =
        state.members != 0 && Sets.hasAll(state.log(best), committed | state.log(state.floor));
    if (state.faults < 2 && !canTakeOver) {
      state.brokenPromise = "one fault stops every takeover";
    }
  }

  private static void judgeMissing(Partition state, int missing) {
    for (Partition.Disk disk : state.disks) {
      if ((missing & disk.owed) != 0) {
        state.brokenPromise = "a write has vanished though a member that acknowledged it was not restored";
      }
    }
  }
}
