package dev.understudy.raft;

/**
 * What a manager must remember besides its entries.
 *
 * @param cluster 0 until it has joined one
 * @param disk the id under which the promises were made
 * @param vote the disk of the candidate that it voted for in this term, or 0
 */
record Promises(long cluster, int owner, long disk, long term, long vote) {
  Promises inCluster(long joined) {
    return new Promises(joined, owner, disk, term, vote);
  }

  Promises onDisk(long newDisk) {
    return new Promises(cluster, owner, newDisk, term, vote);
  }

  Promises inTerm(long newTerm, long newVote) {
    return new Promises(cluster, owner, disk, newTerm, newVote);
  }
}
