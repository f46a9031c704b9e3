package dev.understudy.node.replica;

import dev.understudy.env.Slots;
import dev.understudy.node.link.NodeClock;
import dev.understudy.node.link.RunTimes;
import dev.understudy.node.replica.TakenWrite.RetryId;
import dev.understudy.node.replica.admission.Admission;
import dev.understudy.node.replica.admission.LargeResults;
import dev.understudy.node.replica.due.SystemWork;
import dev.understudy.node.replica.protocol.Primary;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.CallMessage.WriteRequest;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.IdRules;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.service.Versions;
import dev.understudy.service.call.CallPeek;
import dev.understudy.state.Growth;
import dev.understudy.state.PartitionState;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.machine.Upgrade;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The writes that a partition has taken and not yet answered. */
public final class Writes {
  /**
   * A partition that has been stuck for longer takes no more, since it could not let them go. A
   * patience is the suspicion time, and grows where syncs are slow.
   */
  private static final int STUCK_PATIENCES = 3;

  /** Sooner than a client sends a write again. */
  private static final long SLOW_NANOS = 50_000_000L;

  /** Enough for a usual delete. */
  private static final int SMALL_COMMAND_BYTES = 1 << 10;

  final LedPartition led;
  private final Primary primary;
  private long lastNumberedMillis;
  private int idWindowMillis;
  private boolean mayHoldIds = true;

  /**
   * The index of the last entry that was given to the state, or -1 until it can take this term's.
   */
  private long lastNumberedIndex = -1;

  /** The slot of the entries that the state has completed and that are not yet logged, if any. */
  private int ran = Slots.NONE;

  /** Whether the partition's entries in this term have their opening. */
  private boolean isOpened;

  private SystemWork[] works;

  private final PartitionState.Completed onCompleted = new OwnEntry(this, 0);
  private long lastLoggedIndex;

  /** The write whose run is being timed, or 0. */
  private long timedIndex;

  private long timedNanos;
  private long sampledNanos;

  /** Writes that have run, and whose outcome the entry that carries them will bring, by index. */
  final Map<Long, TakenWrite> awaitingCarrier = new HashMap<>(0);

  /** The version of a heap service's code to which the state has been asked to pass. */
  private long askedVersion = Versions.UNNAMED;

  /** The last entry in which a system command has taken effect. */
  private long lastSystemIndex;

  /** The last entry that a caller's read may have to wait for. */
  private long lastReadIndex;

  /** Oldest first. Those that are numbered come before those that are not yet. */
  private final Slots<TakenWrite>.Queue open;

  private final ArrayDeque<TakenWrite> unnumbered = new ArrayDeque<>(0);

  /** Those that wait for the disk. They have no index, and are not among the open ones. */
  private final Set<TakenWrite> parked = new LinkedHashSet<>(0);

  int parkedSystemWrites;

  /**
   * A retry of one of these waits for its answer. Logging it too would add to the load on links or
   * disks that are already behind.
   */
  private final Map<RetryId, TakenWrite> takenWhileSlow = new HashMap<>(0);

  /** Whether another has taken its place in this term, or will. */
  private boolean rests;

  /** What a partition's next entry depends on, besides its state. */
  record Numbering(long lastMillis, int idWindowMillis, boolean isOpened, boolean mayHoldIds) {}

  Writes(LedPartition led) {
    this.led = led;
    primary = led.primary;
    open = led.node.takenWrites.new Queue();
    works = led.node.startWorks(led);
    idWindowMillis = led.node.parts.state().idWindowMillis();
  }

  void listParts(List<Object> found) {
    Collections.addAll(found, open, unnumbered, works);
    Collections.addAll(found, works);
  }

  /** It finds what the term has left so far as it would that of earlier terms. */
  void addWork(SystemWork work) {
    works = Arrays.copyOf(works, works.length + 1);
    works[works.length - 1] = work;
    work.onApplied(led.commitIndex());
  }

  void take(Caller caller, WriteRequest request) {
    long now = led.node.parts.clock().turnNanos();
    byte[] command = request.write().command();
    int weight = Admission.weightOf(command);
    long waitedNanos = open.isEmpty() ? 0 : now - open.oldest().openNanos;
    RetryId id = waitedNanos >= SLOW_NANOS ? RetryId.of(request.write()) : null;
    TakenWrite original = id == null ? null : takenWhileSlow.get(id);
    boolean stuck =
        Math.min(waitedNanos, now - primary.commitWait.movedNanos())
                > STUCK_PATIENCES * led.node.host.links.patienceNanos()
            || wouldFillReserve(command, waitedNanos);
    LargeResults results = led.node.largeResults;
    int method = CallPeek.methodOf(command);
    int expectedBytes = original == null ? results.sizes.expectedBytes(method) : 0;
    boolean mustWait = original == null && led.node.admission.held.standsBefore(led);
    if (mustWait && !stuck && led.node.admission.held.tryHold(led, caller, request, now)) {
      return;
    }
    if ((original == null && (stuck || mustWait || Admission.meetsBacklog(caller, led.state, now)))
        || !results.hasRoomFor(expectedBytes, expectedBytes > 0 && isPrompt(), now)
        || !led.allowance.tryTake(weight)) {
      led.node.countRefusal();
      // The room may be held by other partitions' writes, which wait to go on alone too.
      primary.commitWait.noteUnloggedCall();
      caller.refuseForNow(request.tag());
      return;
    }
    TakenWrite taken = new TakenWrite(this, caller, request, weight, now);
    taken.method = method;
    taken.expectedBytes = expectedBytes;
    taken.spare = results.onTaken(expectedBytes, now);
    if (original != null) {
      original.addRetry(taken);
      return;
    } else if (id != null) {
      taken.id = id;
      takenWhileSlow.put(id, taken);
    }
    open.add(taken);
    led.countWrites(1);
    if (unnumbered.isEmpty() && canRun() && canDate()) {
      upgrade();
      number(taken);
    } else {
      unnumbered.add(taken);
      runWaiting();
    }
  }

  /**
   * Even a write that is dropped for lack of space is logged, and no entry can leave the log before
   * it commits. So on nearly full disks, large commands do not pile up behind a late commit.
   */
  private boolean wouldFillReserve(byte[] command, long waitedNanos) {
    return waitedNanos >= SLOW_NANOS && command.length > SMALL_COMMAND_BYTES && !mayGrow();
  }

  private boolean isPrompt() {
    return isEmpty() && primary.isServing() && primary.followers.areRequiredWell();
  }

  public boolean isEmpty() {
    return open.isEmpty();
  }

  /** Whether some write, logged or not, needs a commit beyond that index. */
  public boolean anyAfter(long index) {
    return !open.isEmpty() && (open.newest().index == 0 || open.newest().index > index);
  }

  /** Whether a write, or work of the node's own, waits until it can run. */
  boolean awaitsTheState() {
    boolean awaits = !unnumbered.isEmpty();
    for (SystemWork work : works) {
      awaits |= work.awaitsTheState();
    }
    return awaits;
  }

  boolean isOpened() {
    return isOpened;
  }

  /** As {@link SystemWork#idleUntilMillis}. A heap service's partition is on the heap anyway. */
  long idleUntilMillis() {
    if (lastNumberedIndex > led.commitIndex()
        || parkedSystemWrites > 0
        || led.node.enabledVersion != Versions.UNNAMED) {
      return 0;
    }
    return Arrays.stream(works)
        .mapToLong(SystemWork::idleUntilMillis)
        .reduce(SystemWork.NEVER, Math::min);
  }

  /** Ends an idle partition's use within its term. */
  Numbering rest() {
    rests = true;
    for (SystemWork work : works) {
      work.rest();
    }
    led.state.endTerm();
    return new Numbering(lastNumberedMillis, idWindowMillis, isOpened, mayHoldIds);
  }

  void resume(Numbering before) {
    lastNumberedMillis = before.lastMillis;
    idWindowMillis = before.idWindowMillis;
    isOpened = before.isOpened;
    mayHoldIds = before.mayHoldIds;
  }

  /** The term opened at that time. A stream's opening is none for its partitions. */
  void onLeading(long sinceNanos, boolean hasItsOpening) {
    lastNumberedMillis = sinceNanos / 1_000_000;
    isOpened = hasItsOpening;
    runWaiting();
  }

  /** Runs the writes that came while the term was starting, once earlier terms' are applied. */
  void runWaiting() {
    if (unnumbered.isEmpty() || !canRun()) {
      return;
    } else if (!canDate()) {
      led.watch();
      return;
    }
    upgrade();
    while (!unnumbered.isEmpty()) {
      number(unnumbered.remove());
    }
  }

  private boolean canDate() {
    return !led.node
        .parts
        .clock()
        .cluster
        .isTentative(primary.replica.config().members().size() > 1);
  }

  boolean awaitsTheTime() {
    return !unnumbered.isEmpty() && !canDate();
  }

  void openIfItCan() {
    if (!isOpened && canRun()) {
      runOpening();
    }
  }

  private void runOpening() {
    isOpened = true;
    long wallMillis = led.node.parts.clock().wallMillis();
    IdRules rules = new IdRules(idWindowMillis, true, led.followsDoubt());
    led.state.run(Entry.opening(primary.term, ++lastNumberedIndex, wallMillis, rules), onCompleted);
  }

  private void number(TakenWrite taken) {
    openIfItCan();
    // Only callers' writes are timed. Peers that have no later calls would seem far quicker.
    long now = led.node.parts.clock().turnNanos();
    led.node.host.work.waits.onWriteCame(now);
    if (timedIndex == 0) {
      timedIndex = lastNumberedIndex + 1;
      timedNanos = now;
    }
    run(taken.numbered(lastNumberedIndex + 1), taken);
  }

  /** Until the term has committed, a further entry would keep reads waiting. */
  void upgradeIfDue() {
    if (primary.isServing()) {
      upgrade();
    }
  }

  private void upgrade() {
    if (askedVersion != Versions.UNNAMED
        && led.node.parts.state().holdbacks().takeIfDue(led.number)) {
      askedVersion = Versions.UNNAMED;
    }
    if (askedVersion != led.node.enabledVersion && canRun()) {
      askedVersion = led.node.enabledVersion;
      runSystem(new Upgrade().encode());
    }
  }

  /** Logs an encoded {@link SystemCommand} if it {@link #canRun}, and returns its index. */
  public long runSystem(byte[] command) {
    openIfItCan();
    run(
        SystemCommand.writeOf(led.node.parts.switchboard().cluster(), led.number, command),
        onCompleted);
    return lastNumberedIndex;
  }

  void onRead() {
    upgradeIfDue();
    lastReadIndex = lastNumberedIndex;
    if (isReadBehindSystemWrite()) {
      led.onReadBehindSystemWrite();
      primary.commitWait.noteCaller();
    }
  }

  public boolean hasOpenSystemWrite() {
    return lastSystemIndex > led.commitIndex();
  }

  public boolean isReadBehindSystemWrite() {
    return Math.min(lastSystemIndex, lastReadIndex) > led.commitIndex();
  }

  public boolean canRun() {
    if (!primary.isLeading() || rests) {
      return false;
    }
    if (lastNumberedIndex < 0) {
      lastNumberedIndex = led.indexBeforeWrites();
    }
    return lastNumberedIndex >= 0;
  }

  /** Changes for how long request ids are remembered, if it can. Returns the window in force. */
  public int trySetIdWindow(int millis) {
    if (wouldSetIdWindow(millis) && canRun()) {
      boolean allAreOld = areAllOlderThan(millis);
      idWindowMillis = millis;
      runOpening();
      // Ids age only by logged time, and an idle partition would keep them all.
      run(null, onCompleted);
      mayHoldIds = !allAreOld;
      led.watch();
    }
    return idWindowMillis;
  }

  boolean wouldSetIdWindow(int millis) {
    return millis != idWindowMillis || (mayHoldIds && areAllOlderThan(millis));
  }

  private boolean areAllOlderThan(int millis) {
    return led.node.parts.clock().turnNanos() / 1_000_000 - lastNumberedMillis > millis;
  }

  private void run(@Nullable Write write, PartitionState.Completed then) {
    led.state.run(draftOf(write), then);
  }

  Entry draftOf(@Nullable Write write) {
    NodeClock clock = led.node.parts.clock();
    long nowMillis = clock.turnNanos() / 1_000_000;
    long elapsedMillis = nowMillis - lastNumberedMillis;
    lastNumberedMillis = nowMillis;
    mayHoldIds = true;
    return new Entry(primary.term, ++lastNumberedIndex, clock.wallMillis(), elapsedMillis, write);
  }

  void park(TakenWrite taken) {
    open.remove(taken);
    led.countWrites(-1);
    taken.index = 0;
    parked.add(taken);
  }

  /** As {@link PartitionState.Movable#renumber}. */
  @Nullable Entry renumber(TakenWrite taken, Write again) {
    if (!canRun()) {
      // It is about to be sent elsewhere.
      return null;
    }
    parked.remove(taken);
    if (!unnumbered.isEmpty() || !canDate()) {
      forgetId(taken);
      taken.accept(Status.OVERLOADED, new byte[0]);
      return null;
    }
    Entry draft = draftOf(again);
    taken.index = draft.index();
    taken.openNanos = led.node.parts.clock().turnNanos();
    open.add(taken);
    led.countWrites(1);
    led.watch();
    primary.commitWait.noteCaller();
    return draft;
  }

  void onRan(Entry entry) {
    if (ran == Slots.NONE) {
      ran = led.node.ran.add(new ArrayList<>(2));
      led.logSoon();
    }
    led.node.ran.get(ran).add(entry);
    for (SystemWork work : works) {
      work.onRan(entry);
    }
  }

  /** Takes an entry that was not numbered for a caller, or has no write of its own. */
  void onCompleted(Entry entry) {
    for (Entry each : entry.writes()) {
      TakenWrite taken = awaitingCarrier.remove(each.index());
      if (taken != null) {
        taken.settle(each, entry.index());
      } else if (SystemCommand.isIn(Objects.requireNonNull(each.write()))) {
        onSystemOutcome(each, entry.index());
      } else {
        throw new IllegalStateException("no caller awaits write " + each.index());
      }
    }
    if (!entry.carried().isEmpty() && !awaitingCarrier.isEmpty()) {
      throw new IllegalStateException("entry " + entry.index() + " leaves a write uncarried");
    }
    onRan(entry);
    led.watch();
  }

  void onSystemOutcome(Entry own, long index) {
    if (Objects.requireNonNull(own.effect()).kind() == Effect.Kind.RAN) {
      lastSystemIndex = index;
      if (isReadBehindSystemWrite()) {
        led.onReadBehindSystemWrite();
      }
      primary.commitWait.noteCaller();
    }
    for (SystemWork work : works) {
      work.onSystemOutcome(own, index);
    }
  }

  /** A turn's writes share a run, so that every later step visits the partition once for all. */
  void logRan() {
    List<Entry> entries = led.node.ran.remove(ran);
    ran = Slots.NONE;
    for (int next = 0; next < entries.size() && primary.isLeading(); ) {
      long first = entries.get(next).index();
      if (first != led.lastIndex() + 1) {
        throw new IllegalStateException("entry " + first + " cannot follow " + led.lastIndex());
      }
      Encoder out = led.node.scratch();
      int count = 0;
      for (; next < entries.size() && out.wholeLength() < Entries.FULL_BYTES; count++) {
        entries.get(next++).encode(out);
      }
      lastLoggedIndex = first + count - 1;
      led.append(new Entries(primary.term, first, count, led.node.takeScratch()));
    }
    if (timedIndex != 0 && timedIndex <= lastLoggedIndex) {
      timedIndex = 0;
      long waitNanos = led.node.parts.clock().turnNanos() - timedNanos;
      led.node.host.work.waits.add(waitNanos);
      if (timedNanos - sampledNanos >= RunTimes.SAMPLE_EVERY_NANOS) {
        sampledNanos = timedNanos;
        led.node.gauge().runs.add(waitNanos);
      }
    }
  }

  /** Reads what the next answer needs into the processor's cache. The caller must keep the sum. */
  long warmOldest() {
    if (open.isEmpty()) {
      return 0;
    }
    TakenWrite oldest = open.oldest();
    return oldest.caller.deadlineNanos() + (oldest.result == null ? 0 : oldest.result.length);
  }

  /** When the oldest numbered write was taken, or 0 if there is none. */
  public long oldestNanos() {
    return open.isEmpty() || open.oldest().index == 0 ? 0 : open.oldest().openNanos;
  }

  boolean hasLightCaller() {
    return open.anyMatch(write -> write.caller.isLight());
  }

  /** Answers the writes, as far as the state has been given. */
  void onApplied(long index) {
    while (!open.isEmpty() && open.oldest().result != null && open.oldest().index <= index) {
      TakenWrite taken = removeOldest();
      taken.caller.onCommitted(primary.syncs, led.placeInLog(taken.index));
      taken.accept(taken.status, Objects.requireNonNull(taken.result));
      // A restored state may have been saved by another version.
      askedVersion = taken.isRestoreStep ? Versions.UNNAMED : askedVersion;
    }
    if (lastNumberedIndex < 0 && led.mayConvert(index)) {
      ConversionParts.logDue(
          led, ran == Slots.NONE ? 0 : led.node.ran.get(ran).size(), this::onRan);
    }
    upgradeIfDue();
    runWaiting();
    for (SystemWork work : works) {
      work.onApplied(index);
    }
  }

  /** Sends everyone elsewhere. The next primary may still commit a write that was logged. */
  void abandon() {
    unnumbered.clear();
    led.node.admission.held.abandon(led);
    for (SystemWork work : works) {
      work.abandon();
    }
    led.state.endTerm();
    while (!open.isEmpty()) {
      TakenWrite taken = removeOldest();
      boolean logged = taken.index != 0 && taken.index <= lastLoggedIndex;
      taken.redirect(logged ? Status.UNCERTAIN : Status.NOT_PRIMARY);
    }
    List<TakenWrite> neverRun = List.copyOf(parked);
    parked.clear();
    neverRun.forEach(taken -> taken.redirect(Status.NOT_PRIMARY));
  }

  private TakenWrite removeOldest() {
    TakenWrite first = open.removeOldest();
    led.countWrites(-1);
    forgetId(first);
    return first;
  }

  private void forgetId(TakenWrite ended) {
    if (ended.id != null) {
      takenWhileSlow.remove(ended.id);
    }
  }

  public boolean mayGrow() {
    return growth() == Growth.ANY;
  }

  Growth growth() {
    return primary.followers.growth(led.node.parts.state().space().room());
  }
}
