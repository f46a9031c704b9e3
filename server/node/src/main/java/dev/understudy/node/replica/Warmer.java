package dev.understudy.node.replica;

/**
 * Reads replicas into the processor's cache just before they are used, and changes nothing.
 *
 * <p>A busy turn's traffic pushes every replica's two dozen objects out of the cache, and using
 * them then waits for one miss after another. In short loops over many replicas the misses overlap.
 * What is read means nothing: it is summed only because the compiler would drop unused reads.
 */
final class Warmer {
  @SuppressWarnings("UnusedVariable")
  private long warmth;

  void warm(Replica[] replicas, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += replicas[i].commitIndex() + replicas[i].state.appliedIndex();
    }
    for (int i = 0; i < count; i++) {
      sum += replicas[i].log.warm();
    }
    for (int i = 0; i < count; i++) {
      Primary primary = replicas[i].primary();
      sum += primary == null ? 0 : read(primary);
    }
    warmth += sum;
  }

  private static long read(Primary primary) {
    long sum = primary.replica.config().successor() + primary.share.bytes();
    for (Follower follower : primary.followers) {
      sum += follower.ackedIndex() + follower.member.boot();
    }
    return sum + primary.writes.oldestNanos();
  }
}
