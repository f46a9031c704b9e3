package dev.understudy.raft;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import java.util.Set;
import java.util.TreeSet;

/**
 * Whether this manager knows that its disk holds every promise that it has made.
 *
 * <p>It is <i>sure</i> of a disk id that dates from this run, of one that comes with proof, and of
 * one that a leader has confirmed. It is <i>lost</i>, and takes a new id, if its log is behind the
 * proof or behind a mark that another manager holds. Otherwise it is <i>doubted</i>: it takes part,
 * but counts only in an election in which every manager does. No time-out changes any of this.
 */
final class Trust {
  private static final int MAX_WITNESSES = 1000;

  private final Replica replica;
  private final DiskMark recovered;
  private final Set<Integer> witnesses = new TreeSet<>();

  /** The disk id that it is sure of, or 0. */
  private long sureOfDisk;

  /**
   * What a run leaves in memory that a reboot clears, and that no image of the disk carries.
   *
   * @param synced nothing beyond it has been acknowledged
   * @param nextBoot a run that has acknowledged nothing yet, but may have written the log afresh
   */
  private record Proof(DiskMark synced, long nextBoot, boolean sure) {
    static final Codec<Proof> CODEC = Records.codec(Proof.class);
  }

  Trust(Replica replica, Recovery.Result recovered) {
    this.replica = replica;
    this.recovered =
        new DiskMark(recovered.promises().disk(), recovered.lineage().boot(), recovered.sequence());
    this.sureOfDisk = recovered.newDisk() ? this.recovered.disk() : 0;
  }

  /** Weighs what the last run left. It must come before this run writes anything. */
  void readProof() {
    byte[] left = replica.env.bootMemory().atStart();
    if (left.length == 0) {
      return;
    }
    Proof proof = Proof.CODEC.fromBytes(left);
    DiskMark synced = proof.synced();
    if (synced.disk() != recovered.disk()) {
      return;
    }
    if (recovered.sequence() < synced.sequence()) {
      onRolledBack("its last run had synced " + synced.sequence());
    } else if (proof.sure()
        && (recovered.boot() == synced.boot() || recovered.boot() == proof.nextBoot())) {
      replica.env.reached("raft: restart with proof");
      sureOfDisk = recovered.disk();
      store(new DiskMark(sureOfDisk, recovered.boot(), synced.sequence()));
    }
  }

  boolean isSure() {
    return sureOfDisk == replica.disk();
  }

  /** Comes after each sync, and before anything that rests on it is acknowledged. */
  void onSynced() {
    store(replica.storage.syncedMark());
  }

  /** A quorum has committed an entry that was made during this run, and it is durable here. */
  void onConfirmed() {
    if (!isSure()) {
      replica.env.reached("raft: a doubted manager is confirmed");
      sureOfDisk = replica.disk();
      onSynced();
    }
  }

  /** No promise was made under a disk id that dates from this run. */
  void onNewDisk() {
    sureOfDisk = replica.disk();
  }

  /** Marks only accuse. */
  void onStanding(Envelope.Sender from, RaftMessage.Standing standing) {
    if (isSure()) {
      return;
    }
    DiskMark mark = standing.yourMark();
    if (mark != null && mark.boot() != replica.boot && mark.sequence() > recovered.sequence()) {
      onRolledBack("manager " + from.id() + " saw " + mark.sequence());
    } else if (witnesses.size() < MAX_WITNESSES) {
      witnesses.add(from.id());
    }
  }

  /** A doubted manager hears another's mark of it before it works with that one. */
  boolean mayWorkWith(int id) {
    return isSure() || witnesses.contains(id);
  }

  private void onRolledBack(String evidence) {
    replica.env.reached("raft: rolled-back disk found");
    replica.giveUpSeat("its disk holds " + recovered.sequence() + " changes, but " + evidence);
  }

  private void store(DiskMark synced) {
    byte[] bytes =
        Proof.CODEC.toBytes(new Proof(synced, replica.boot, synced.disk() == sureOfDisk));
    replica.env.bootMemory().store(bytes, bytes.length);
  }
}
