/** One state of one partition: what the managers, the disks and each term's primary hold. */
final class Partition {
  static final int NODES = 4;

  /** What a node's disk holds. */
  static final class Disk {
    /** The log's last entry, which determines those before it. */
    int end;

    /** The node refuses terms before this one. */
    int fence;

    /** The entries whose bytes are here, in the log or in a state. */
    int bytes;

    /** For the judge: the committed entries that this node acknowledged since it was last restored. */
    int owed;

    Disk copy() {
      Disk copy = new Disk();
      copy.end = end;
      copy.fence = fence;
      copy.bytes = bytes;
      copy.owed = owed;
      return copy;
    }
  }

  /** A term's primary. It lives on no node and never stops, so it may outlast its deposition. */
  static final class Term {
    /** The members as this primary knows them. */
    int members;

    /** The takeover's floor, whom it has yet to hear, and what it has heard. */
    int floor;

    int awaited;
    int best;
    boolean heardMember;
    boolean heardSure;

    /** Those of the awaited that can give it no answer. */
    int silent;

    /** The entry before the opening entry. */
    int parent;

    /** How many entries of this term exist: none until the takeover is over. */
    int length;

    int committed;

    /** How many entries of this term each node has acknowledged, in two bits a node. */
    int acks;

    /** For the judge: nodes whose disk has been restored since their acknowledgement. */
    int spoiled;

    /** The nodes from which this primary holds a lease. */
    int leases;

    /** The members that the takeover fenced, until the grace of one of them has passed. */
    int fenced;

    boolean isPastGrace;

    boolean isOpen() {
      return length > 0;
    }

    int ack(int node) {
      return acks >> 2 * node & 3;
    }

    void setAck(int node, int count) {
      acks = acks & ~(3 << 2 * node) | count << 2 * node;
    }

    Term copy() {
      Term copy = new Term();
      copy.members = members;
      copy.floor = floor;
      copy.awaited = awaited;
      copy.silent = silent;
      copy.best = best;
      copy.heardMember = heardMember;
      copy.heardSure = heardSure;
      copy.parent = parent;
      copy.length = length;
      copy.committed = committed;
      copy.acks = acks;
      copy.spoiled = spoiled;
      copy.leases = leases;
      copy.fenced = fenced;
      copy.isPastGrace = isPastGrace;
      return copy;
    }
  }

  final Disk[] disks = new Disk[NODES];
  Term[] terms;

  // The managers' configuration.
  int members;
  int vouchers;
  int sure;
  int floor;

  /** The vouchers that were emptied or written off. */
  int silent;

  // The proposal that the managers may still accept, if it names anybody.
  int proposed;
  int proposedFloor;

  int writes;
  int faults;
  String brokenPromise = "";

  int latest() {
    return terms.length - 1;
  }

  /** The set of entries in the log that ends with this one. */
  int log(int end) {
    return Entries.log(end, term -> terms[term].parent);
  }

  int logOfTerm(int term) {
    return log(Entries.entry(term, terms[term].length));
  }

  /** The entries that were committed in the terms before this one. */
  int committedBefore(int term) {
    int entries = 0;
    for (int earlier = 0; earlier < term; earlier++) {
      entries |= Entries.first(earlier, terms[earlier].committed);
    }
    return entries;
  }

  /** The nodes that the configuration, the proposal or any primary still counts on. */
  int named() {
    int nodes = members | vouchers | proposed;
    for (Term term : terms) {
      nodes |= term.members | term.awaited;
    }
    return nodes;
  }

  Partition copy() {
    Partition copy = new Partition();
    for (int node = 0; node < NODES; node++) {
      copy.disks[node] = disks[node].copy();
    }
    copy.terms = new Term[terms.length];
    for (int term = 0; term < terms.length; term++) {
      copy.terms[term] = terms[term].copy();
    }
    copy.members = members;
    copy.vouchers = vouchers;
    copy.sure = sure;
    copy.floor = floor;
    copy.proposed = proposed;
    copy.proposedFloor = proposedFloor;
    copy.silent = silent;
    copy.writes = writes;
    copy.faults = faults;
    return copy;
  }

  long fingerprint() {
    long shared = ((floor * 32L + proposedFloor) * 16 + writes) * 16 + faults;
    shared = Model.scramble(shared << 32 ^ brokenPromise.length());
    for (Term term : terms) {
      long bits = (((term.floor * 32L + term.best) * 32 + term.parent) * 4 + term.length) * 4;
      bits = (bits + term.committed) * 8;
      bits += (term.heardMember ? 4 : 0) + (term.heardSure ? 2 : 0) + (term.isPastGrace ? 1 : 0);
      shared = Model.scramble(shared + bits);
    }
    long sum = 0;
    for (int node = 0; node < NODES; node++) {
      sum += fingerprint(node);
    }
    return Model.scramble(shared ^ sum);
  }

  private long fingerprint(int node) {
    long bits = 0;
    for (Term term : terms) {
      bits = Sets.note(bits * 4 + term.ack(node), term.silent, node);
      bits = Sets.note(Sets.note(bits, term.members, node), term.awaited, node);
      bits = Sets.note(Sets.note(bits, term.leases, node), term.fenced, node);
      bits = Sets.note(bits, term.spoiled, node);
    }
    bits = Sets.note(Sets.note(Sets.note(bits, members, node), vouchers, node), sure, node);
    bits = Sets.note(Sets.note(bits, proposed, node), silent, node);
    Disk disk = disks[node];
    long content = (((long) disk.bytes << 24 | disk.owed) * 32 + disk.end) * 8 + disk.fence;
    return Model.scramble(Model.scramble(bits) + content);
  }
}
