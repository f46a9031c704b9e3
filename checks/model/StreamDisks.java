import java.util.Set;

/** What a node does with its logs and rows as streams begin and end. */
final class StreamDisks {
  private final Set<StreamRules.Rule> rules;

  StreamDisks(Set<StreamRules.Rule> rules) {
    this.rules = rules;
  }

  void steps(Fleet now, int stream, Model.Steps<Fleet> steps) {
    Fleet.Config config = now.managers.config(stream);
    int own = Fleet.writesOf(now.stream(stream).partitions());
    for (int node = 0; node < Fleet.NODES; node++) {
      Fleet.Log log = now.disks[node].log(stream);
      if (config != null && Sets.has(config.members() & ~config.lost() & ~now.unheard, node)) {
        Fleet next = now.copy();
        if (store(next, node, stream, config)) {
          steps.take(next, "N stores the configuration of stream T", node, stream);
        }
      }
      if (log != null && log.hasEnded()) {
        Fleet next = now.copy();
        Fleet.Disk disk = next.change(node);
        disk.put(stream, null);
        disk.rows |= rules.contains(StreamRules.Rule.KEEP_PARENT_LOG) ? log.writes() : 0;
        disk.rows &= rules.contains(StreamRules.Rule.ROWS_OUTLIVE_PARENT) ? ~0 : ~own;
        steps.take(next, "N deletes the log of stream T, which has ended", node, stream);
      } else if (log != null && !Sets.has(log.config().members(), node)) {
        Fleet next = now.copy();
        erase(next.change(node), own);
        next.disks[node].put(stream, null);
        next.owed[node] &= ~own;
        steps.take(next, "former N deletes its copy of stream T", node, stream);
      }
    }
  }

  /** Returns false if the node refuses the configuration. */
  boolean store(Fleet state, int node, int stream, Fleet.Config config) {
    if (isFenced(state, state.disks[node], stream, config.version())) {
      return false;
    }
    Fleet.Disk disk = state.change(node);
    Fleet.Stream child = state.stream(stream);
    boolean endsParents = disk.log(stream) == null && holdsParents(disk, child);
    if (endsParents && rules.contains(StreamRules.Rule.STORE_ALL_CHILDREN)) {
      for (int sibling = 0; sibling < state.streams.size(); sibling++) {
        if (Sets.has(child.siblings(), sibling)
            && !isFenced(state, disk, sibling, child.first().version())) {
          note(state, disk, sibling, child.first());
        }
      }
    }
    note(state, disk, stream, config);
    return true;
  }

  private boolean isFenced(Fleet state, Fleet.Disk disk, int stream, int version) {
    if (!rules.contains(StreamRules.Rule.FENCE_BY_PARTITION)) {
      return disk.log(stream) != null && disk.log(stream).config().version() > version;
    }
    int partitions = state.stream(stream).partitions();
    for (int partition = 0; partitions >> partition != 0; partition++) {
      if (Sets.has(partitions, partition) && disk.heardOf(partition) > version) {
        return true;
      }
    }
    return false;
  }

  /** Whether the disk stores every parent of the stream, and has yet to hear that they ended. */
  static boolean holdsParents(Fleet.Disk disk, Fleet.Stream child) {
    for (int parent = 0; child.parents() >> parent != 0; parent++) {
      if (Sets.has(child.parents(), parent)
          && (disk.log(parent) == null || disk.log(parent).hasEnded())) {
        return false;
      }
    }
    return child.parents() != 0;
  }

  /**
   * Any other stream here that shares a partition has ended. The regrouping says where. Without
   * one, the node keeps what it knows to be committed, which is taken to be all that is.
   */
  private void note(Fleet state, Fleet.Disk disk, int stream, Fleet.Config config) {
    Fleet.Stream noted = state.stream(stream);
    int committed = noted.base() | state.acknowledged & ~Fleet.writesOf(noted.partitions());
    for (int other = 0; other < disk.logs.length; other++) {
      if (other != stream && disk.log(other) != null && state.overlap(stream, other)) {
        disk.put(
            other,
            disk.log(other).ended(rules.contains(StreamRules.Rule.CUT_AT_END) ? committed : ~0));
      }
    }
    Fleet.Log old = disk.log(stream);
    Fleet.Config stored = new Fleet.Config(config.version(), config.term(), config.members(), 0, 0);
    disk.put(
        stream,
        new Fleet.Log(
            stored, old == null ? 0 : old.writes(), old == null ? 0 : old.lastTerm(), false));
    for (int partition = 0; noted.partitions() >> partition != 0; partition++) {
      disk.hear(partition, Sets.has(noted.partitions(), partition) ? config.version() : 0);
    }
  }

  /** The writes to the stream's partitions that the node has in its rows and in other logs. */
  int beforeLog(Fleet state, int node, int stream) {
    Fleet.Disk disk = state.disks[node];
    int writes = disk.rows;
    for (int other = 0; other < disk.logs.length; other++) {
      writes |= other == stream || disk.log(other) == null ? 0 : disk.log(other).writes();
    }
    return writes & Fleet.writesOf(state.stream(stream).partitions());
  }

  boolean hasState(Fleet state, int node, int stream) {
    int held = beforeLog(state, node, stream);
    int base = state.stream(stream).base();
    return (Sets.hasAll(held, base) || !rules.contains(StreamRules.Rule.REACH_BASE))
        && (Sets.hasAll(base, held) || !rules.contains(StreamRules.Rule.NOTHING_BESIDE_BASE));
  }

  /** Syncs the term's history, with a full copy if need be. Returns false if the node refuses. */
  boolean follow(Fleet state, int node, Fleet.Term term) {
    if (!store(state, node, term.stream, term.config)) {
      return false;
    }
    Fleet.Disk disk = state.disks[node];
    Fleet.Stream stream = state.stream(term.stream);
    if (beforeLog(state, node, term.stream) != stream.base()) {
      erase(disk, Fleet.writesOf(stream.partitions()));
      disk.rows |= stream.base();
    }
    Fleet.Config stored = disk.log(term.stream).config();
    disk.put(
        term.stream, new Fleet.Log(stored, term.history & ~stream.base(), stored.term(), false));
    term.acks |= Sets.only(node);
    return true;
  }

  static void erase(Fleet.Disk disk, int writes) {
    disk.rows &= ~writes;
    for (int stream = 0; stream < disk.logs.length; stream++) {
      Fleet.Log log = disk.log(stream);
      if (log != null) {
        disk.put(
            stream,
            new Fleet.Log(log.config(), log.writes() & ~writes, log.lastTerm(), log.hasEnded()));
      }
    }
  }

  static Fleet.Log better(Fleet.Log one, Fleet.Log other) {
    if (one == null || one.lastTerm() != other.lastTerm()) {
      return one == null || one.lastTerm() < other.lastTerm() ? other : one;
    }
    return Sets.size(one.writes()) < Sets.size(other.writes()) ? other : one;
  }
}
