package dev.understudy.raft;

import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The leader's stream of entries, or of a snapshot, to one other manager. */
final class EntryStream {
  private static final int RESEND_AFTER_TICKS = 20;
  private static final int RESPONSIVE_TICKS = 5;

  private final RaftReplica replica;
  private final RaftLog log;
  private Seat seat;
  private int attempt;
  private long sentIndex;
  private long matchIndex;

  /** Where the window of unacknowledged entries starts. */
  private long windowIndex;

  private int silentTicks;
  private boolean answered;
  private boolean diskHealthy = true;
  private long claimedDisk;
  private long boot;
  private long incarnation;

  /** The run that voted when everyone did, or 0. */
  private long electorBoot;

  private int unwritableTicks;
  private int uncountedTicks;

  /** The entry that names that run, or 0. */
  private long confirmingIndex;

  private @Nullable Transfer transfer;

  EntryStream(RaftReplica replica, Seat seat, long sentIndex) {
    this.replica = replica;
    this.log = replica.log;
    this.seat = seat;
    this.sentIndex = sentIndex;
    this.windowIndex = sentIndex;
    this.claimedDisk = seat.disk();
  }

  Seat seat() {
    return seat;
  }

  void setSeat(Seat sameDisk) {
    seat = sameDisk;
  }

  /** The last entry that is durable there. */
  long matchIndex() {
    return matchIndex;
  }

  /** The same as {@link #matchIndex}, if it may count towards a commit. */
  long countedIndex() {
    return counts() ? matchIndex : 0;
  }

  /** How long it is since the last answer that could count. */
  int uncountedTicks() {
    return uncountedTicks;
  }

  private boolean counts() {
    return incarnation != 0 && incarnation == seat.incarnation();
  }

  void setElector(Envelope.Sender voter) {
    boot = voter.mark().boot();
    electorBoot = boot;
    incarnation = voter.incarnation();
  }

  boolean hasVoted() {
    return electorBoot != 0;
  }

  boolean isElector() {
    return hasVoted() && boot == electorBoot;
  }

  /** How long it is since it answered with a disk that works. */
  int unwritableTicks() {
    return unwritableTicks;
  }

  boolean needsConfirmingEntry() {
    return !counts() && confirmingIndex == 0;
  }

  void setConfirmingIndex(long index) {
    confirmingIndex = index;
  }

  /** Tells a doubted manager once it holds all that it can have acknowledged in earlier runs. */
  void confirmIfDue() {
    if (!counts()
        && confirmingIndex != 0
        && Math.min(matchIndex, log.commitIndex()) >= confirmingIndex) {
      replica.links.send(seat.address(), new RaftMessage.Confirm(boot, seat.incarnation()));
    }
  }

  boolean wasHeardWithin(long ticks) {
    return answered && silentTicks <= ticks;
  }

  /** Whether it has answered, but as one that an election must confirm first. */
  boolean isKnownNotToCount() {
    return answered && !counts() && !isElector();
  }

  boolean isResponsive() {
    return answered && silentTicks <= RESPONSIVE_TICKS;
  }

  /** Whether it can be counted on to store an entry now. */
  boolean isWorking() {
    return counts() && canStore();
  }

  private boolean canStore() {
    return isResponsive() && diskHealthy && claimedDisk == seat.disk();
  }

  /** The disk that the manager at this seat's address last said it has. */
  long claimedDisk() {
    return claimedDisk;
  }

  boolean isSendingSnapshot() {
    return transfer != null;
  }

  /** Whether an answer counts: only the seat's own disk can speak for it. */
  boolean accepts(Envelope.Sender from) {
    if (from.address().equals(seat.address())) {
      claimedDisk = from.disk();
    }
    if (!from.holds(seat)) {
      return false;
    }
    if (from.mark().boot() != boot) {
      boot = from.mark().boot();
      matchIndex = 0;
      confirmingIndex = 0;
    } else if (answered) {
      replica.flakyLinks.onHeardAfter(silentTicks * RaftReplica.TICK_NANOS);
    }
    incarnation = from.incarnation();
    uncountedTicks = counts() || isElector() ? 0 : uncountedTicks;
    silentTicks = 0;
    answered = true;
    return true;
  }

  void onAppended(RaftMessage.Appended appended) {
    diskHealthy = appended.diskHealthy();
    unwritableTicks = diskHealthy ? 0 : unwritableTicks;
    long index = Math.min(appended.index(), log.lastIndex());
    if (appended.accepted()) {
      matchIndex = Math.max(matchIndex, index);
      sentIndex = Math.max(sentIndex, matchIndex);
      windowIndex = Math.max(windowIndex, matchIndex);
      if (transfer != null && sentIndex >= log.baseIndex()) {
        close();
      }
    } else if (appended.attempt() == attempt) {
      attempt++;
      sentIndex = index;
      windowIndex = index;
      matchIndex = Math.min(matchIndex, index);
    }
    pump();
  }

  void onInstalled(RaftMessage.Installed installed) {
    if (transfer != null && installed.attempt() == attempt) {
      transfer.onInstalled(installed);
    }
  }

  void tick() {
    silentTicks++;
    uncountedTicks++;
    unwritableTicks++;
    if (transfer != null) {
      transfer.tick();
    }
    // A heartbeat names the last entry sent, so a follower that missed some refuses it.
    if (!pump()) {
      send(sentIndex, List.of());
    }
  }

  /** Sends what the window allows, and tells whether any entries went. */
  boolean pump() {
    if (sentIndex < log.baseIndex()) {
      if (transfer == null && canStore() && replica.snapshots.canSend()) {
        transfer = new Transfer();
        transfer.sendMore();
      }
      return false;
    }
    long before = sentIndex;
    while (sentIndex < log.lastIndex()
        && silentTicks < RESEND_AFTER_TICKS
        && log.weightBetween(windowIndex, sentIndex) < replica.limits.windowBytes()) {
      List<LogEntry> entries = log.after(sentIndex, replica.limits.pieceBytes());
      send(sentIndex, entries);
      sentIndex += entries.size();
    }
    return sentIndex > before;
  }

  void close() {
    if (transfer != null) {
      transfer.file.close();
      transfer = null;
      attempt++;
    }
  }

  private void send(long after, List<LogEntry> entries) {
    // Every log matches at index 0, which serves when the true index has been compacted away.
    long previous = after < log.baseIndex() ? 0 : after;
    long previousTerm = previous == 0 ? 0 : log.termAt(previous);
    replica.links.send(
        seat.address(),
        new RaftMessage.Append(
            replica.term(), attempt, previous, previousTerm, entries, log.commitIndex()));
  }

  /** Sends the snapshot file block by block, and resumes where the follower says it stands. */
  private final class Transfer {
    private final RaftSnapshot snapshot = replica.snapshots.current();
    private final DiskFile file = replica.env.disk().open(RaftSnapshots.FILE, Disk.Lane.BULK);
    private long sentBytes;
    private long storedBytes;
    private boolean sentLast;
    private boolean reading;
    private int idleTicks;

    void onInstalled(RaftMessage.Installed installed) {
      idleTicks = 0;
      storedBytes = installed.position();
      if (!installed.accepted()) {
        rewind();
      }
      sendMore();
    }

    void tick() {
      if (snapshot.id() != replica.snapshots.current().id() || silentTicks > RESEND_AFTER_TICKS) {
        close();
      } else if (++idleTicks > RESEND_AFTER_TICKS && diskHealthy) {
        idleTicks = 0;
        rewind();
        sendMore();
      }
    }

    private void rewind() {
      attempt++;
      sentBytes = storedBytes;
      sentLast = false;
    }

    void sendMore() {
      if (!reading && !sentLast && sentBytes - storedBytes < replica.limits.windowBytes()) {
        reading = true;
        long position = sentBytes;
        SnapshotBlock.read(
            file, position, found -> onRead(position, found), failure -> onRead(position, null));
      }
    }

    private void onRead(long position, Frame.@Nullable Found<SnapshotBlock> found) {
      reading = false;
      if (!equals(transfer)) {
        return;
      }
      if (found == null || found.value().snapshot().id() != snapshot.id()) {
        replica.snapshots.onUnreadable(snapshot);
        close();
        return;
      }
      if (position == sentBytes) {
        sentBytes += found.length();
        sentLast = found.value().last();
        replica.links.send(
            seat.address(),
            new RaftMessage.Install(replica.term(), attempt, position, found.value()));
      }
      sendMore();
    }
  }
}
