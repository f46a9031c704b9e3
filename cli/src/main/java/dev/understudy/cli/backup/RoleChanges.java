package dev.understudy.cli.backup;

import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.state.ids.Restoration;
import dev.understudy.state.machine.RestoreStep;
import dev.understudy.state.machine.Station;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.machine.Transition;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What archived entries tell of a partition's part in a restore, or between two clusters. */
final class RoleChanges {
  private RoleChanges() {}

  /** Null if the entry neither closes nor opens the partition. */
  static Restoration.@Nullable Stage stageAfter(Entry entry) {
    SystemCommand command = ranIn(entry);
    if (command instanceof RestoreStep step) {
      return step.last() ? Restoration.Stage.RESTORED : Restoration.Stage.LOADING;
    }
    return command instanceof Transition ? stationAfter(entry).restoration().stage() : null;
  }

  /** Why the cluster's log lacks its callers' writes from this entry on, or else null. */
  static @Nullable String endOfArchive(Entry entry) {
    SystemCommand command = ranIn(entry);
    if (command instanceof Transition.Enlist) {
      return "the cluster has become a standby";
    }
    return command instanceof Transition && !stationAfter(entry).successor().isEmpty()
        ? "the cluster has handed over to a standby"
        : null;
  }

  private static @Nullable SystemCommand ranIn(Entry entry) {
    Write write = entry.write();
    Effect effect = entry.effect();
    return write != null && effect != null && effect.kind() == Effect.Kind.RAN
        ? SystemCommand.in(write)
        : null;
  }

  private static Station stationAfter(Entry transition) {
    return Station.CODEC.fromBytes(Objects.requireNonNull(transition.effect()).result());
  }
}
