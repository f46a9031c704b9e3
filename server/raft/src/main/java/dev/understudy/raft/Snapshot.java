package dev.understudy.raft;

/**
 * What a snapshot file covers.
 *
 * @param id random, since two snapshots of one index need not have the same bytes
 */
record Snapshot(long id, long cluster, long index, long term, Membership membership) {
  static final Snapshot NONE = new Snapshot(0, 0, 0, 0, Membership.NONE);
}
