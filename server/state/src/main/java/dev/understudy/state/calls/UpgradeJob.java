package dev.understudy.state.calls;

import dev.understudy.env.Environment;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.service.SystemGroups;
import dev.understudy.service.Versions;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.machine.Upgrade;
import dev.understudy.state.saved.HeapRows;
import dev.understudy.state.work.Invocation;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Runs an {@link Upgrade}: the enabled version loads the state and saves it. If there is nothing to
 * do, or that fails, the entry is logged empty, so that nothing takes it for a write.
 */
final class UpgradeJob extends HeapJob {
  private final Entry draft;
  private final SharedSaves saves;
  private final boolean hasTurn;
  private boolean needsTurn;
  private Entry entry;
  private @Nullable String alarm;

  UpgradeJob(StoreCalls calls, Runner by, SharedSaves saves, Entry draft, boolean hasTurn) {
    super(calls, by);
    this.saves = saves;
    this.draft = draft;
    entry = draft.standIn();
    this.hasTurn = hasTurn;
  }

  @Override
  @Nullable List<Request> prepare(PartitionMachine machine) {
    if (by.isClosedByRestore(machine)) {
      return null;
    }
    OptionalLong saved = HeapRows.versionIn(by.latestRows(machine, SystemGroups.heapState()));
    // A version is enabled once it is every node's own. So rows that have this node's own are ahead
    // of what it has heard.
    long own = Versions.of(by.shared.host.service()).own();
    if (saved.equals(OptionalLong.of(enabledVersion))
        || (own != Versions.UNNAMED && saved.equals(OptionalLong.of(own)))) {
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
    saves.onCompleted(List.of(entry), stateBytes);
  }
}
