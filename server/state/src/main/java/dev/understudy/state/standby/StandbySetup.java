package dev.understudy.state.standby;

import dev.understudy.env.ClusterAddress;
import dev.understudy.protocol.Role;
import dev.understudy.protocol.RoleChange;
import dev.understudy.protocol.Standby;
import dev.understudy.state.ids.Mode;
import dev.understudy.state.ids.Restoration;
import dev.understudy.state.machine.AskStation;
import dev.understudy.state.machine.Mirrored;
import dev.understudy.state.machine.Position;
import dev.understudy.state.machine.Station;
import dev.understudy.state.machine.Transition;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes an empty cluster follow another. It can be run again at any point. */
public final class StandbySetup {
  private static final AskStation ASK = new AskStation(false);
  private static final long WATCH_NANOS = 5_000_000_000L;

  private final StationPoll source;
  private final StationPoll standby;
  private final Transition.Enlist enlist;
  private final Runnable done;
  private final Consumer<String> failed;
  private StationPoll.@Nullable Round catchingUp;

  /** It is done once every partition has caught up. */
  public StandbySetup(
      StationPoll source,
      StationPoll standby,
      Transition.Enlist enlist,
      Runnable done,
      Consumer<String> failed) {
    this.source = source;
    this.standby = standby;
    this.enlist = enlist;
    this.done = done;
    this.failed = failed;
  }

  public void start() {
    standby.once(
        unused -> ASK,
        found -> ifAllFit(found, "Nothing was changed.", () -> unlessBeingEmptied(found)),
        failed);
  }

  /** How many partitions have yet to catch up. */
  public int open() {
    return catchingUp == null ? standby.partitions : catchingUp.open();
  }

  /** Or a promotion could begin while a {@link EmptyingPermit} still empties it. */
  private void unlessBeingEmptied(List<Station> found) {
    if (found.stream().anyMatch(this::follows)) {
      unlessGivenUp(this::tellManagers);
    } else {
      tellManagers();
    }
  }

  private void unlessGivenUp(Runnable then) {
    standby.askRole(EmptyingPermit.unlessGivenUp(then, failed), failed);
  }

  private void tellManagers() {
    source.changeRole(
        new RoleChange(RoleChange.Kind.ADMIT, standby.address, List.of()),
        ofSource -> {
          List<Role.Elder> elders = new ArrayList<>(source.dutiesIn(ofSource));
          elders.add(0, new Role.Elder(enlist.source(), enlist.sourcePartitions()));
          standby.changeRole(
              new RoleChange(RoleChange.Kind.FOLLOW, "", elders), own -> enlistAll(), failed);
        },
        reason -> failed.accept("in the source, " + reason));
  }

  private void enlistAll() {
    standby.once(
        unused -> enlist,
        found -> ifAllFit(found, "`restore --give-up` opens the others again.", this::awaitAll),
        failed);
  }

  private void awaitAll() {
    source.once(unused -> ASK, this::await, reason -> failed.accept("in the source, " + reason));
  }

  /** That a partition has caught up once does not show that it still follows. */
  private void await(List<Station> ofSource) {
    int factor = standby.partitions / source.partitions;
    catchingUp =
        standby.until(
            unused -> ASK,
            (partition, station) ->
                !follows(station)
                    || hasCaughtUp(station, ofSource.get(partition / factor).position()),
            found -> ifAllFit(found, "That has changed just now.", () -> unlessGivenUp(done)),
            failed);
    watch(catchingUp);
  }

  /** Ends a wait for partitions that will never catch up. */
  private void watch(StationPoll.Round round) {
    standby.env.schedule(
        WATCH_NANOS,
        () -> {
          if (!round.isOver()) {
            standby.askStandby(reported -> onReported(round, reported));
          }
        });
  }

  private void onReported(StationPoll.Round round, Standby reported) {
    if ((reported.forked() > 0 && !enlist.acceptsLoss()) || !reported.rival().isEmpty()) {
      round.fail(String.join(". ", reported.warnings("")));
    } else {
      watch(round);
    }
  }

  private static boolean hasCaughtUp(Station station, Position goal) {
    Mirrored mirrored = Objects.requireNonNull(station.mirrored());
    Position at = mirrored.position();
    // A consent to a loss ends once it has been used, or was found to be needless.
    return mirrored.isUsable()
        && !mirrored.mayLose()
        && (at.term() == goal.term() ? at.index() >= goal.index() : at.term() > goal.term());
  }

  private boolean follows(Station station) {
    Mirrored mirrored = station.mirrored();
    return station.mode() == Mode.STANDBY
        && mirrored != null
        && mirrored.phase() != Mirrored.Phase.PROMOTED
        && ClusterAddress.idIn(mirrored.source()) == ClusterAddress.idIn(enlist.source());
  }

  private void ifAllFit(List<Station> found, String consequence, Runnable then) {
    for (int partition = 0; partition < found.size(); partition++) {
      Station station = found.get(partition);
      if (station.restoration().stage() != Restoration.Stage.EMPTY && !follows(station)) {
        failed.accept(
            "the cluster is not empty: partition %d holds other data. %s"
                .formatted(partition, consequence));
        return;
      }
    }
    then.run();
  }
}
