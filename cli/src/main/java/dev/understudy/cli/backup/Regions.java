package dev.understudy.cli.backup;

import dev.understudy.cli.support.Failure;
import dev.understudy.cli.support.ProgressLine;
import dev.understudy.process.support.Waiting;
import dev.understudy.service.Admissions;
import dev.understudy.state.ids.Mode;
import dev.understudy.state.machine.AskStation;
import dev.understudy.state.machine.Position;
import dev.understudy.state.machine.Station;
import dev.understudy.state.machine.Transition;
import dev.understudy.state.owners.Owners;
import dev.understudy.state.owners.Portion;
import dev.understudy.state.standby.Canvass;
import dev.understudy.state.standby.Enlistment;
import dev.understudy.state.standby.Stakes;
import dev.understudy.state.standby.Switchover;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What an operator does with a standby. Each call blocks until it is done. */
public final class Regions {
  private final Partitions cluster;
  private final Canvass canvass;

  public Regions(Partitions cluster) {
    this.cluster = cluster;
    canvass = canvassOf(cluster.address, cluster.count);
  }

  private Canvass canvassOf(String address, int partitions) {
    return cluster
        .env
        .call(() -> new Canvass(cluster.env, address, partitions, cluster.patience))
        .join();
  }

  /** Returns once every partition has caught up. They go on if this is interrupted. */
  public void follow(Partitions source, boolean acceptsLoss, Path scratch, int copiesAtOnce) {
    if (source.cluster == cluster.cluster) {
      throw new IllegalArgumentException("a cluster cannot follow itself");
    }
    boolean isWhole = new Portion(cluster.schema, source.count, cluster.count, 0).isWhole();
    requireService(source.schema.encode());
    Canvass ofSource = canvassOf(source.address, source.count);
    List<Station> found =
        cluster.await(
            (then, failed) -> ofSource.once(unused -> new AskStation(false), then, failed));
    if (found.stream()
        .anyMatch(each -> each.mode() == Mode.RESTORING || each.mode() == Mode.STANDBY)) {
      throw new Failure("the source is being restored, or is a standby itself");
    }
    for (Station each : found) {
      if (!each.successor().isEmpty() && !each.isSucceededBy(cluster.address)) {
        throw new Failure("the source has handed over for good. Follow " + each.successor());
      }
    }
    List<Position> ends = found.stream().map(Station::position).toList();
    if (!isWhole && !cluster.schema.groupsAreKeys() && cluster.schema.keyState() == null) {
      requireOwners(source, ends, scratch, copiesAtOnce);
    }
    CompletableFuture<String> failure = new CompletableFuture<>();
    Enlistment enlistment =
        new Enlistment(
            canvass,
            new Transition.Enlist(source.address, source.count, acceptsLoss),
            () -> failure.complete(""),
            failure::complete);
    cluster.env.execute(enlistment::start);
    ProgressLine line = new ProgressLine();
    for (; !failure.isDone(); Waiting.millis(50)) {
      line.show(
          "catching up: %d of %d partitions"
              .formatted(cluster.count - cluster.env.call(enlistment::open).join(), cluster.count));
    }
    if (!failure.join().isEmpty()) {
      throw new Failure(failure.join());
    }
  }

  /** Only its rows show whether such a service names groups. */
  private void requireOwners(Partitions source, List<Position> ends, Path scratch, int atOnce) {
    Owners owners = new Owners(cluster.schema, source.count);
    Sweep sweep = new Sweep(source.count);
    try (Fetcher fetcher = new Fetcher(source, scratch, atOnce, sweep)) {
      sweep.run(
          "checking that each row has a key",
          atOnce,
          at -> {
            SnapshotFile copy = fetcher.copy(at, ends.get(at).index(), () -> {});
            copy.readGroups(group -> owners.keyOf(group, at));
            return Files.deleteIfExists(copy.path());
          });
    }
  }

  private void requireService(byte[] needed) {
    String objection = Admissions.objectionToRestore(cluster.schema.encode(), needed);
    if (objection != null) {
      throw new IllegalArgumentException(
          "this cluster's nodes could not have joined the source: " + objection);
    }
  }

  /** Changes nothing. It refuses a standby whose service could not read its rows. */
  public Stakes stakes() {
    Stakes stakes =
        Stakes.of(
            cluster.await(
                (then, failed) -> canvass.once(unused -> new AskStation(true), then, failed)));
    stakes.schemas().forEach(this::requireService);
    return stakes;
  }

  public void switchOver(Stakes stakes) {
    stakes.schemas().forEach(cluster::inherit);
    Canvass source = canvassOf(stakes.source(), stakes.sourcePartitions());
    cluster.await(
        (then, failed) ->
            new Switchover(
                    cluster.env, source, canvass, cluster.address, () -> then.accept(true), failed)
                .start(cluster.patience));
  }

  /** Returns what stays closed. */
  public Stakes force(Stakes stakes) {
    stakes.schemas().forEach(cluster::inherit);
    return Stakes.of(
        cluster.await(
            (then, failed) ->
                Switchover.force(canvass, cluster.address, stakes.unusable(), then, failed)));
  }

  /** For the source. */
  public void giveUp() {
    cluster.await((then, failed) -> Switchover.giveUp(canvass, () -> then.accept(true), failed));
  }
}
