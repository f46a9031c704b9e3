import java.util.Set;

/** Wipes and old images of nodes, old images and rebuilds of the managers, and {@code recover}. */
final class StreamFaults {
  private final StreamBounds bounds;
  private final Set<StreamRules.Rule> rules;
  private final StreamDisks disks;

  StreamFaults(StreamBounds bounds, Set<StreamRules.Rule> rules, StreamDisks disks) {
    this.bounds = bounds;
    this.rules = rules;
    this.disks = disks;
  }

  void steps(Fleet now, Model.Steps<Fleet> steps) {
    for (int node = 0; node < Fleet.NODES; node++) {
      if (Sets.has(now.unheard & ~now.emptied, node)) {
        hear(now, node, steps);
      }
      for (int stream = 0; stream < now.streams.size(); stream++) {
        recover(now, stream, node, steps);
      }
    }
    restoreImages(now, steps);
    takeImages(now, steps);
    for (int node = firstToFail(now);
        node < Fleet.NODES && bounds.allow(now, StreamBounds.Event.WIPE);
        node++) {
      steps.take(restart(fault(now), node, null), "N comes back with a new disk", node);
    }
    if (bounds.allow(now, StreamBounds.Event.REBUILD)) {
      for (int nodes = Sets.only(firstToFail(now)); nodes <= Fleet.EVERYONE; nodes++) {
        steps.take(rebuild(fault(now), nodes), "the managers are rebuilt from S", nodes);
      }
    }
  }

  private void takeImages(Fleet now, Model.Steps<Fleet> steps) {
    if (now.managersImage == null
        && !now.hasRestoredManagers
        && bounds.allow(now, StreamBounds.Event.MANAGERS)) {
      Fleet next = fault(now);
      next.managersImage = now.managers;
      steps.take(next, "an image of the managers is taken");
    }
    boolean mayTakeOne = now.diskImage == null && bounds.allow(now, StreamBounds.Event.IMAGE);
    for (int node = firstToFail(now); node < Fleet.NODES && mayTakeOne; node++) {
      Fleet next = fault(now);
      next.diskImage = now.disks[node];
      next.imagedNode = node;
      steps.take(next, "an image of N is taken", node);
    }
  }

  /** Nodes that start alike can change names, so one choice will do for the first fault. */
  private int firstToFail(Fleet now) {
    return now.faults == 0 && bounds.members() == Fleet.NODES ? Fleet.NODES - 1 : 0;
  }

  private static Fleet fault(Fleet now) {
    Fleet next = now.copy();
    next.faults++;
    return next;
  }

  private static void restoreImages(Fleet now, Model.Steps<Fleet> steps) {
    if (now.diskImage != null) {
      Fleet next = restart(now.copy(), now.imagedNode, now.diskImage);
      next.diskImage = null;
      next.imagedNode = 0;
      next.hasOutdatedDisk = true;
      steps.take(next, "N is restored from its image", now.imagedNode);
    }
    if (now.managersImage != null) {
      Fleet next = now.copy();
      next.managers = now.managersImage;
      next.managersImage = null;
      next.forgottenAfter = next.managers.version();
      next.forgottenThrough = now.lastVersion;
      next.unheard = Fleet.EVERYONE;
      next.hasRestoredManagers = true;
      steps.take(next, "the managers are restored from their image");
    }
  }

  /** Without an image the disk is new. Any managers can tell from its ids what the node is. */
  private static Fleet restart(Fleet state, int node, Fleet.Disk image) {
    state.disks[node] = image == null ? new Fleet.Disk() : image;
    state.owed[node] = 0;
    state.hasHarmedADisk = true;
    state.emptied |= image == null ? Sets.only(node) : 0;
    leaveTerms(state, Sets.only(node), ~0);
    state.managers = doubt(state.managers, node, image == null);
    if (state.managersImage != null) {
      state.managersImage = doubt(state.managersImage, node, image == null);
    }
    return state;
  }

  private static Fleet.Managers doubt(Fleet.Managers before, int node, boolean isLost) {
    Fleet.Managers after = before;
    for (int stream = 0; stream < before.configs().length; stream++) {
      Fleet.Config old = before.config(stream);
      if (old != null) {
        int it = old.members() & Sets.only(node);
        int lost = old.lost() | (isLost ? it : 0);
        after =
            after.with(
                stream,
                new Fleet.Config(
                    old.version(), old.term(), old.members(), old.doubted() | it, lost));
      }
    }
    return after;
  }

  private static void leaveTerms(Fleet state, int nodes, int partitions) {
    for (int index = 0; index < state.terms.length; index++) {
      if ((state.stream(state.terms[index].stream).partitions() & partitions) != 0) {
        state.changeTerm(index).gone |= nodes;
        state.terms[index].acks &= ~nodes;
      }
    }
  }

  /** A node that has heard of a forgotten version has the managers rebuild themselves. */
  private void hear(Fleet now, int node, Model.Steps<Fleet> steps) {
    Fleet next = now.copy();
    next.unheard = Sets.without(now.unheard, node);
    int highest = 0;
    for (int partition = 0; partition < bounds.partitions(); partition++) {
      highest = Math.max(highest, now.disks[node].heardOf(partition));
    }
    if (now.forgottenAfter < highest && highest <= now.forgottenThrough) {
      steps.take(
          rebuild(next, Fleet.EVERYONE), "N shows the managers wrong, and they are rebuilt", node);
    } else {
      steps.take(next, "the managers hear N", node);
    }
  }

  /** Every stream waits if a node was written off. That node may yet return with its disk. */
  private Fleet rebuild(Fleet state, int asked) {
    int version = ++state.lastVersion;
    int count = state.streams.size();
    int[] won = new int[count];
    Fleet.Config[] latest = new Fleet.Config[count];
    for (int stream = 0; stream < count; stream++) {
      latest[stream] = latestClaim(state, stream, asked);
    }
    for (int partition = 0; partition < bounds.partitions(); partition++) {
      int owner = -1;
      for (int stream = 0; stream < count; stream++) {
        boolean isLater =
            latest[stream] != null
                && (owner < 0
                    || !rules.contains(StreamRules.Rule.HIGHEST_VERSION_OWNS)
                    || latest[stream].version() > latest[owner].version());
        owner = isLater && Sets.has(state.stream(stream).partitions(), partition) ? stream : owner;
      }
      if (owner >= 0) {
        won[owner] |= Sets.only(partition);
      }
    }
    state.managers = new Fleet.Managers(version, new Fleet.Config[0]);
    // The nodes store the new epoch, and ignore the managers of any earlier one.
    state.managersImage = null;
    state.unheard = state.emptied = state.forgottenAfter = state.forgottenThrough = 0;
    state.hasHarmedADisk |= asked != Fleet.EVERYONE;
    int left = Sets.only(bounds.partitions()) - 1;
    for (int stream = 0; stream < count; stream++) {
      int own = state.stream(stream).partitions();
      if (won[stream] == own
          || (won[stream] != 0 && !rules.contains(StreamRules.Rule.ALL_OR_NONE))) {
        int members = latest[stream].members();
        members = asked == Fleet.EVERYONE && allVouch(state, stream, members) ? members : 0;
        state.managers =
            state.managers.with(stream, new Fleet.Config(version, version, members, members, 0));
        left &= ~own;
      }
    }
    // Nobody knows which of them shared a stream, so each waits alone.
    for (int partition = 0; partition < bounds.partitions(); partition++) {
      if (Sets.has(left, partition) && rules.contains(StreamRules.Rule.LEFTOVERS_WAIT)) {
        state.begin(new Fleet.Stream(Sets.only(partition), 0, 0, 0, Fleet.Config.of(version, 0)));
      }
    }
    return state;
  }

  private Fleet.Config latestClaim(Fleet state, int stream, int asked) {
    Fleet.Config latest = null;
    for (int node = 0; node < Fleet.NODES; node++) {
      Fleet.Log log = state.disks[node].log(stream);
      if (Sets.has(asked, node)
          && claims(log)
          && (latest == null || log.config().version() > latest.version())) {
        latest = log.config();
      }
    }
    return latest;
  }

  private boolean claims(Fleet.Log log) {
    return log != null
        && !(log.hasEnded() && rules.contains(StreamRules.Rule.ENDED_CLAIMS_NOTHING));
  }

  /**
   * Only all members together can deny a later version. One may not have heard of the stream yet.
   */
  private boolean allVouch(Fleet state, int stream, int members) {
    for (int node = 0; node < Fleet.NODES; node++) {
      if (Sets.has(members, node) && !vouches(state, state.disks[node], stream)) {
        return false;
      }
    }
    return true;
  }

  private boolean vouches(Fleet state, Fleet.Disk disk, int stream) {
    return claims(disk.log(stream)) || StreamDisks.holdsParents(disk, state.stream(stream));
  }

  /** The operator has seen to it that the other members are down. They keep their disks. */
  private void recover(Fleet now, int stream, int host, Model.Steps<Fleet> steps) {
    Fleet.Config old = now.managers.config(stream);
    if (old == null
        || !bounds.allow(now, StreamBounds.Event.RECOVER)
        || Sets.has(now.unheard, host)) {
      return;
    }
    Fleet next = now.copy();
    Fleet.Config config = Fleet.Config.of(++next.lastVersion, Sets.only(host));
    int partitions = now.stream(stream).partitions();
    next.decisions++;
    leaveTerms(next, Fleet.EVERYONE, partitions);
    Fleet.Log log = now.disks[host].log(stream);
    int before = disks.beforeLog(now, host, stream);
    int kept;
    int recovered = stream;
    if (log != null && !log.hasEnded() && before == now.stream(stream).base()) {
      kept = before | log.writes();
    } else {
      // The log does not go on from what the disk holds, so a new stream begins there.
      kept =
          rules.contains(StreamRules.Rule.RECOVER_READS_PARENTS)
              ? before | (log == null ? 0 : log.writes())
              : 0;
      int own =
          rules.contains(StreamRules.Rule.RECOVER_KEEPS_PARTITIONS)
              ? partitions
              : remembered(now, host, stream);
      next.managers = next.managers.with(stream, null);
      recovered = next.begin(new Fleet.Stream(own, kept, 0, 0, config));
      StreamDisks.erase(next.change(host), Fleet.writesOf(partitions));
      next.disks[host].rows |= kept;
    }
    next.managers = next.managers.with(recovered, config);
    disks.store(next, host, recovered, config);
    StreamJudge.onRecovery(now, next, host, Fleet.writesOf(partitions), kept);
    steps.take(next, "an operator recovers stream T from N", stream, host);
  }

  private static int remembered(Fleet now, int host, int stream) {
    int partitions = now.stream(stream).partitions();
    for (int other = 0; other < now.streams.size(); other++) {
      if (now.disks[host].log(other) != null && now.overlap(stream, other)) {
        partitions = now.stream(other).partitions();
      }
    }
    return partitions;
  }
}
