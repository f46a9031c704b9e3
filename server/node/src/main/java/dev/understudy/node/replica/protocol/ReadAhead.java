package dev.understudy.node.replica.protocol;

import dev.understudy.env.Warmer;
import dev.understudy.node.link.PeerMessage;
import java.util.List;

/**
 * Takes hints of what comes next for some dozens of partitions, and has a {@link Warmer} fetch what
 * that step needs. It changes nothing, and is only for loops with thousands of lone partitions.
 */
public final class ReadAhead {
  /**
   * Among 7,200 replicas it saves a tenth of the loop, and among 225 or in streams it costs a few
   * percent. See journal/less-on-the-loop.md.
   */
  private static final int LEAST_REPLICAS = 500;

  private final Warmer warmer = new Warmer();
  private final ReplicaHost node;

  ReadAhead(ReplicaHost node) {
    this.node = node;
  }

  public boolean isUseless() {
    return node.assignments.replicas().size() < LEAST_REPLICAS;
  }

  /** For any step of the first so many. */
  public void expect(int[] partitions, int count) {
    if (isUseless()) {
      return;
    }
    Replica[] replicas = new Replica[count];
    warm(replicas, guess(partitions, replicas));
  }

  void expect(List<PeerMessage> messages) {
    if (isUseless()) {
      return;
    }
    int[] prepared = new int[messages.size()];
    int[] acked = new int[messages.size()];
    int[] committed = new int[messages.size()];
    int prepares = 0;
    int acks = 0;
    int commits = 0;
    for (PeerMessage message : messages) {
      if (message instanceof PeerMessage.Prepare prepare) {
        prepared[prepares++] = prepare.partition();
      } else if (message instanceof PeerMessage.Ack ack) {
        acked[acks++] = ack.partition();
      } else if (message instanceof PeerMessage.Commit commit) {
        committed[commits++] = commit.partition();
      }
    }
    expectEntries(prepared, prepares);
    expectAcks(acked, acks);
    Replica[] replicas = new Replica[commits];
    warmForCommit(replicas, guess(committed, replicas));
  }

  private void expectEntries(int[] partitions, int count) {
    Replica[] replicas = new Replica[count];
    int found = guess(partitions, replicas);
    warmer.warmFirst(replicas, found, Replica.PARTS_FOR_APPENDING);
    warmEnds(replicas, found);
  }

  private void expectAcks(int[] partitions, int count) {
    Replica[] replicas = new Replica[count];
    int found = guess(partitions, replicas);
    warmer.warmFirst(replicas, found, Replica.PARTS_FOR_AN_ACK);
    long sum = 0;
    for (int i = 0; i < found; i++) {
      Primary primary = replicas[i].primary();
      sum += primary == null ? 0 : primary.followers.ackedByAll();
    }
    warmer.keep(sum);
  }

  public void expectDurable(int[] partitions) {
    if (isUseless()) {
      return;
    }
    Replica[] replicas = new Replica[partitions.length];
    long sum = 0;
    for (int i = guess(partitions, replicas) - 1; i >= 0; i--) {
      sum += replicas[i].warmRole();
    }
    warmer.keep(sum);
  }

  void warmForAppending(Replica[] primaries, int count) {
    if (isUseless()) {
      return;
    }
    warmer.warmFirst(primaries, count, Replica.PARTS_FOR_APPENDING);
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += primaries[i].warmEndsOfLog();
    }
    warmer.keep(sum);
  }

  private void warm(Replica[] replicas, int count) {
    warmer.warm(replicas, count);
    warmEnds(replicas, count);
  }

  private void warmEnds(Replica[] replicas, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += replicas[i].warmEnds();
    }
    warmer.keep(sum);
  }

  /** Also reads the entries that will be applied and the writes that will be answered. */
  void warmForCommit(Replica[] replicas, int count) {
    if (isUseless()) {
      return;
    }
    warm(replicas, count);
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += replicas[i].log.warmOldestCached();
    }
    for (int i = 0; i < count; i++) {
      Primary primary = replicas[i].primary();
      sum += primary == null ? 0 : primary.partitions.warmOldest();
    }
    warmer.keep(sum);
  }

  /** Looks up as many partitions as the array is long, and returns how many it has put there. */
  private int guess(int[] partitions, Replica[] replicas) {
    int found = 0;
    for (int i = 0; i < replicas.length; i++) {
      Replica replica = node.assignments.byPartition.guess(partitions[i]);
      if (replica != null && (i == 0 || partitions[i] != partitions[i - 1])) {
        replicas[found++] = replica;
      }
    }
    return found;
  }
}
