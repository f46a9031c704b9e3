import java.util.Arrays;

/** One state of the managers' Raft group. */
final class Group {
  /** One manager: its disk, and its candidacy if it stands. */
  static final class Manager implements Cloneable {
    int term;
    boolean hasVoted;
    int end;
    boolean isSure;

    /** Who has voted for it, who of them was sure, and who is still in the boot that voted. */
    int votes;

    int sureVotes;
    int votingBoots;

    /** The managers that are still in the boot that they were in when it stood. */
    int knownBoots;

    /** For the judge: the committed entries that this disk acknowledged since its last fault. */
    int owed;

    /** For each term, how many of its entries were logged before this boot, in two bits. */
    int entriesBeforeBoot;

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

    /** The doubted managers that count, being in the boot that voted when everybody did. */
    int admitted;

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

  final Manager[] managers;
  final Term[] terms;
  int writtenOff;
  int decisions;
  int faults;
  String brokenPromise = "";

  Group(int managers, int terms) {
    this.managers = new Manager[managers];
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

  Group copy() {
    Group copy = new Group(managers.length, terms.length);
    Arrays.setAll(copy.managers, manager -> managers[manager].copy());
    Arrays.setAll(copy.terms, term -> terms[term].copy());
    copy.writtenOff = writtenOff;
    copy.decisions = decisions;
    copy.faults = faults;
    return copy;
  }

  /** Managers are told apart by number, since their votes refer to each other. */
  long fingerprint() {
    long hash = Model.hash(0, writtenOff, decisions, faults, brokenPromise.length());
    for (Manager m : managers) {
      int flags = (m.hasVoted ? 2 : 0) + (m.isSure ? 1 : 0);
      hash = Model.hash(hash, m.term * 4 + flags, m.end, m.entriesBeforeBoot, m.acks);
      hash = Model.hash(hash, m.votes << 8 | m.knownBoots, m.sureVotes, m.votingBoots, m.owed);
    }
    for (Term t : terms) {
      hash = Model.hash(hash, t.leader, t.parent, t.length, t.committed);
      hash = Model.hash(hash, t.admitted, t.electors, t.spoiled, 0);
    }
    return hash;
  }
}
