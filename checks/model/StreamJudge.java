import java.util.Arrays;

/** The promises about streams. The judge sees everything. */
final class StreamJudge {
  private StreamJudge() {}

  static void judge(Fleet state, int partitions, StreamDisks disks) {
    int owned = 0;
    for (int stream = 0; stream < state.streams.size(); stream++) {
      Fleet.Config config = state.managers.config(stream);
      if (config != null) {
        if ((owned & state.stream(stream).partitions()) != 0) {
          state.brokenPromise = "a partition has two owners";
        }
        owned |= state.stream(stream).partitions();
        if (!state.hasHarmedADisk && state.unheard == 0) {
          judgeMembers(state, stream, config.members(), disks);
        }
      }
    }
    if (owned != Sets.only(partitions) - 1) {
      state.brokenPromise = "a partition has no owner";
    }
  }

  /** While every disk is intact, a regrouping costs neither an operator nor a copy. */
  private static void judgeMembers(Fleet state, int stream, int members, StreamDisks disks) {
    if (members == 0) {
      state.brokenPromise = "a stream waits for an operator though every disk is intact";
    }
    for (int node = 0; node < Fleet.NODES; node++) {
      if (Sets.has(members, node)
          && state.disks[node].log(stream) != null
          && disks.beforeLog(state, node, stream) != state.stream(stream).base()) {
        state.brokenPromise = "a member needs a full copy though its disk is intact";
      }
    }
  }

  static void onOpening(Fleet state, int index) {
    Fleet.Term term = state.terms[index];
    Fleet.Stream stream = state.stream(term.stream);
    judgeMissing(state, state.acknowledged & Fleet.writesOf(stream.partitions()) & ~term.history);
    int logged = stream.base();
    for (Fleet.Disk disk : state.disks) {
      logged |= disk.log(term.stream) == null ? 0 : disk.log(term.stream).writes();
    }
    if (!Sets.hasAll(logged, term.history)) {
      state.brokenPromise =
          "a primary serves a write that is neither in its stream's base nor in its log";
    }
  }

  static void onCommit(Fleet state, Fleet.Term term) {
    int fresh = term.history & ~state.acknowledged;
    state.acknowledged |= term.history;
    int owed = state.isCurrent(term) ? term.history : fresh;
    for (int node = 0; node < Fleet.NODES; node++) {
      state.owed[node] &= ~owed;
      state.owed[node] |= Sets.has(term.config.members(), node) ? owed : 0;
    }
    for (Fleet.Term later : state.terms) {
      if (later.config.term() > term.config.term()) {
        judgeMissing(
            state,
            fresh & Fleet.writesOf(state.stream(later.stream).partitions()) & ~later.history);
      }
    }
  }

  /** A recovery gives up only what its host lacks. The other disks then hold a rival history. */
  static void onRecovery(Fleet before, Fleet after, int host, int writes, int kept) {
    if ((before.owed[host] & before.acknowledged & writes & ~kept) != 0) {
      after.brokenPromise = "a recovery gave up a write that its host had";
    }
    after.acknowledged &= kept | ~writes;
    Arrays.setAll(after.owed, node -> before.owed[node] & ~writes);
    after.owed[host] |= after.acknowledged & writes;
    after.hasOutdatedDisk = after.hasHarmedADisk = true;
  }

  /**
   * As without streams, an old image or a disk that a recovery passed over can be taken for the
   * truth. That needs a fault on every disk that knows better, or old images of the managers too.
   */
  private static void judgeMissing(Fleet state, int missing) {
    int owed = 0;
    for (int node = 0; node < Fleet.NODES; node++) {
      owed |= state.owed[node];
    }
    int unexcused =
        !state.hasOutdatedDisk ? missing : state.hasRestoredManagers ? 0 : missing & owed;
    if (unexcused != 0) {
      state.brokenPromise = "a term lacks an acknowledged write";
    }
  }
}
