package dev.understudy.state.calls;

import dev.understudy.api.Rows;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Place;
import dev.understudy.protocol.Role;
import dev.understudy.protocol.Write;
import dev.understudy.service.UnknownConstant;
import dev.understudy.service.UnknownField;
import dev.understudy.service.VersionGap;
import dev.understudy.service.call.DroppedResults;
import dev.understudy.state.ids.Restoration;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.saved.UnreadableState;
import dev.understudy.state.work.Invocation;
import dev.understudy.state.work.Track;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Runs one partition's calls in one term. It keeps the writes that have run until they are applied,
 * so that later calls see their changes and their ids. It belongs to the worker.
 */
final class Runner {
  static final Effect NO_ROOM = new Effect(Effect.Kind.REFUSED, new byte[0]);

  /** See {@link SystemHandler#afterDrop}. */
  static final Effect BLAMELESS = new Effect(Effect.Kind.RAN, new byte[0]);

  /** The same for a timer that would send towards a partition that is down. */
  static final Effect HELD = new Effect(Effect.Kind.RAN, new byte[0]);

  /** A read takes older writes for seen, or each would cost as much as a backlog is long. */
  private static final int SEARCHED_WRITES = 1024;

  final CallHost shared;
  final int partition;

  /** The cluster's wall time when the read that runs now was taken. */
  long readMillis;

  /** Until then a standby's steps leave a gap for a transition that has found none. */
  long transitionDueNanos = Long.MIN_VALUE;

  private final Pending pending;
  private final Track track;

  /** This partition's part of the host's. The loop takes off the results that it sends. */
  private final AtomicLong openBytes = new AtomicLong();

  private long uncommittedBytes;
  private @Nullable Instance instance;
  private volatile boolean abandoned;

  /** Whether the last pending write may change what the partition is open for. */
  private boolean stepIsPending;

  /** The lines in which a call has missed, until the loop has stopped sending their calls. */
  private @Nullable Set<Line> closedLines;

  Runner(CallHost shared, int partition, Track track) {
    this.shared = shared;
    this.partition = partition;
    this.track = track;
    pending = new Pending(shared.pendingEntries);
  }

  void listParts(List<Object> found) {
    Collections.addAll(found, this, openBytes);
    pending.listParts(found);
    if (instance != null) {
      instance.listParts(found);
    }
  }

  /** Reads the parts that reach beyond their first cache line. The caller must keep the sum. */
  int warmEnds() {
    return pending.warm() + (instance == null ? 0 : instance.rows.warmEnd());
  }

  /** Says, from the loop, that the term is over. */
  void abandon() {
    abandoned = true;
  }

  boolean isAbandoned() {
    return abandoned;
  }

  /** Whether an earlier call of its line has missed, which the loop did not know yet. */
  boolean isBehindAMiss(CallJob job) {
    return closedLines != null && job.mayBeParked() && closedLines.contains(job.line());
  }

  void close(Line line) {
    closedLines = closedLines == null ? new HashSet<>() : closedLines;
    closedLines.add(line);
  }

  /** Returns whether no line is closed any more. */
  boolean reopen(Line line) {
    Objects.requireNonNull(closedLines).remove(line);
    closedLines = closedLines.isEmpty() ? null : closedLines;
    return closedLines == null;
  }

  /** The outcome of a request that must not run, or null if it may. */
  @Nullable Effect screen(PartitionMachine machine, Request request) {
    Effect outcome = screen(machine, request, false);
    if (outcome != null || !request.isWrite() || request.write().place() == null) {
      return outcome;
    }
    return Conditions.objectionTo(
        request.write(), other -> known(machine, other, request.entry().wallMillis()));
  }

  /** What a copy of that write would get now, or null if it would run. */
  @Nullable Effect known(PartitionMachine machine, Write write, long wallMillis) {
    byte[] first = pending.resultOf(write);
    return first != null
        ? new Effect(Effect.Kind.REPEATED, first)
        : machine.preview(write, wallMillis);
  }

  /**
   * As the other {@code screen}, but for a write's condition. The write may follow its chain's
   * previous call within one group.
   */
  @Nullable Effect screen(PartitionMachine machine, Request request, boolean followsInGroup) {
    if (request.handler() != null) {
      Effect outcome = request.handler().screen(this, machine, request);
      return outcome != null
          ? outcome
          : isClosedByRestore(machine) && !request.handler().runsWhileClosed()
              ? refusalOf(machine)
              : screenForRoom(request);
    }
    if (isClosedByRestore(machine)) {
      return refusalOf(machine);
    }
    if (request.isWrite()) {
      Place place = request.write().place();
      if (place != null
          && !followsInGroup
          && !shared.chains.isNext(partition, request.entry().term(), place)) {
        return NO_ROOM;
      }
      Effect known = known(machine, request.write(), request.entry().wallMillis());
      if (known != null) {
        return known;
      }
    }
    if (!shared.strays.isEmpty()) {
      shared.strays.removeIf(RowCall::hasReturned);
      if (shared.strays.stream().anyMatch(stray -> request.hasCommandOf(stray.request()))) {
        return dropped(
            request, "was not run, since the same call has overrun its time and still runs");
      }
    }
    return screenForRoom(request);
  }

  @Nullable Effect screenForRoom(Request request) {
    if (request.isWrite() && !shared.hasRoomToWrite(uncommittedBytes)) {
      return NO_ROOM;
    }
    return hasRoomForResult() ? null : NO_ROOM;
  }

  boolean hasRoomForResult() {
    return shared.hasRoom(openBytes.get());
  }

  boolean isClosedByRestore(PartitionMachine machine) {
    return stepIsPending
        || machine.mode().isClosed
        || !shared.host.events().role().successor().isEmpty()
        || awaitsEnlistment(machine);
  }

  /** Whether it is a standby's partition that does not know so, as after a recovery. */
  boolean awaitsEnlistment(PartitionMachine machine) {
    Role role = shared.host.events().role();
    return role.source() != null
        && role.successor().isEmpty()
        && machine.restoration().stage() == Restoration.Stage.EMPTY;
  }

  /** What a closed partition tells a caller. One that has moved says where to. */
  Effect refusalOf(PartitionMachine machine) {
    byte[] own = machine.restoration().successor();
    return new Effect(
        Effect.Kind.REFUSED,
        own.length > 0
            ? own
            : shared.host.events().role().successor().getBytes(StandardCharsets.UTF_8));
  }

  /** A step of a restore has run, and is about to be kept. */
  void onRestoreStep() {
    stepIsPending = true;
    // An instance may remember that the store was empty.
    forgetInstance();
  }

  Instance instance(PartitionMachine machine) {
    if (instance == null) {
      instance = new Instance(shared, machine.rows(), pending);
    }
    return instance;
  }

  /** The same between two calls, when one in retired classes can be replaced. */
  Instance instanceForCall(PartitionMachine machine) {
    forgetRetiredInstance();
    return instance(machine);
  }

  void forgetRetiredInstance() {
    if (instance != null && instance.isRetired()) {
      forgetInstance();
    }
  }

  /** A group's rows as the next call would read them. */
  Rows latestRows(PartitionMachine machine, byte[] group) {
    return instance(machine)
        .rows
        .latest(group, Uncommitted.bitsOf(group), machine.rows().rows(group));
  }

  /** Lets a call that is about to run use its instance's rows. */
  <T extends RowCall> T seat(T call) {
    call.instance.use(shared.seat(call));
    return call;
  }

  /** Keeps nothing of a call that has failed. */
  void discard(RowCall call) {
    forgetInstance();
    if (!call.hasReturned()) {
      shared.strays.add(call);
    }
  }

  /** The same for one that will run again once its rows have been fetched. */
  void discardMissed(RowCall call) {
    boolean isCurrent = call.instance == instance;
    discard(call);
    if (isCurrent && call.hasReturned()) {
      instance = new Instance(call.instance);
    }
  }

  /** Discards a call, and gives its outcome. */
  Effect drop(PartitionMachine machine, RowCall call, Request request, Throwable failure) {
    discard(call);
    return afterDrop(machine, request, verdictOn(request, failure));
  }

  /** Whether the call is not to blame, and may simply be sent again. */
  static boolean isSentBack(Throwable failure) {
    return failure instanceof StoreCall.Crowded || failure instanceof Invocation.Retired;
  }

  Effect verdictOn(Request request, Throwable failure) {
    if (isSentBack(failure)) {
      return NO_ROOM;
    } else if (failure instanceof Outgoing.Stuck) {
      return request.handler() != null
          ? HELD
          : new Effect(
              Effect.Kind.RAN,
              DroppedResults.forBacklog(detailOf(request, Invocation.causeOf(failure))));
    }
    return mayWait(request.handler(), failure)
        ? BLAMELESS
        : dropped(request, Invocation.causeOf(failure));
  }

  /**
   * Whether a call is to be tried again, since room, time, a version or a replica can end its
   * failure.
   */
  private boolean mayWait(@Nullable SystemHandler handler, Throwable failure) {
    if (handler == null) {
      return false;
    }
    // Any bytes may look like a constant or a field. A saved state was loaded by whatever saved it.
    boolean needsOtherVersion =
        (failure instanceof UnknownConstant || failure instanceof UnknownField)
            ? shared.host.events().mayHoldLaterRows()
            : failure instanceof VersionGap || failure instanceof UnreadableState;
    return failure instanceof AddedBytes.Refused
        || ((needsOtherVersion
                || failure instanceof RowCall.LostRows
                || failure instanceof RowCall.Refused)
            && handler.keepsItsCall());
  }

  /** The write that is about to be kept has changed those groups without the service. */
  void onChangedOutsideCall(byte[]... groups) {
    for (byte[] group : groups) {
      Objects.requireNonNull(instance).rows.onChanged(Uncommitted.bitsOf(group));
    }
  }

  /** A system command may have to note that its call was dropped. */
  Effect afterDrop(PartitionMachine machine, Request request, Effect dropped) {
    SystemHandler handler = request.handler();
    return handler == null || dropped.kind() != Effect.Kind.RAN
        ? dropped
        : handler.afterDrop(this, machine, request, dropped);
  }

  Effect dropped(Request request, String cause) {
    return new Effect(Effect.Kind.RAN, DroppedResults.result(detailOf(request, cause)));
  }

  private String detailOf(Request request, String cause) {
    return methodOf(request) + " " + cause + (request.isWrite() ? "; it changed nothing" : "");
  }

  /** Returns the entry of a write. If it ran, later calls see it. */
  Entry keep(Request request, Effect effect) {
    Entry entry = request.entry().withEffect(effect);
    advanceChain(request, effect);
    if (effect.kind() == Effect.Kind.RAN) {
      keepChanges(entry, effect);
    }
    return entry;
  }

  /** The same for a write that another entry will carry, which must be kept next. */
  Entry keepCarried(Request request, Effect effect) {
    Entry entry = request.entry().withEffect(effect);
    advanceChain(request, effect);
    if (effect.kind() == Effect.Kind.RAN) {
      addPending(entry, effect, 0);
    }
    return entry;
  }

  /** Only such an entry is pending, or a closed partition's refusals would keep its steps out. */
  static boolean leavesTrace(Entry entry, Effect effect) {
    return effect.kind() == Effect.Kind.RAN
        && (entry.carried().isEmpty()
            || effect.length() > 0
            || entry.carried().stream()
                .anyMatch(each -> Objects.requireNonNull(each.effect()).kind() == Effect.Kind.RAN));
  }

  /** Has later calls see the changes of the entry that has just run. */
  void keepChanges(Entry entry, Effect effect) {
    addPending(
        entry, effect, instance == null ? Uncommitted.ALL_GROUPS : instance.rows.runningGroups());
    if (instance != null) {
      instance.rows.onRan();
    }
  }

  private void addPending(Entry entry, Effect effect, long groups) {
    int bytes = effect.length() + effect.result().length;
    pending.add(entry, groups, bytes);
    open(bytes);
    countUncommitted(bytes);
  }

  private void advanceChain(Request request, Effect effect) {
    Place place = request.write().place();
    if (place != null && Conditions.letsChainGoOn(place, effect)) {
      shared.chains.onTaken(partition, request.entry().term(), place);
    }
  }

  /** The index of the last write that a call could see and that is not yet applied, or 0. */
  long lastPendingIndex() {
    return pending.isEmpty() ? 0 : pending.index(pending.size() - 1);
  }

  /** The same among the writes that may have changed a group with those bits. */
  long lastPendingIndexIn(long bits) {
    int place =
        pending.newestWith(bits, Math.max(0, pending.size() - SEARCHED_WRITES), pending.size());
    return place < 0 ? 0 : pending.index(place);
  }

  /** An entry that was completed here has been applied. */
  void onApplied(Entry entry) {
    Effect effect = entry.effect();
    if (effect == null) {
      return;
    }
    if (leavesTrace(entry, effect)) {
      for (int i = 0; i < entry.carried().size(); i++) {
        onApplied(entry.carried().get(i));
      }
      removeOldest(entry.index());
    }
  }

  private void removeOldest(long index) {
    if (pending.isEmpty() || pending.index(0) != index) {
      throw new IllegalStateException("entry " + index + " is not the oldest that is pending");
    }
    if (instance != null) {
      instance.rows.onOldestApplied();
    }
    int bytes = pending.bytes(0);
    pending.removeOldest();
    stepIsPending = stepIsPending && !pending.isEmpty();
    close(bytes);
    countUncommitted(-bytes);
  }

  void end() {
    for (; !pending.isEmpty(); pending.removeOldest()) {
      close(pending.bytes(0));
    }
    track.forgetParts();
    shared.uncommittedBytes.addAndGet(-uncommittedBytes);
    uncommittedBytes = 0;
  }

  private void countUncommitted(int change) {
    if (Math.abs(change) > CallHost.UNCOUNTED_BYTES) {
      uncommittedBytes += change;
      shared.uncommittedBytes.addAndGet(change);
    }
  }

  void forgetInstance() {
    instance = null;
    track.forgetParts();
  }

  /** Counts a result or a change that stays in memory until {@link #close}. */
  void open(int bytes) {
    if (bytes > CallHost.UNCOUNTED_BYTES) {
      openBytes.addAndGet(bytes);
      shared.openBytes.addAndGet(bytes);
    }
  }

  /** Any thread may call it. */
  void close(int bytes) {
    if (bytes > CallHost.UNCOUNTED_BYTES) {
      openBytes.addAndGet(-bytes);
      shared.openBytes.addAndGet(-bytes);
    }
  }

  String nameOf(Request request) {
    return "The call " + contextOf(request) + (hasId(request) ? "," : "");
  }

  /** As the log of slow calls names it. */
  String contextOf(Request request) {
    String context = methodOf(request) + " in partition " + partition;
    return hasId(request) ? context + ", request " + request.write().requestId() : context;
  }

  private static boolean hasId(Request request) {
    return request.isWrite() && request.handler() == null;
  }

  String warningOf(Request request, Throwable failure) {
    return nameOf(request) + " was dropped: it " + Invocation.describe(failure);
  }

  String methodOf(Request request) {
    // Without a call of the service, a command only loads its states.
    return request.length() == 0
        ? "load"
        : shared.host.service().methodOf(request.bytes(), request.offset(), request.length());
  }
}
