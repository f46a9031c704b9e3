package dev.understudy.raft;

import dev.understudy.env.Completion;
import dev.understudy.env.Disk;
import dev.understudy.env.Environment;
import java.io.IOException;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Replaces the snapshot file, from this manager's state or from the leader's file. */
final class RaftSnapshots {
  static final String FILE = "raft-snapshot";

  /** What {@link #expectedPosition} says while no block can be taken. */
  static final long BUSY = -1;

  private final RaftReplica replica;
  private final Replicated state;
  private RaftSnapshot current;
  private long currentBytes;
  private boolean currentDamaged;
  private @Nullable NewFile writing;
  private long writingId;
  private boolean receiving;
  private long retryAtNanos;

  RaftSnapshots(
      RaftReplica replica, Replicated state, RaftSnapshot recovered, long recoveredBytes) {
    this.replica = replica;
    this.state = state;
    this.current = recovered;
    this.currentBytes = recoveredBytes;
  }

  RaftSnapshot current() {
    return current;
  }

  boolean canSend() {
    return !currentDamaged;
  }

  /** The file did not read back, so it is written again from the state in memory. */
  void onUnreadable(RaftSnapshot snapshot) {
    if (snapshot.id() == current.id()) {
      replica.env.reached("raft: snapshot unreadable when sent");
      currentDamaged = true;
    }
  }

  /**
   * Takes a snapshot once the log has grown to a fair share of the last one.
   *
   * @param sending whether a follower is being sent the current one, and would have to start over
   */
  void takeIfDue(boolean sending) {
    long index = replica.applier.appliedIndex();
    long dueBytes = Math.max(replica.limits.snapshotAfterBytes(), currentBytes / 2);
    boolean due =
        replica.log.weightBetween(current.index(), index) >= (sending ? 4 * dueBytes : dueBytes);
    if ((due || currentDamaged) && isIdle()) {
      RaftSnapshot snapshot =
          new RaftSnapshot(
              RaftRecovery.newId(replica.env),
              replica.cluster(),
              index,
              replica.log.termAt(index),
              replica.log.membershipAt(index));
      NewFile file = begin(snapshot, false);
      take(file, new SnapshotCutter(snapshot, state.snapshot(), replica.limits.pieceBytes()));
    }
  }

  /** The position of the next block wanted of that snapshot, or {@link #BUSY}. */
  long expectedPosition(RaftSnapshot snapshot) {
    if (replica.applier.isLoading() || (writing != null && writing.isCommitting())) {
      return BUSY;
    }
    return writing != null && writingId == snapshot.id() ? writing.length() : 0;
  }

  /** Stores the expected block. The last is reported only once the snapshot is in place. */
  void receive(SnapshotBlock block, LongConsumer stored) {
    RaftSnapshot snapshot = block.snapshot();
    NewFile file = writing != null && writingId == snapshot.id() ? writing : begin(snapshot, true);
    byte[] frame = Frame.encode(SnapshotBlock.CODEC, block, file.length());
    long end = file.length() + frame.length;
    file.append(frame, block.last() ? () -> {} : () -> stored.accept(end));
    if (block.last()) {
      commit(file, snapshot);
    }
  }

  /**
   * Gives up a snapshot half received, when its sender no longer leads or the log has caught up.
   */
  void stopReceiving() {
    if (receiving && writing != null && !writing.isCommitting()) {
      writing.abandon();
      writing = null;
    }
  }

  /** Deletes the file durably, once nothing reads or replaces it. It tries until that works. */
  void erase(Runnable then) {
    Runnable again = () -> replica.env.schedule(RaftReplica.TICK_NANOS, () -> erase(then));
    if (replica.applier.isLoading() || (writing != null && writing.isCommitting())) {
      again.run();
      return;
    } else if (writing != null) {
      writing.abandon();
      writing = null;
    }
    current = RaftSnapshot.NONE;
    currentBytes = 0;
    currentDamaged = false;
    Disk disk = replica.env.disk();
    Function<Runnable, Completion> step = next -> failure -> (failure == null ? next : again).run();
    disk.delete(
        FILE,
        Disk.Lane.BULK,
        step.apply(() -> disk.syncDirectory(Disk.Lane.BULK, step.apply(then))));
  }

  private boolean isIdle() {
    return writing == null && !replica.applier.isLoading() && replica.env.nanos() >= retryAtNanos;
  }

  private NewFile begin(RaftSnapshot snapshot, boolean fromLeader) {
    if (writing != null) {
      writing.abandon();
    }
    writingId = snapshot.id();
    receiving = fromLeader;
    writing = new NewFile(replica.env, FILE, Disk.Lane.BULK, this::onFailed);
    return writing;
  }

  private void take(NewFile file, SnapshotCutter cutter) {
    SnapshotBlock block = cutter.next();
    file.append(
        Frame.encode(SnapshotBlock.CODEC, block, file.length()),
        block.last() ? () -> commit(file, block.snapshot()) : () -> take(file, cutter));
  }

  private void commit(NewFile file, RaftSnapshot snapshot) {
    file.commit(
        opened -> {
          opened.close();
          writing = null;
          currentBytes = file.length();
          adopt(snapshot);
          if (snapshot.index() > replica.applier.appliedIndex()) {
            replica.env.reached("raft: snapshot installed");
            replica.applier.load(this::onLoaded);
          }
        });
  }

  private void adopt(RaftSnapshot snapshot) {
    current = snapshot;
    currentDamaged = false;
    replica.storage.rebase(snapshot);
  }

  private void onLoaded(@Nullable RaftSnapshot loaded) {
    if (loaded == null) {
      replica.giveUpSeat("the snapshot just received did not read back");
      replica.env.disk().delete(FILE, Disk.Lane.BULK, failure -> {});
      adopt(RaftSnapshot.NONE);
    }
    replica.notifySoon();
  }

  private void onFailed(IOException failure) {
    replica.env.log(Environment.Level.WARN, "cannot write a snapshot: " + failure.getMessage());
    writing = null;
    retryAtNanos = replica.env.nanos() + Disk.RETRY_NANOS;
  }
}
