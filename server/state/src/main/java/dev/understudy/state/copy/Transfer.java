package dev.understudy.state.copy;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.protocol.CopyProgress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One partition that this node is fetching, through as many attempts as it takes. */
final class Transfer {
  private static final long FIRST_DELAY_NANOS = 20_000_000;
  private static final long LONGEST_DELAY_NANOS = 1_000_000_000;
  private static final int LONGEST_PATIENCE_SECONDS = 120;
  private static final int FAILURES_TO_WARN = 120;

  /** Longer than a failover of its source, or than most lost links stay lost. */
  private static final long STUCK_NANOS = 20_000_000_000L;

  /** About 20 s of attempts. */
  private static final int LASTING_REFUSALS = 30;

  final long number;
  final int partition;
  final Spool spool;

  /** The sources that have said that they have no difference. */
  final Set<Address> withoutDifference = new HashSet<>();

  long minIndex;
  Supplier<List<Address>> sources = List::of;
  boolean urgent;

  /** How long a source may take to produce something. Freezing a large state is slow. */
  int patienceSeconds = 4;

  /** The bytes that crossed the network, in all attempts. */
  long transferredBytes;

  /** The size of the state for which this attempt was found room, or 0. */
  long admittedBytes;

  /** How far this attempt has come in the state. */
  long importedBytes;

  /** How much less than that it has taken on the disk. */
  long savedBytes;

  /** Whether the last offer was of a difference. */
  boolean isDifference;

  /** Whether a difference has found no room. The whole state may be smaller, and replaces more. */
  boolean wantsWhole;

  /** The last offer that outgrew the disk's room, and how much more it had taken by then. */
  private long outgrownBytes;

  private long excessBytes;

  private final Copies copies;
  private final Environment env;
  private Runnable done = () -> {};
  private @Nullable Attempt attempt;
  private @Nullable Timer pause;
  private @Nullable Address lastFailed;

  /** The most that had been imported when any attempt ended. */
  private long reachedBytes;

  private boolean resumed;
  private int failures;
  private int refusals;
  private long totalBytes;
  private long importedAtTick;
  private long bytesPerSecond;

  /** The most that any attempt has imported, and for how long attempts have failed here since. */
  private long furthestBytes;

  private long troubledSinceNanos;
  private long troubledNanos;

  Transfer(Copies copies, long number, int partition, Spool spool) {
    this.number = number;
    this.copies = copies;
    this.env = copies.env;
    this.partition = partition;
    this.spool = spool;
  }

  void aim(long index, Supplier<List<Address>> from, boolean isUrgent, Runnable then) {
    minIndex = index;
    sources = from;
    urgent = isUrgent;
    done = then;
    if (attempt != null && attempt.isBefore(index)) {
      stop();
    }
    if (attempt == null && pause == null) {
      copies.onWaiting(this);
    }
  }

  /** Tries the source after the last one that brought nothing new, or else the best. */
  void start() {
    List<Address> candidates = sources.get();
    if (candidates.isEmpty()) {
      pauseAfterFailure();
      return;
    }
    int next = lastFailed == null ? 0 : (candidates.indexOf(lastFailed) + 1) % candidates.size();
    if (urgent) {
      copies.pace.hurry();
    }
    attempt = new Attempt(copies, this, candidates.get(next));
  }

  void stop() {
    Attempt running = attempt;
    attempt = null;
    copies.admittedBytes -= admittedBytes;
    copies.snapshots.reserve(copies.admittedBytes);
    admittedBytes = 0;
    bytesPerSecond = 0;
    if (running != null) {
      running.stop();
    }
    if (pause != null) {
      pause.cancel();
      pause = null;
    }
  }

  CopyProgress progress() {
    return new CopyProgress(
        partition,
        importedBytes,
        Math.max(importedBytes, totalBytes),
        bytesPerSecond,
        troubledNanos >= STUCK_NANOS && importedBytes <= furthestBytes);
  }

  /** This attempt is failing for a reason that another receiver might not have. */
  void onTroubleHere() {
    if (troubledSinceNanos == 0 || importedBytes > furthestBytes) {
      troubledSinceNanos = env.nanos();
      furthestBytes = importedBytes;
    }
    troubledNanos = env.nanos() - troubledSinceNanos;
  }

  long storedBytes() {
    return importedBytes - savedBytes;
  }

  /** What an offer will take at least, so that no attempt fills the disk only to fail again. */
  long neededFor(long offeredBytes) {
    double share = Math.min(1, offeredBytes / (double) Math.max(1, outgrownBytes));
    return offeredBytes + (long) (share * excessBytes);
  }

  boolean hasOutgrown() {
    return excessBytes > 0;
  }

  void onOutgrown(long offeredBytes) {
    outgrownBytes = offeredBytes;
    excessBytes = storedBytes() - offeredBytes;
    onNoRoom();
  }

  /** The next attempt gets the room of what has been kept, and asks for the other kind of copy. */
  void onNoRoom() {
    onTroubleHere();
    spool.delete();
    wantsWhole = isDifference;
  }

  void onStarted(long total, long alreadyBytes, boolean resuming) {
    savedBytes = 0;
    refusals = 0;
    totalBytes = total;
    importedBytes = alreadyBytes;
    importedAtTick = alreadyBytes;
    if (resuming) {
      onResumed();
    }
  }

  void onResumed() {
    resumed = true;
    env.reached("copy: resumed");
    env.trace(partition, "resuming the copy");
  }

  void onRefused() {
    refusals++;
  }

  /** Whether sources keep answering that they give none, and no attempt is under way. */
  boolean isRefused() {
    return refusals >= LASTING_REFUSALS && pause != null;
  }

  void onSecond() {
    long moved = importedBytes - importedAtTick;
    importedAtTick = importedBytes;
    bytesPerSecond = bytesPerSecond == 0 ? moved : (3 * bytesPerSecond + moved) / 4;
  }

  void bePatient() {
    patienceSeconds = Math.min(LONGEST_PATIENCE_SECONDS, patienceSeconds * 3 / 2);
  }

  void onAttemptFailed(Address source, String reason) {
    stop();
    if (importedBytes > reachedBytes) {
      // This source works, and the next may be dead, which takes seconds to find out.
      reachedBytes = importedBytes;
      failures = 0;
    } else {
      lastFailed = source;
    }
    String event = "the copy of partition " + partition + " from " + source + " stopped: " + reason;
    env.trace(partition, event);
    if (failures % FAILURES_TO_WARN == FAILURES_TO_WARN - 1) {
      env.log(Environment.Level.WARN, event + "; it keeps trying");
    }
    pauseAfterFailure();
    copies.startWaiting();
  }

  /** The next source may have one, and this one gives the whole state at its next turn. */
  void onNoDifference(Address source) {
    stop();
    withoutDifference.add(source);
    lastFailed = source;
    copies.onWaiting(this);
    copies.startWaiting();
  }

  void onFinished() {
    stop();
    spool.delete();
    if (resumed) {
      env.log(
          Environment.Level.INFO,
          "the resumed copy of partition %d is complete: %d bytes, of which this boot fetched %d"
              .formatted(partition, importedBytes, transferredBytes));
    }
    copies.snapshots.onImported(storedBytes());
    copies.onFinished(this);
    done.run();
  }

  /** Gives up its place meanwhile, so that a busy source holds up no other copy. */
  private void pauseAfterFailure() {
    long delay = Math.min(LONGEST_DELAY_NANOS, FIRST_DELAY_NANOS << Math.min(failures++, 8));
    pause =
        env.schedule(
            delay / 2 + env.random().nextLong(delay / 2),
            () -> {
              pause = null;
              copies.onWaiting(this);
              copies.startWaiting();
            });
  }
}
