package dev.understudy.state.calls;

import dev.understudy.env.ClusterAddress;
import dev.understudy.protocol.Effect;
import dev.understudy.service.rows.OverdueCounts;
import dev.understudy.service.rows.SystemRows;
import dev.understudy.state.ids.Mode;
import dev.understudy.state.ids.Restoration;
import dev.understudy.state.machine.AskStation;
import dev.understudy.state.machine.Mirrored;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.machine.Position;
import dev.understudy.state.machine.StagedCopy;
import dev.understudy.state.machine.Station;
import dev.understudy.state.machine.Transition;
import dev.understudy.state.mail.MirroredOutbox;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Transition}, with no write behind it until it is applied. */
record TransitionHandler(Transition transition) implements SystemHandler {
  /** An operator's command tries again within this. */
  private static final long RETRY_NANOS = 1_000_000_000;

  @Override
  public Effect screen(Runner by, PartitionMachine machine, Request request) {
    // A busy partition always has writes under way, and a seal does not depend on them.
    boolean mayFollowOthers =
        transition instanceof Transition.Seal || machine.mode() == Mode.SUCCEEDING;
    if (by.lastPendingIndex() != 0
        && (by.isClosedByRestore(machine) || !mayFollowOthers)
        && !isPointless(machine)) {
      by.transitionDueNanos = by.shared.host.env().workerNanos() + RETRY_NANOS;
      return Runner.NO_ROOM;
    }
    by.transitionDueNanos = Long.MIN_VALUE;
    Position position = new Position(request.entry().index(), request.entry().term());
    Effect effect =
        SystemRowChange.of(
            by,
            machine,
            rows -> {
              Restoration after =
                  isPointless(machine)
                      ? null
                      : run(by, machine, rows, request.entry().wallMillis());
              return after == null
                  ? new byte[0]
                  : Station.CODEC.toBytes(
                      new Station(after, position, Mirrored.in(rows), new byte[0]));
            });
    if (effect.result().length == 0) {
      return new AskStation(false).runOn(machine);
    }
    by.onRestoreStep();
    return effect;
  }

  /** Whether it is for a standby, which a partition that has taken writes never becomes. */
  private boolean isPointless(PartitionMachine machine) {
    return !(transition instanceof Transition.Seal)
        && machine.mode() == Mode.OPEN
        && machine.restoration().stage() != Restoration.Stage.EMPTY;
  }

  /** Null if it has done nothing. */
  private @Nullable Restoration run(
      Runner by, PartitionMachine machine, SystemRows rows, long wallMillis) {
    Mirrored mirrored = machine.mode() == Mode.STANDBY ? Mirrored.in(rows) : null;
    if (transition instanceof Transition.Seal seal) {
      by.shared.host.env().reached("a partition is sealed");
      return seal.after(machine.restoration());
    } else if (transition instanceof Transition.Enlist enlist) {
      boolean isEmpty = machine.restoration().stage() == Restoration.Stage.EMPTY;
      Mirrored fresh =
          new Mirrored(
              enlist.source(),
              enlist.sourcePartitions(),
              wallMillis,
              0,
              Mirrored.Phase.FOLLOWING,
              Position.EMPTY,
              0,
              false,
              "",
              0);
      return enlist(enlist, isEmpty ? fresh : mirrored, rows);
    }
    Transition.Promote promote =
        transition instanceof Transition.PromotePaused paused
            ? paused.promote()
            : (Transition.Promote) transition;
    String ownAddress = promote.ownAddress();
    boolean owesNotice = !ownAddress.isEmpty();
    if (mirrored == null || !mirrored.isUsable()) {
      return machine.mode() == Mode.SUCCEEDING && !owesNotice ? Restoration.promoted(false) : null;
    }
    mirrored.promotedAs(ownAddress).saveIn(rows);
    StagedCopy.removeFrom(rows);
    if (transition instanceof Transition.PromotePaused) {
      rows.system(OverdueCounts.group()).put(OverdueCounts.pauseKey(), new byte[0]);
    }
    boolean hasOutbox =
        new MirroredOutbox(rows)
            .takeOver(
                by.partition,
                by.shared.host.events().partitions(),
                promote.resendSinceMillis(),
                wallMillis);
    return hasOutbox ? Restoration.promoted(owesNotice) : machine.restoration();
  }

  private static @Nullable Restoration enlist(
      Transition.Enlist enlist, @Nullable Mirrored before, SystemRows rows) {
    if (before == null
        || before.phase() == Mirrored.Phase.PROMOTED
        || ClusterAddress.idIn(before.source()) != ClusterAddress.idIn(enlist.source())) {
      return null;
    }
    new Mirrored(
            enlist.source(),
            before.sourcePartitions(),
            before.sinceMillis(),
            before.steps() + 1,
            before.phase(),
            before.position(),
            before.throughMillis(),
            enlist.acceptsLoss(),
            "",
            before.keptSinceMillis())
        .saveIn(rows);
    return Restoration.following(new byte[0]);
  }
}
