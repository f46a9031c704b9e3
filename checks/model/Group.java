import java.util.Arrays;

/** One state of the managers' Raft group. */
final class Group {
  /** One process: its disk, and its candidacy if it stands. */
  static final class Manager implements Cloneable {
    int term;
    boolean hasVoted;
    int end;

    /** The entry that confirmed it, or 0 if it is doubted. */
    int incarnation;

    /** The entries that name this boot. */
    int namedBy;

    /** Who has voted for it, who of them was sure, and who is still in the boot that voted. */
    int votes;

    int sureVotes;
    int votingBoots;

    /** The managers that are still in the boot that they were in when it stood. */
    int knownBoots;

    /** For the judge: the committed entries that this disk acknowledged since its last fault. */
    int owed;

    /** How many entries of each term its leader counts as acknowledged here, in two bits. */
    int acks;

    Manager copy() {
      try {
        return (Manager) clone();
      } catch (CloneNotSupportedException impossible) {
        throw new AssertionError(impossible);
      }
    }
  }

  /** A term's entries and leader. Its messages may still arrive after the leader has gone. */
  static final class Term implements Cloneable {
    /** The leader as a set of one, while it still leads. */
    int leader;

    int parent;
    int length;
    int committed;

    /** For each place, the seats that its entry gives to new incarnations, in eight bits. */
    int namings;

    /** If everybody elected it: their seats, and the processes still in the boot that voted. */
    int everybody;

    int admitted;

    /** Those of them that have stored its opening. */
    int opened;

    /** For the judge: who elected it, less those with a fault since. */
    int electors;

    /** For the judge: managers whose disk has had a fault since their acknowledgement. */
    int spoiled;

    Term copy() {
      try {
        return (Term) clone();
      } catch (CloneNotSupportedException impossible) {
        throw new AssertionError(impossible);
      }
    }
  }

  /** One for each seat, and a last one that runs only once a directory has been copied. */
  final Manager[] managers;

  final Term[] terms;

  /** The seat whose directory was copied, as a set of one. */
  int copied;

  int writtenOff;
  int decisions;
  int faults;
  String brokenPromise = "";

  Group(int managers, int terms) {
    this.managers = new Manager[managers + 1];
    this.terms = new Term[terms];
  }

  static int countOf(int counts, int term) {
    return counts >> 2 * term & 3;
  }

  static int withCount(int counts, int term, int count) {
    return counts & ~(3 << 2 * term) | count << 2 * term;
  }

  /** The set of entries in the log that ends with this one. */
  int log(int end) {
    return Entries.log(end, term -> terms[term].parent);
  }

  int logOfTerm(int term) {
    return log(Entries.entry(term, terms[term].length));
  }

  /** The seats of these processes. */
  int seatsOf(int processes) {
    int twin = managers.length - 1;
    return Sets.without(processes, twin) | (Sets.has(processes, twin) ? copied : 0);
  }

  /** The last entry of that log which names an incarnation for the process's seat. */
  int lastNaming(int log, int process) {
    int entry = Sets.last(log);
    int named = terms[Entries.termOf(entry)].namings >> 8 * Entries.placeOf(entry);
    return (named & seatsOf(Sets.only(process))) != 0
        ? entry
        : lastNaming(Sets.without(log, entry), process);
  }

  Group copy() {
    Group copy = new Group(managers.length - 1, terms.length);
    Arrays.setAll(copy.managers, manager -> managers[manager].copy());
    Arrays.setAll(copy.terms, term -> terms[term].copy());
    copy.copied = copied;
    copy.writtenOff = writtenOff;
    copy.decisions = decisions;
    copy.faults = faults;
    return copy;
  }

  /** Managers are told apart by number, since their votes refer to each other. */
  long fingerprint() {
    long hash = Model.hash(0, copied << 8 | writtenOff, decisions, faults, brokenPromise.length());
    for (Manager m : managers) {
      int term = m.term * 2 + (m.hasVoted ? 1 : 0);
      hash = Model.hash(hash, term << 8 | m.incarnation, m.end, m.namedBy, m.acks);
      hash = Model.hash(hash, m.votes << 8 | m.knownBoots, m.sureVotes, m.votingBoots, m.owed);
    }
    for (Term t : terms) {
      hash = Model.hash(hash, t.leader, t.parent, t.length, t.committed);
      hash = Model.hash(hash, t.everybody << 8 | t.admitted, t.electors << 8 | t.opened, t.spoiled, t.namings);
    }
    return hash;
  }
}
