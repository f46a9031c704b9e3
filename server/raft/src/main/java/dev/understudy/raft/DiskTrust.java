package dev.understudy.raft;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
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
 *
 * <p>Each confirmation begins an <i>incarnation</i>, which the log names and the proof hands on.
 * Only the last one counts, so a process is shut out once a copy of its directory has been
 * confirmed.
 */
final class DiskTrust {
  private static final int MAX_WITNESSES = 1000;

  private final RaftReplica replica;
  private final DiskMark recovered;
  private final Set<Integer> witnesses = new TreeSet<>();

  /** The disk id that it is sure of, or 0. */
  private long sureOfDisk;

  private long incarnation;

  /**
   * What a run leaves in memory that a reboot clears, and that no image of the disk carries. The
   * incarnation follows it.
   *
   * @param synced nothing beyond it has been acknowledged
   * @param nextBoot a run that has acknowledged nothing yet, but may have written the log afresh
   */
  private record Proof(DiskMark synced, long nextBoot, boolean sure) {
    static final Codec<Proof> CODEC = Records.codec(Proof.class);
  }

  DiskTrust(RaftReplica replica, RaftRecovery.Result recovered) {
    this.replica = replica;
    this.recovered =
        new DiskMark(recovered.promises().disk(), recovered.lineage().boot(), recovered.sequence());
    this.sureOfDisk = recovered.newDisk() ? this.recovered.disk() : 0;
    this.incarnation = sureOfDisk;
  }

  /** Weighs what the last run left. It must come before this run writes anything. */
  void readProof() {
    byte[] left = replica.env.bootMemory().atStart();
    if (left.length == 0) {
      return;
    }
    Decoder in = new Decoder(left);
    Proof proof = Proof.CODEC.decode(in);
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
      // The proofs of earlier releases end here, and their logs name only first incarnations.
      incarnation = in.remaining() == 0 ? sureOfDisk : in.getLong();
      store(new DiskMark(sureOfDisk, recovered.boot(), synced.sequence()));
    }
  }

  boolean isSure() {
    return sureOfDisk == replica.disk();
  }

  /** 0 while it is doubted. */
  long incarnation() {
    return isSure() ? incarnation : 0;
  }

  /** Comes after each sync, and before anything that rests on it is acknowledged. */
  void onSynced() {
    store(replica.storage.syncedMark());
  }

  /** An entry that names this run is committed, and durable here. A later one may have come too. */
  void onConfirmed(long named) {
    Seat seat = replica.log.membership().seat(replica.id());
    if (named != incarnation()
        && seat != null
        && seat.disk() == replica.disk()
        && seat.incarnation() == named) {
      incarnation = named;
      replica.env.reached("raft: a doubted manager is confirmed");
      sureOfDisk = replica.disk();
      onSynced();
    }
  }

  /** No promise was made under a disk id that dates from this run. */
  void onNewDisk() {
    sureOfDisk = replica.disk();
    incarnation = sureOfDisk;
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
    Encoder out = new Encoder(64);
    Proof.CODEC.encode(new Proof(synced, replica.boot, synced.disk() == sureOfDisk), out);
    out.putLong(incarnation);
    replica.env.bootMemory().store(out.array(), out.length());
  }
}
