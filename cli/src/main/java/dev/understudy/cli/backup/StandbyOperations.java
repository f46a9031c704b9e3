package dev.understudy.cli.backup;

import dev.understudy.cli.support.Failure;
import dev.understudy.cli.support.ProgressLine;
import dev.understudy.env.Address;
import dev.understudy.env.ClusterAddress;
import dev.understudy.manager.Operator;
import dev.understudy.process.support.Waiting;
import dev.understudy.protocol.Role;
import dev.understudy.protocol.RoleChange;
import dev.understudy.protocol.Standby;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.state.ids.Mode;
import dev.understudy.state.machine.AskStation;
import dev.understudy.state.machine.Position;
import dev.understudy.state.machine.Station;
import dev.understudy.state.machine.Transition;
import dev.understudy.state.owners.Owners;
import dev.understudy.state.owners.Portion;
import dev.understudy.state.standby.EmptyingPermit;
import dev.understudy.state.standby.PromotionStakes;
import dev.understudy.state.standby.StandbySetup;
import dev.understudy.state.standby.StationPoll;
import dev.understudy.state.standby.Switchover;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** What an operator does with a standby. Each call blocks until it is done. */
public final class StandbyOperations {
  private static final Duration RIVAL_PATIENCE = Duration.ofSeconds(5);

  private final Partitions cluster;
  private final StationPoll stationPoll;
  private ServiceFit fit;

  public StandbyOperations(Partitions cluster) {
    this.cluster = cluster;
    stationPoll = canvassOf(cluster.address, cluster.count);
    fit = new ServiceFit(cluster.schema, true);
  }

  public void doWithoutTriedVersions() {
    fit = new ServiceFit(cluster.schema, false);
  }

  private StationPoll canvassOf(String address, int partitions) {
    return cluster.env.call(() -> reach(address, partitions)).join();
  }

  private StationPoll reach(String address, int partitions) {
    return new StationPoll(
        cluster.env, address, partitions, cluster.patience, managersAt(address, cluster.patience));
  }

  private StationPoll.Managers managersAt(String address, Duration patience) {
    Operator operator = new Operator(cluster.env, Address.parseAll(address));
    return (request, then) -> operator.ask(request, patience.toNanos(), then);
  }

  /** Returns once every partition has caught up. They go on if this is interrupted. */
  public void follow(Partitions source, boolean acceptsLoss, Path scratch, int copiesAtOnce) {
    if (source.cluster == cluster.cluster) {
      throw new IllegalArgumentException("a cluster cannot follow itself");
    }
    requireLevel(source.featureLevel);
    boolean isWhole = new Portion(cluster.schema, source.count, cluster.count, 0).isWhole();
    require(new ServiceFit(cluster.schema, false), source.schema.encode());
    StationPoll ofSource = canvassOf(source.address, source.count);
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
    if (!isWhole && !cluster.schema.hasOnlyRowsOfKeys()) {
      requireOwners(source, ends, scratch, copiesAtOnce);
    }
    CompletableFuture<String> failure = new CompletableFuture<>();
    StandbySetup standbySetup =
        new StandbySetup(
            ofSource,
            stationPoll,
            new Transition.Enlist(source.address, source.count, acceptsLoss),
            () -> failure.complete(""),
            failure::complete);
    cluster.env.execute(standbySetup::start);
    ProgressLine line = new ProgressLine();
    for (; !failure.isDone(); Waiting.millis(50)) {
      line.show(
          "catching up: %d of %d partitions"
              .formatted(
                  cluster.count - cluster.env.call(standbySetup::open).join(), cluster.count));
    }
    if (!failure.join().isEmpty()) {
      throw new Failure(failure.join());
    }
  }

  /** Only its rows show whether such a service names groups. */
  private void requireOwners(Partitions source, List<Position> ends, Path scratch, int atOnce) {
    Owners owners = new Owners(cluster.schema, source.count);
    PartitionSweep sweep = new PartitionSweep(source.count);
    try (Fetcher fetcher = new Fetcher(source, scratch, atOnce, sweep)) {
      fetcher.forEach(
          "checking that each row has a key",
          ends,
          copy -> copy.readGroups(group -> owners.keyOf(group, copy.partition())));
    }
  }

  /** The source may at any moment write a row that needs its level. */
  private void requireLevel(int ofSource) {
    if (cluster.featureLevel < ofSource) {
      throw new Failure(
          ("the source has enabled feature level %d, and this cluster only level %d. Upgrade all of"
                  + " its nodes and managers first. Nothing was changed.")
              .formatted(ofSource, cluster.featureLevel));
    }
  }

  private static void require(ServiceFit service, byte[] needed) {
    String objection = service.objectionTo(needed);
    if (objection != null) {
      throw new IllegalArgumentException(
          "this cluster's nodes could not have joined the source: " + objection);
    }
  }

  /** Changes nothing. It refuses a standby whose service could not read its rows. */
  public PromotionStakes stakes() {
    PromotionStakes stakes =
        PromotionStakes.of(
            cluster.await(
                (then, failed) -> stationPoll.once(unused -> new AskStation(true), then, failed)),
            cluster.await(stationPoll::askRole));
    stakes.schemas().forEach(each -> require(fit, each));
    return stakes;
  }

  public void switchOver(PromotionStakes stakes, Path scratch) {
    OperatorMessage.Reply reply =
        cluster.await(
            (then, failed) ->
                managersAt(stakes.source(), cluster.patience)
                    .ask(new OperatorMessage.AskStatus(), then));
    if (!(reply instanceof OperatorMessage.Status status)) {
      throw new Failure(
          "in the source, the managers have no leader. Run the command again. If it is lost, use --force.");
    }
    requireLevel(status.featureLevel());
    StationPoll source = canvassOf(stakes.source(), stakes.sourcePartitions());
    cluster.await(
        (then, failed) ->
            new Switchover(
                    cluster.env,
                    source,
                    stationPoll,
                    fit::objectionTo,
                    () -> then.accept(true),
                    failed)
                .checkingKeysBy((passed, refused) -> checkKeys(scratch, passed, refused))
                .start(cluster.patience));
  }

  /** It is called on the loop, which the check needs and so must not block. */
  private void checkKeys(Path scratch, Runnable passed, Consumer<String> refused) {
    if (!cluster.schema.hasKeyState()) {
      passed.run();
      return;
    }
    Consumer<Throwable> failed =
        failure -> {
          Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
          refused.accept(
              "in the standby, "
                  + Objects.requireNonNull(cause).getMessage()
                  + "\nThe source has not been stopped.");
        };
    var unused =
        Waiting.inBackground("check", () -> StoredStates.checkOnNodes(cluster, scratch))
            .whenComplete(
                (none, failure) ->
                    cluster.env.execute(failure == null ? passed : () -> failed.accept(failure)));
  }

  /** Returns what stays closed. */
  public PromotionStakes force(PromotionStakes stakes, boolean pausesTimers) {
    requireNoLiveRival();
    stakes.schemas().forEach(cluster::inherit);
    return PromotionStakes.of(
        cluster.await(
            (then, failed) ->
                Switchover.force(
                    stationPoll, cluster.address, stakes.unusable(), pausesTimers, then, failed)));
  }

  /** What the nodes have reported. Without a leader, that is nothing. */
  public Standby standing() {
    return cluster.await((then, failed) -> stationPoll.askStandby(then));
  }

  private void requireNoLiveRival() {
    String rival = standing().rival();
    if (!rival.isEmpty()
        && isRunning(rival, status -> status.standby().following() < status.partitions())) {
      throw new Failure(
          "the source has handed over to %s, which is running. Both would serve the same keys, so stop that first."
              .formatted(rival));
    }
  }

  private boolean isRunning(String address, Predicate<OperatorMessage.Status> condition) {
    return cluster.<Boolean>await((then, failed) -> askIfRunning(address, condition, then));
  }

  /** Another cluster may have taken its machines. */
  private void askIfRunning(
      String address, Predicate<OperatorMessage.Status> condition, Consumer<Boolean> then) {
    managersAt(address, RIVAL_PATIENCE)
        .ask(
            new OperatorMessage.AskStatus(),
            reply ->
                then.accept(
                    reply instanceof OperatorMessage.Status status
                        && status.cluster() == ClusterAddress.idIn(address)
                        && condition.test(status)));
  }

  /** Refuses a cluster that answers, or that this one has no duty to stop. */
  public void requireForgettable(String old) {
    // On the loop, an exception for bad input would count as a crash.
    ClusterAddress.idIn(old);
    if (isRunning(old, any -> true)) {
      throw new Failure(old + " is running, and can be forgotten only once it is gone for good");
    }
    List<Station> found =
        cluster.await(
            (then, failed) -> stationPoll.once(unused -> new AskStation(false), then, failed));
    if (!cluster.await(stationPoll::askRole).mustStop(old)
        && found.stream().noneMatch(each -> each.mustStop(old))) {
      throw new IllegalArgumentException(
          "this cluster is not waiting to stop " + old + ". See `status`");
    }
  }

  public void forget(String old) {
    cluster.await(
        (then, failed) -> Switchover.forget(stationPoll, old, () -> then.accept(true), failed));
  }

  /** For a cluster whose partitions have all been promoted. */
  public void conclude() {
    cluster.await(
        (then, failed) ->
            Switchover.conclude(stationPoll, cluster.address, () -> then.accept(true), failed));
  }

  /** Comes before closed partitions are emptied, or they could follow again or be promoted. */
  public void stopFollowing() {
    cluster.await(
        (then, failed) ->
            new EmptyingPermit(
                    stationPoll,
                    source -> reach(source.address(), source.partitions()),
                    (rival, told) -> askIfRunning(rival, any -> true, told),
                    () -> then.accept(true),
                    failed)
                .start());
  }

  /** From now on, no standby may follow the cluster or stop it, until one is enlisted again. */
  public void dismissStandbys() {
    Role after =
        cluster.await(
            (then, failed) ->
                stationPoll.changeRole(new RoleChange(RoleChange.Kind.GUARD), then, failed));
    if (!after.isGuarded()) {
      throw new Failure("that needs feature level 2: finish the upgrade first");
    }
  }

  /** For the source. */
  public void giveUp() {
    cluster.await(
        (then, failed) -> Switchover.giveUp(stationPoll, () -> then.accept(true), failed));
  }
}
