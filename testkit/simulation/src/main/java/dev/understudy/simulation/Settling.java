package dev.understudy.simulation;

import dev.understudy.emulator.Clock;
import dev.understudy.emulator.World;
import dev.understudy.protocol.Partitioning;
import dev.understudy.service.BoundService;
import dev.understudy.settings.Tuning;
import dev.understudy.simulation.audit.ProcessObserver;
import dev.understudy.simulation.check.EventsInOrder;
import dev.understudy.simulation.check.GroupDeliveries;
import dev.understudy.simulation.check.MessageLedger;
import dev.understudy.simulation.check.MessagesOnce;
import dev.understudy.simulation.check.TimersOnce;
import dev.understudy.simulation.faults.ReachabilityTracker;
import dev.understudy.simulation.trace.Narrator;
import dev.understudy.workload.history.Request;
import dev.understudy.workload.load.Load;
import dev.understudy.workload.load.LoadDriver;
import dev.understudy.workload.scenario.Fault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The end of a run: the read-back, and the work that the cluster or an application still owes. */
final class Settling {
  private static final Duration LIMIT = Duration.ofSeconds(30);
  private static final Duration PERIOD = Duration.ofMillis(100);
  private static final String NO_END = "the check has not come to an end";

  private final @Nullable TimersOnce timers;
  final @Nullable EventReaders readers;
  private final @Nullable MessagesOnce messages;

  private final int partitions;

  /** How far faults may have set the time of the cluster back. */
  private final long setBackMillis;

  private final World world;
  private final ProcessObserver processObserver;
  private final ReachabilityTracker reachabilityTracker;
  private final BoundService latest;
  private final BooleanSupplier mustStop;
  private final BooleanSupplier wasDisturbed;

  /** What was left unjudged, and why. */
  final List<String> excuses = new ArrayList<>();

  Settling(
      Simulation options,
      World world,
      ProcessObserver processObserver,
      ReachabilityTracker reachabilityTracker,
      BoundService service,
      BooleanSupplier mustStop,
      BooleanSupplier wasDisturbed) {

    partitions = options.scenario.fleet().partitions();
    setBackMillis =
        options.scenario.faults().stream()
            .filter(fault -> fault.kind() == Fault.Kind.CLOCK_JUMP)
            .mapToLong(fault -> Math.max(0, -fault.byNanos()) / 1_000_000)
            .sum();
    this.world = world;
    this.processObserver = processObserver;
    this.reachabilityTracker = reachabilityTracker;

    this.mustStop = mustStop;
    this.wasDisturbed = wasDisturbed;
    latest = Objects.requireNonNullElse(options.subject.nextVersion(), service);
    timers = latest.description().hasDueWork() ? processObserver.checkers.expectTimers() : null;
    readers =
        latest.description().hasEvents()
            ? new EventReaders(processObserver, service, options)
            : null;
    messages =
        latest.description().hasOutbox()
            ? processObserver.checkers.expectMessages(
                Tuning.state(options.scenario.settings()).calls().backlogBytes(),
                call -> Narrator.describe(latest.description(), call))
            : null;
  }

  void run(Load load, Clients clients) {
    if (load.unfinishedActions() > 0) {
      String unfinished = load.unfinishedActions() + " actions had not ended after 30 s";
      if (isExcused(unfinished, obstacleTo(load))) {
        load.excuseUnfinishedActions();
      }
    }
    await(() -> !processObserver.deployment.awaitsNewMethods());
    if (processObserver.deployment.awaitsNewMethods() && !mustStop()) {
      excuses.add("the new methods could not all be called, since the upgrade has not ended");
      load.readBackOnlyOldMethods();
    }
    if (messages != null) {
      awaitMessages(messages.ledger);
    }
    clients.begin(LoadDriver::readBack);
    world.runUntil(() -> mustStop() || clients.areDone(), SimulationRun.OVERTIME);
    if (timers != null) {
      awaitTimers(timers);
    }
    if (readers != null && readers.consumers != null) {
      awaitConsumers(readers.consumers);
    }
    if (readers != null) {
      awaitReaders(readers);
    }
    if (load.isApplication() && !mustStop()) {
      clients.begin(LoadDriver::check);
      world.runUntil(() -> mustStop() || clients.areDone(), SimulationRun.OVERTIME);
      if (!mustStop() && !load.hasPassedCheck()) {
        judgeCheck(load);
      }
    }
  }

  private void judgeCheck(Load load) {
    Optional<String> failure = load.failureOfCheck();
    String obstacle = load.hasBegunCheck() ? obstacleTo(load) : "its client is out";
    if (isExcused(failure.orElse(NO_END), obstacle)) {
      load.excuseFailedCheck();
    } else if (failure.isEmpty()) {
      processObserver.verdicts.broken("application", -1, NO_END);
    }
  }

  private boolean isExcused(String failure, @Nullable String obstacle) {
    if (obstacle != null) {
      excuses.add(failure + " (" + obstacle + ")");
    }
    return obstacle != null;
  }

  /** Names work of the application's that a fault holds up, if there is any. */
  private @Nullable String obstacleTo(Load load) {
    for (String key : load.awaitedKeys().toList()) {
      int partition = Partitioning.partitionOf(key, partitions);
      if (!isOwed(partition) || !reachabilityTracker.wasInReach(partition)) {
        return "it waits for " + key + ", whose partition " + partition + " could not serve it";
      } else if (processObserver.deployment.awaitsNewMethods()) {
        return "it waits for " + key + ", and the upgrade has not ended";
      }
    }
    if (messages != null) {
      world.deliverKeyed();
      messages.ledger.closeAccounts();
      String held =
          messages.ledger.missing(
              (from, to) ->
                  !isOwed(from) || !isOwed(to) || processObserver.deployment.awaitsNewMethods());
      if (held != null) {
        return held;
      }
    }
    return timers == null
        ? null
        : timers
            .partitionsDueBy(timers.wallMillis())
            .filter(partition -> !isOwed(partition))
            .mapToObj(partition -> "a timer waits in partition " + partition)
            .findFirst()
            .orElse(null);
  }

  /** Those that were due during the workload must fire wherever a write could be committed. */
  private void awaitTimers(TimersOnce set) {
    long endMillis = Math.min(set.wallMillis(), pastMillis());
    world.runUntil(() -> mustStop() || set.partitionsDueBy(endMillis).findAny().isEmpty(), LIMIT);
    if (!mustStop()) {
      set.partitionsDueBy(endMillis)
          .filter(this::hasServed)
          .findFirst()
          .ifPresent(
              partition ->
                  processObserver.verdicts.broken(
                      TimersOnce.RULE, partition, "a timer has not fired"));
    }
  }

  /** Wherever a write could be committed, the group must get all that has been emitted. */
  private void awaitConsumers(GroupConsumers group) {
    world.deliverKeyed();
    group.closeAccounts();
    await(() -> group.objection(reachabilityTracker::canCommit) == null);
    String objection = mustStop() ? null : group.objection(this::hasServedClients);
    if (objection != null) {
      processObserver.verdicts.broken(GroupDeliveries.RULE, -1, objection);
    }
  }

  /** Wherever a write could be committed, readers must catch up and old events must go. */
  private void awaitReaders(EventReaders all) {
    world.deliverKeyed();
    all.closeAccounts();
    long pastMillis = pastMillis();
    await(() -> all.objection(reachabilityTracker::canCommit, pastMillis) == null);
    String objection = mustStop() ? null : all.objection(this::hasServedClients, pastMillis);
    if (objection != null) {
      processObserver.verdicts.broken(EventsInOrder.RULE, -1, objection);
    }
  }

  /** Those that were sent during the workload must arrive wherever both ends could commit. */
  private void awaitMessages(MessageLedger sent) {
    world.deliverKeyed();
    sent.closeAccounts();
    await(() -> sent.missing((from, to) -> true) == null);
    String missing =
        mustStop()
            ? null
            : sent.missing(
                (from, to) -> hasServed(from) && hasServed(to),
                processObserver.deployment::isEarly);
    if (!mustStop()) {
      sent.compare(processObserver.verdicts);
    }
    if (missing != null) {
      processObserver.verdicts.broken(MessagesOnce.RULE, -1, missing);
    }
  }

  /**
   * When a full backlog may have put a request off, as it does for as long as its target is slow.
   */
  List<Long> putOffNanos(int partition, Request request) {
    return messages != null && latest.description().method(request.op()).write()
        ? messages.refusalNanos(partition)
        : List.of();
  }

  /** Whether the partition has owed service for the last 15 s. */
  private boolean isOwed(int partition) {
    return !wasDisturbed.getAsBoolean() || processObserver.checkers.backInTime().hasOwed(partition);
  }

  /** Whether the partition can commit, and has owed service for the last 15 s. */
  private boolean hasServed(int partition) {
    return reachabilityTracker.canCommit(partition) && isOwed(partition);
  }

  private boolean hasServedClients(int partition) {
    return hasServed(partition) && reachabilityTracker.wasInReach(partition);
  }

  /** A time that has come by any clock. */
  private long pastMillis() {
    return Clock.EPOCH_MILLIS + world.nanos() / 1_000_000 - setBackMillis;
  }

  private void await(BooleanSupplier isSettled) {
    long endNanos = world.nanos() + LIMIT.toNanos();
    while (!mustStop() && world.nanos() < endNanos && !isSettled.getAsBoolean()) {
      world.runUntil(this::mustStop, PERIOD);
      world.deliverKeyed();
    }
  }

  private boolean mustStop() {
    return mustStop.getAsBoolean();
  }
}
