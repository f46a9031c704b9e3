package dev.understudy.state.calls;

import dev.understudy.env.Environment;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.service.SystemGroups;
import dev.understudy.service.Versions;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.saved.HeapRows;
import dev.understudy.state.work.Invocation;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Completes a heap service's entry that has no write. If the state was saved by another version
 * than the enabled one, that loads and saves it, and the entry gets the changes.
 */
final class Upgrade extends HeapJob {
  private final SharedSaves saves;
  private final boolean hasTurn;
  private boolean needsTurn;
  private Entry entry;
  private @Nullable String alarm;

  Upgrade(StoreCalls calls, Runner by, SharedSaves saves, Entry draft, boolean hasTurn) {
    super(calls, by);
    this.saves = saves;
    entry = draft;
    this.hasTurn = hasTurn;
  }

  @Override
  @Nullable List<Request> prepare(PartitionMachine machine) {
    if (by.isClosedByRestore(machine)) {
      return null;
    }
    OptionalLong saved = HeapRows.versionIn(by.latestRows(machine, SystemGroups.heapState()));
    if (saved.equals(OptionalLong.of(enabledVersion))) {
      return null;
    }
    by.forgetInstance();
    needsTurn = saved.isPresent() && !hasTurn;
    return saved.isPresent() && hasTurn ? List.of() : null;
  }

  @Override
  void onReturned(HeapCall ended) {
    Effect changes = ended.changes().toEffect(new byte[0]);
    entry = entry.withEffect(changes);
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
      saves.onUpgradeFailed(enabledVersion);
      by.shared.host.env().log(Environment.Level.ALARM, alarm);
    }
    saves.onCompleted(List.of(entry), stateBytes);
  }
}
