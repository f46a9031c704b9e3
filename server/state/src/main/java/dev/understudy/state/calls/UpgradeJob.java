package dev.understudy.state.calls;

import dev.understudy.env.Environment;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Holdback;
import dev.understudy.service.SystemGroups;
import dev.understudy.service.Versions;
import dev.understudy.state.Holdbacks;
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

  private final Entry draft;
  private final SharedSaves saves;
  private final boolean hasTurn;
  private final Holdbacks holdbacks;
  private boolean brokeALimit;
  private boolean canRun;
  private boolean isHeldBack;
  private boolean needsTurn;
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
    if (brokeALimit && saved.isPresent()) {
      isHeldBack = true;
      return null;
    }
    by.forgetInstance();
    needsTurn = saved.isPresent() && !hasTurn;
    return saved.isPresent() && hasTurn ? List.of() : null;
  }

  @Override
  void onReturned(HeapCall ended) {
    Effect changes = ended.changes().toEffect(new byte[0]);
    entry = draft.withEffect(changes);
    by.keepChanges(entry, changes);
  }

  @Override
  void onFailed(HeapCall ended, Throwable failure) {
    isHeldBack = true;
    brokeALimit = !(failure instanceof UnreadableState);
    alarm =
        "partition %d stays on its version of the service, since version %s %s"
            .formatted(by.partition, Versions.name(enabledVersion), Invocation.describe(failure));
  }

  @Override
  void report() {
    if (needsTurn) {
      saves.onTurnNeeded();
      return;
    }
    if (alarm != null) {

      by.shared.host.env().log(Environment.Level.ALARM, alarm);
    }
    if (isHeldBack && enabledVersion == by.shared.host.enabledVersion()) {
      holdbacks.add(new Holdback(by.partition, canRun), brokeALimit);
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
