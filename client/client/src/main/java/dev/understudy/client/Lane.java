package dev.understudy.client;

import java.util.Objects;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The open calls to one partition, oldest first. A partition with none soon has no lane. */
final class Lane {
  private static final long FIRST_PAUSE_NANOS = 4_000_000;
  private static final long LONGEST_PAUSE_NANOS = 128_000_000;
  private static final int SMALLEST_WINDOW = 4;

  /** More of a backlog would be worked off ahead of other partitions' older calls. */
  private static final int STALLED_WINDOW = 16;

  /** A call that has waited longer to be sent is part of a backlog. */
  private static final long FRESH_NANOS = 50_000_000;

  /** Long enough to have asked the replicas, a relay and a manager, each more than once. */
  private static final long SEARCH_NANOS = 5_000_000_000L;

  /** A partition that has answered nothing for longer may be stuck, and not merely overloaded. */
  private static final long STUCK_NANOS = 2_000_000_000;

  private static final int MOST_KEY_LEAD = 256;

  private static final long NEVER = Long.MAX_VALUE;

  final int partition;

  /** Its place in the {@link DueLanes}. */
  long agendaSlot;

  /** Its place in the {@link QuietLanes}. */
  int quietPlace = QuietLanes.NOWHERE;

  /** Where the calls that have been sent are waiting: at the primary, or at a relay. */
  @Nullable NodeConnection target;

  /** The node that they are meant for. */
  int primary;

  /** The routes' generation when the target was chosen. */
  int aimedAtGeneration;

  SendQueue.@Nullable Turn turn;
  boolean relayed;
  int relayChoice;

  /** Whether something other than delay has suggested that the route is old. */
  boolean doubtsRoute;

  long lastLocateNanos;
  long nextLocateNanos;
  long lastLookupNanos;

  /** How many replicas have said, since they were last asked, that they know nothing of it. */
  int cluelessReplicas;

  /** Why the last attempt failed, for the caller if time runs out. */
  String trouble = "no answer came";

  private final DueLanes agenda;
  private @Nullable Call oldest;
  private @Nullable Call newest;
  private @Nullable Call firstUnsent;
  private int unsent;
  private int inFlight;

  /** Reads pass a stalled lane's writes, and must not use up the room that those need to end it. */
  private int writesInFlight;

  /** The key with most of the recent calls, if one has, and by how many it leads all others. */
  private int leadingKeyHash;

  private int keyLead;

  private long progressNanos;
  private long answeredNanos;
  private long tookNanos;
  private boolean stalled;
  private boolean overloaded;
  private int window = Integer.MAX_VALUE;
  private long pauseNanos;
  private long resumeNanos;

  /** The start of the first call that has timed out since the last success or new route. */
  private long unansweredSinceNanos = NEVER;

  Lane(int partition, DueLanes agenda) {
    this.partition = partition;
    this.agenda = agenda;
  }

  boolean isEmpty() {
    return oldest == null;
  }

  Call oldest() {
    return Objects.requireNonNull(oldest);
  }

  /** The oldest write, or null if no write awaits an answer. */
  @Nullable Call oldestWrite() {
    Call call = writesInFlight == 0 ? null : oldest;
    while (call != null && call.id == null) {
      call = call.newer;
    }
    return call;
  }

  /** Calls that have timed out count too, or a short time-out would keep every wait short. */
  long waitingSinceNanos() {
    return Math.min(unansweredSinceNanos, oldest == null ? NEVER : oldest.startedNanos);
  }

  /**
   * Whether it has waited since that time, other than in the client's own backlog. That says
   * nothing of the route, and asking about it would add to the overload.
   */
  boolean isLate(long sinceNanos, long now) {
    boolean moves = inFlight == 0 ? turn != null : progressNanos > sinceNanos;
    boolean untroubled = moves && window == Integer.MAX_VALUE && !relayed && !hasTimedOut();
    return !(untroubled && target != null && target.worksOffBacklog(now))
        && waitingSinceNanos() <= sinceNanos;
  }

  /**
   * When time alone can next stall it or make it late, while its link stays as it is. It must not
   * be late now.
   */
  long calmUntilNanos(long stalledAfterNanos, long lateAfterNanos, long now) {
    long lateNanos = waitingSinceNanos() + lateAfterNanos;
    long quietNanos = progressNanos + (stalled ? lateAfterNanos : stalledAfterNanos);
    return Math.min(lateNanos > now ? lateNanos : NEVER, inFlight > 0 ? quietNanos : NEVER);
  }

  /** Notes that the oldest call is about to end without an answer. */
  void onTimeout() {
    unansweredSinceNanos = waitingSinceNanos();
    relayChoice += relayed ? 1 : 0;
  }

  /** Whether it has calls, or still looks for the primary that the next one will need. */
  boolean isWaiting(long now) {
    return oldest != null || (hasTimedOut() && now - unansweredSinceNanos < SEARCH_NANOS);
  }

  boolean hasTimedOut() {
    return unansweredSinceNanos != NEVER;
  }

  /** Takes a new call, which waits to be sent. */
  void add(Call call) {
    leadingKeyHash = keyLead == 0 ? call.keyHash : leadingKeyHash;
    keyLead = Math.min(MOST_KEY_LEAD, keyLead + (call.keyHash == leadingKeyHash ? 1 : -1));
    call.older = newest;
    if (newest == null) {
      oldest = call;
    } else {
      newest.newer = call;
    }
    newest = call;
    addUnsent(1);
    if (unsent == 1) {
      firstUnsent = call;
    }
  }

  /** Whether nothing has happened to it but that its one call has come. */
  boolean isNew() {
    return agendaSlot == 0 && unsent == 1 && inFlight == 0 && isCalm();
  }

  /** Whether nothing has happened since but that the call was sent. */
  boolean isQuiet() {
    return quietPlace != QuietLanes.NOWHERE;
  }

  void remove(Call call) {
    if (isQuiet()) {
      agenda.forget(this);
    } else {
      agenda.wake(this);
    }
    if (call.link == null) {
      unqueue(call);
    } else {
      detach(call, call.link);
    }
    if (call.older == null) {
      oldest = call.newer;
    } else {
      call.older.newer = call.newer;
    }
    if (call.newer == null) {
      newest = call.older;
    } else {
      call.newer.older = call.older;
    }
    call.older = null;
    call.newer = null;
    // A link that is lost takes back only the lanes that have calls.
    if (oldest == null && turn != null) {
      setTurn(null);
    }
  }

  int inFlight() {
    return inFlight;
  }

  boolean hasUnsent() {
    return unsent > 0;
  }

  boolean holdsUnsent(Call call) {
    return call.link == null && (call.older != null || call == oldest);
  }

  Call firstUnsent() {
    return Objects.requireNonNull(firstUnsent);
  }

  /** The newest call, from which the others follow by {@link Call#older}. */
  @Nullable Call newest() {
    return newest;
  }

  void setTurn(SendQueue.@Nullable Turn next) {
    agenda.wake(this);
    countAsQueued(-unsent);
    turn = next;
    countAsQueued(unsent);
  }

  private void addUnsent(int calls) {
    unsent += calls;
    countAsQueued(calls);
  }

  private void countAsQueued(int calls) {
    if (turn != null) {
      turn.outbox().queuedCalls += calls;
    }
  }

  /** Whether a limit of its own, and not the link's, holds back more than can be sent in time. */
  boolean hasTooManyWaiting(long patienceNanos, long now) {
    return target != null
        && Overload.isTooMany(
            unsent,
            Math.min(
                stalled ? Math.min(window, STALLED_WINDOW) : window, target.outbox.mostOfOneLane()),
            tookNanos == 0 ? patienceNanos : tookNanos + pauseNanos,
            patienceNanos)
        && waitsForTurn(now);
  }

  /** Whether a call should pass those that wait, since nearly all are for another, hot key. */
  boolean letsPass(int keyHash) {
    return keyLead > MOST_KEY_LEAD / 2
        && keyHash != leadingKeyHash
        && !doubtsRoute
        && target != null
        && target.outbox.hasSpareRoom();
  }

  /** Whether it has calls that will not leave with this turn. */
  boolean isHeldBack(long now) {
    return unsent > 0
        && (target == null || doubtsRoute || target.outbox.hasBacklog || !maySend(now));
  }

  /** Whether nothing but the calls ahead holds them back. A failure is no reason to refuse. */
  boolean waitsForTurn(long now) {
    if (!isHeldBack(now) || doubtsRoute || target == null) {
      return false;
    }
    // A refusal says nothing of a partition that has since had no turn to try again.
    boolean isBehindOthers = inFlight == 0 && turn != null;
    long usualGapNanos = overloaded ? STUCK_NANOS : Math.min(STUCK_NANOS, 2 * tookNanos);
    return (answeredNanos != 0 && now - answeredNanos < usualGapNanos)
        || ((!overloaded || isBehindOthers) && !stalled && target.outbox.moves(now));
  }

  /**
   * A stalled lane still sends calls as they come. A primary that waits for a failed backup runs
   * and logs them meanwhile, and so has that much less to do once it can commit.
   */
  boolean maySend(long now) {
    boolean held = stalled && firstUnsent != null && now - firstUnsent.startedNanos > FRESH_NANOS;
    return now >= resumeNanos && inFlight < window && !(held && writesInFlight >= STALLED_WINDOW);
  }

  boolean isStalled() {
    return stalled;
  }

  /** Whether a read should pass the writes that wait, as it may not share their trouble. */
  boolean letsReadsPass() {
    return stalled && window == Integer.MAX_VALUE;
  }

  /** Makes an attempt with a call that waits, or ends it if that would be of no use. */
  void send(Call call, NodeConnection link, long now) {
    if (!link.isWorthSending(call, now)) {
      return;
    }
    if (!stalled && pauseNanos > FIRST_PAUSE_NANOS) {
      // Calls that keep being refused are the oldest, and would keep the link's window for ever.
      stall();
    }
    agenda.wake(this);
    attempt(call, link, now);
  }

  /** The same for the call of a lane that {@link #isNew}, which then needs no attention. */
  void sendQuietly(Call call, NodeConnection link, long now) {
    if (link.isWorthSending(call, now)) {
      agenda.restQuietly(this, now);
      attempt(call, link, now);
    }
  }

  private void attempt(Call call, NodeConnection link, long now) {
    unqueue(call);
    call.attempts++;
    call.doubts++;
    call.sentNanos = now;
    call.link = link;
    progressNanos = inFlight++ == 0 ? now : progressNanos;
    writesInFlight += call.id == null ? 0 : 1;
    link.openCalls++;
    link.outbox.movingCalls += stalled ? 0 : 1;
    link.send(call, relayed, now);
  }

  private void unqueue(Call call) {
    addUnsent(-1);
    if (unsent == 0) {
      firstUnsent = null;
    } else if (call == firstUnsent) {
      Call next = Objects.requireNonNull(call.newer);
      while (next.link != null) {
        next = Objects.requireNonNull(next.newer);
      }
      firstUnsent = next;
    }
  }

  /** Stops waiting for a call's attempt, and lets it wait to be sent again. */
  void hold(Call call) {
    agenda.wake(this);
    detach(call, Objects.requireNonNull(call.link));
    addUnsent(1);
    if (firstUnsent == null || call.serial < firstUnsent.serial) {
      firstUnsent = call;
    }
  }

  /**
   * Takes back every call that awaits an answer, and gives up the lane's turn.
   *
   * @param undelivered whether their attempts are known not to have arrived
   */
  void recall(boolean undelivered) {
    recall(call -> true, undelivered);
  }

  /** Takes back only the writes. A node knows those again by their ids, but runs every read. */
  void recallWrites() {
    recall(call -> call.id != null, false);
  }

  private void recall(Predicate<Call> wanted, boolean undelivered) {
    setTurn(null);
    for (Call call = oldest; call != null && inFlight > 0; call = call.newer) {
      if (call.link != null && wanted.test(call)) {
        call.doubts -= undelivered ? 1 : 0;
        hold(call);
      }
    }
  }

  private void detach(Call call, NodeConnection link) {
    call.link = null;
    link.openCalls--;
    link.outbox.movingCalls -= stalled ? 0 : 1;
    inFlight--;
    writesInFlight -= call.id == null ? 0 : 1;
    stalled &= inFlight > 0;
  }

  /** Notes that the lane has got nowhere since that time, if so. Returns whether that is news. */
  boolean stallIfQuietSince(long nanos) {
    if (stalled || inFlight == 0 || progressNanos > nanos) {
      return false;
    }
    stall();
    return true;
  }

  private void stall() {
    stalled = true;
    Objects.requireNonNull(target).outbox.movingCalls -= inFlight;
  }

  /**
   * Comes before {@link #backOff}. The calls that were sent together move the choice of a relay on
   * only once, or their number could bring it back to the same one each time.
   */
  void onMisdirected(long now) {
    doubtsRoute = true;
    relayChoice += now >= resumeNanos ? 1 : 0;
  }

  /**
   * Waits longer after a refusal, and shrinks the window to what the primary took. One pause covers
   * all the calls that were sent together.
   */
  void backOff(boolean forOverload, long now, RetryPace pace, RandomGenerator random) {
    overloaded = forOverload;
    if (now >= resumeNanos) {
      // With thousands of partitions leaderless, quick repeats would be most of the traffic.
      long first = forOverload ? FIRST_PAUSE_NANOS : pace.stretch(pace.stretch(FIRST_PAUSE_NANOS));
      pauseNanos = Math.min(pace.stretch(LONGEST_PAUSE_NANOS), Math.max(first, 2 * pauseNanos));
      resumeNanos = now + pauseNanos / 2 + (random.nextLong() >>> 1) % pauseNanos;
      window = inFlight;
    }
    window = Math.max(SMALLEST_WINDOW, window - 1);
  }

  /**
   * After an overload each success makes room for two calls, so the window doubles with each round
   * trip. Other refusals only meant that the partition had no primary or was stuck, which is over.
   */
  void onSuccess(Call call, long now) {
    doubtsRoute = false;
    unansweredSinceNanos = NEVER;
    pauseNanos = 0;
    if (!overloaded || now - Math.max(answeredNanos, oldest().startedNanos) > STUCK_NANOS) {
      resume();
    } else if (window < Integer.MAX_VALUE) {
      window++;
    }
    // Reads can be answered while every write is stuck.
    if (call.id != null || call.older == null) {
      progressNanos = now;
      answeredNanos = now;
      tookNanos = now - call.sentNanos;
      if (stalled) {
        stalled = false;
        Objects.requireNonNull(target).outbox.movingCalls += inFlight;
      }
    }
  }

  /** A new configuration may have given the same node a new term, so it is worth another try. */
  void onNewRoute() {
    doubtsRoute = false;
    unansweredSinceNanos = NEVER;
    nextLocateNanos = 0;
    if (!overloaded) {
      resume();
    }
  }

  /** Forgets what an earlier primary's refusals taught. */
  void resume() {
    overloaded = false;
    pauseNanos = 0;
    resumeNanos = 0;
    window = Integer.MAX_VALUE;
  }

  /** Whether it remembers no trouble, so that it can stand for a new lane. */
  boolean isCalm() {
    return !doubtsRoute && window == Integer.MAX_VALUE && nextLocateNanos + lastLookupNanos == 0;
  }
}
