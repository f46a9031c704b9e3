/** Clears what neither a step nor the judge will read again, which makes the search smaller. */
final class PartitionTidying {
  private PartitionTidying() {}

  static void tidy(Partition state) {
    int belowEveryFloor = state.log(state.floor);
    int mayAnswer = state.members | state.vouchers;
    for (int term = 0; term <= state.latest(); term++) {
      Partition.Term primary = state.terms[term];
      if (!primary.isOpen()) {
        belowEveryFloor &= state.log(primary.floor);
        mayAnswer |= primary.awaited;
      }
      if (term < state.latest() && isStopped(state, term)) {
        primary.members = 0;
      }
      tidyAcks(primary, primary.members | (term == state.latest() ? state.proposed : 0));
      primary.silent &= primary.awaited;
    }
    state.proposedFloor = state.proposed == 0 ? 0 : state.proposedFloor;
    state.sure &= mayAnswer;
    int named = state.named();
    for (int node = 0; node < Partition.NODES; node++) {
      Partition.Disk disk = state.disks[node];
      disk.owed &= ~belowEveryFloor;
      if (!Sets.has(named, node)) {
        disk.end = disk.fence = 0;
      }
    }
  }

  /** Whether an open term needs a member that will never give it an acknowledgement or a lease. */
  private static boolean isStopped(Partition state, int term) {
    Partition.Term primary = state.terms[term];
    for (int node = 0; node < Partition.NODES; node++) {
      if (primary.isOpen()
          && Sets.has(primary.members & ~primary.leases, node)
          && state.disks[node].fence > term
          && primary.ack(node) <= primary.committed) {
        return true;
      }
    }
    return false;
  }

  private static void tidyAcks(Partition.Term primary, int needed) {
    primary.leases &= needed;
    for (int node = 0; node < Partition.NODES; node++) {
      if (!Sets.has(needed, node) || primary.ack(node) <= primary.committed) {
        primary.setAck(node, 0);
        primary.spoiled = Sets.without(primary.spoiled, node);
      }
    }
  }
}
