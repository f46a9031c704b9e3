package dev.understudy.state.calls;

import dev.understudy.env.Environment;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Holdback;
import dev.understudy.service.Versions;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.state.HeldBackPartitions;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.machine.Upgrade;
import dev.understudy.state.saved.HeapRows;
import dev.understudy.state.saved.UnreadableState;
import dev.understudy.state.work.Invocation;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Runs an {@link Upgrade}: the enabled version loads the state and saves it. If there is nothing to
 * do, or that fails, the entry is logged empty, so that nothing takes it for a write.
 */
final class UpgradeJob extends HeapJob {
  /** For so long calls wait on a node that can run none, while the managers find another. */
  private static final long HANDOVER_NANOS = 5_000_000_000L;

  /** A try that loses its term with the heap so full has probably caused that, by its pauses. */
  private static final double SUSPECT_HEAP_SHARE = 0.5;

  /** Calls wait for so many times their own limit. A {@link LoadTrial} then takes over. */
  private static final int PATIENCE_OF_CALLERS = 2;

  private final Entry draft;
  private final SharedSaves saves;
  private final boolean hasTurn;
  private final HeldBackPartitions holdbacks;
  private boolean brokeALimit;
  private volatile boolean canRun;
  private volatile boolean isPostponed;
  private boolean isUnfinished;
  private boolean ranOutOfHeap;
  private boolean isHeldBack;
  private boolean needsTurn;
  private long setAsideNanos = Long.MAX_VALUE;
  private volatile boolean isTooSlow;
  private @Nullable LoadTrial trial;
  private Entry entry;
  private @Nullable String alarm;

  UpgradeJob(StoreCalls calls, Runner by, SharedSaves saves, Entry draft, boolean hasTurn) {
    super(calls, by);
    this.saves = saves;
    this.draft = draft;
    entry = draft.standIn();
    this.hasTurn = hasTurn;
    holdbacks = by.shared.host.events().holdbacks();
    brokeALimit = holdbacks.hasBrokenALimit(by.partition);
    isPostponed = holdbacks.isResting();
  }

  @Override
  @Nullable List<Request> prepare(PartitionMachine machine) {
    if (by.isClosedByRestore(machine)) {
      return null;
    }
    OptionalLong saved = HeapRows.versionIn(by.latestRows(machine, SystemGroups.heapState()));
    // A version is enabled once it is every node's own. So rows that have this node's own are ahead
    // of what it has heard.
    Versions versions = Versions.of(by.shared.host.service());
    long own = versions.own();
    if (saved.equals(OptionalLong.of(enabledVersion))
        || (own != Versions.UNNAMED && saved.equals(OptionalLong.of(own)))) {
      return null;
    }
    canRun = saved.isEmpty() || versions.code(saved.getAsLong()) != null;
    isPostponed = isPostponed && canRun && !brokeALimit;
    if ((brokeALimit || isPostponed) && saved.isPresent()) {
      isHeldBack = true;
      return null;
    }
    by.forgetInstance();
    needsTurn = saved.isPresent() && !hasTurn;
    isUnfinished = saved.isPresent() && hasTurn;
    return isUnfinished ? List.of() : null;
  }

  /** Beside one that has filled the heap, it would only go on to fill it again. */
  @Override
  boolean givesWay() {
    long now = by.shared.host.env().nanos();
    setAsideNanos = Math.min(setAsideNanos, now);
    isTooSlow =
        (now - setAsideNanos) / PATIENCE_OF_CALLERS > by.shared.limits.timeNanos()
            && !holdbacks.hasPassedTrial();
    if ((isTooSlow || holdbacks.isResting()) && canRun) {
      isPostponed = true;
    }
    return isPostponed;
  }

  @Override
  void onReturned(HeapCall ended) {
    isUnfinished = false;
    Effect changes = ended.changes().toEffect(new byte[0]);
    entry = draft.withEffect(changes);
    by.keepChanges(entry, changes);
  }

  @Override
  void onFailed(HeapCall ended, Throwable failure) {
    isHeldBack = true;
    if (failure instanceof Invocation.Retired) {
      isPostponed = true;
    }
    if (isPostponed) {
      HeapRows.Saved untaken = ended.instance.heap().beingUpgraded();
      trial = isTooSlow && untaken != null ? new LoadTrial(ended, enabledVersion, untaken) : null;
      return;
    }
    brokeALimit = !(failure instanceof UnreadableState);
    isUnfinished = brokeALimit;
    ranOutOfHeap = failure instanceof OutOfMemoryError;
    alarm = alarmOf(by.partition, enabledVersion, failure);
  }

  static String alarmOf(int partition, long version, Throwable failure) {
    return "partition %d stays on its version of the service, since version %s %s"
        .formatted(partition, Versions.name(version), Invocation.describe(failure));
  }

  @Override
  void report() {
    if (needsTurn) {
      saves.onTurnNeeded();
      return;
    }
    Environment env = by.shared.host.env();
    if (alarm != null) {
      env.log(Environment.Level.ALARM, alarm);
    }
    boolean isCurrent = enabledVersion == by.shared.host.enabledVersion();
    if (isCurrent && trial != null && !holdbacks.isResting()) {
      trial.start();
    } else if (isCurrent
        && isUnfinished
        && (ranOutOfHeap || env.heapShare() > SUSPECT_HEAP_SHARE)) {
      holdbacks.rest(env);
    }
    if (isHeldBack && isCurrent) {
      holdbacks.add(new Holdback(by.partition, canRun), brokeALimit);
      if (isPostponed) {
        holdbacks.postpone(by.partition);
      }
    } else if (!by.isAbandoned()) {
      holdbacks.remove(by.partition);
    }
    if (isHeldBack && !canRun) {
      saves.completeAfter(HANDOVER_NANOS, entry);
    } else {
      saves.onCompleted(List.of(entry), stateBytes);
    }
  }
}
