package dev.understudy.manager.serve;

import dev.understudy.manager.decide.OperatorOrders;
import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.operations.OperatorMessage.Recovery;
import dev.understudy.protocol.operations.OperatorMessage.RecoveryOfAll;
import dev.understudy.protocol.operations.OperatorMessage.Refused;
import dev.understudy.protocol.operations.OperatorMessage.Reply;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Forced recovery: asks the live nodes what they hold, says what would be lost, and only then acts.
 */
final class Recoveries {

  /** More would make a batch long enough to start an election. */
  private static final int MAX_PER_BATCH = 500;

  /** The managers may be trying another primary just when a partition is forced. */
  private static final int FORCE_ATTEMPTS = 3;

  private static final String NO_SUCH_DRY_RUN =
      "the leading manager knows no such dry run; repeat it";

  private final ClusterState state;
  private final Agenda agenda;
  private final Fleet fleet;
  private final OperatorOrders orders;
  private final StatusView view;
  private final RecoveryDryRuns recoveryDryRuns = new RecoveryDryRuns();
  private final Inspector inspector;

  Recoveries(
      ClusterState state,
      Agenda agenda,
      Fleet fleet,
      OperatorOrders orders,
      StatusView view,
      Inspector inspector) {
    this.inspector = inspector;
    this.state = state;
    this.agenda = agenda;
    this.fleet = fleet;
    this.orders = orders;
    this.view = view;
  }

  void recover(OperatorMessage.Recover request, Consumer<Reply> reply) {
    int partition = request.partition();
    Config config = state.configOf(partition);
    long accepted = request.acceptLossAt();
    if (accepted < 0) {
      reply.accept(new Refused(NO_SUCH_DRY_RUN));
    } else if (accepted != 0 && config.forcedAt() > accepted && view.isUnavailable(config)) {
      reply.accept(new Refused(hasChanged(config)));
    } else if (accepted != 0 && config.forcedAt() > accepted) {
      int source = config.primary().node();
      reply.accept(
          new Recovery(partition, accepted, true, source, 0, "It has been recovered.", ""));
    } else if (accepted == 0 ? !view.isUnavailable(config) : view.isServing(config)) {
      reply.accept(new Refused(config.name() + " has a live primary"));
    } else if (accepted == 0 && isOnlyCutOff(config)) {
      reply.accept(
          new Refused(
              config.name()
                  + " needs no recovery: "
                  + view.waitOf(config).describe()
                  + ", or stop those nodes"));
    } else {
      run(
          List.of(config.partition()),
          accepted,
          reply,
          (found, version) ->
              reply.accept(outcome(partition, found.get(0), version, accepted != 0)));
    }
  }

  void recoverAll(OperatorMessage.RecoverAll request, Consumer<Reply> reply) {
    long accepted = request.acceptLossAt();
    Consumer<List<Integer>> go =
        partitions ->
            run(
                partitions,
                accepted,
                reply,
                (found, version) -> new Summary(version, accepted != 0).make(found, reply));
    if (accepted == 0) {
      agenda
          .walk()
          .filter(
              view.unavailable(),
              config -> !isOnlyCutOff(config),
              configs -> go.accept(configs.stream().map(Config::partition).toList()));
      return;
    }
    List<Integer> offered = recoveryDryRuns.partitionsAt(accepted);
    if (offered.isEmpty()) {
      reply.accept(outcomeUnderAnEarlierLeader(accepted));
    } else {
      go.accept(offered);
    }
  }

  private Reply outcomeUnderAnEarlierLeader(long accepted) {
    Predicate<Config> isRecovered = config -> config.forcedAt() > accepted;
    int recovered =
        accepted < 0 || !state.isLaidOut()
            ? 0
            : StatusView.count(state.placedConfigs().stream().filter(isRecovered));
    if (recovered == 0) {
      return new Refused(NO_SUCH_DRY_RUN);
    }
    int left = StatusView.count(view.unavailable().stream().filter(isRecovered.negate()));
    return new RecoveryOfAll(
        accepted,
        recovered,
        left,
        0,
        0,
        "",
        List.of(),
        "Once no partition waits, erase what the dry run named.");
  }

  /** Members that run out of the managers' sight may be saving writes. */
  private boolean isOnlyCutOff(Config config) {
    return view.waitOf(config).cause() == PartitionWait.Cause.MEMBERS_CUT_OFF;
  }

  /** What a partition saves from now on, no dry run so far has offered to give up. */
  void onReport(NodeView node) {
    if (!recoveryDryRuns.haveAllLapsed()) {
      for (int partition : node.entry().partitions()) {
        Config config = state.config(partition);
        if (config.primary().node() == node.node() && view.isServing(config)) {
          recoveryDryRuns.lapse(partition);
        }
      }
    }
  }

  private Reply outcome(int asked, Inspection found, long version, boolean accepted) {
    int number = found.config.partition();
    if (hostOf(found).equals(Member.NOBODY)) {
      return new Refused("no live node can take " + state.nameOf(number));
    }
    return accepted && !isRecovered(found, version)
        ? new Refused(hasChanged(found.config))
        : describe(asked, found, version, neededBeside(Set.of(number), view.unavailable()));
  }

  private static String hasChanged(Config config) {
    return config.name() + " has changed since the dry run; repeat it";
  }

  /** Sums up a dry run of many partitions, or its outcome. */
  private final class Summary {
    private final long version;
    private final boolean isAccepted;
    private final Set<Integer> taken = new HashSet<>();
    private final Set<Integer> silent = new TreeSet<>();
    private final Set<Integer> missingDisks = new TreeSet<>();
    private final List<Inspection> empty = new ArrayList<>();
    private final List<Inspection> withCopy = new ArrayList<>();
    private int recovered;
    private int takenPartitions;

    Summary(long version, boolean isAccepted) {
      this.version = version;
      this.isAccepted = isAccepted;
    }

    void make(List<Inspection> found, Consumer<Reply> then) {
      agenda.walk().through(found, this::add, () -> finish(then));
    }

    private void add(Inspection found) {
      int partition = found.config.partition();
      missingDisks.addAll(RecoveryStakes.missingDisks(found, state));
      if (!isAccepted || isRecovered(found, version)) {
        taken.add(partition);
        takenPartitions += found.config.partitionCount();
      }
      if (isRecovered(found, version)) {
        recovered += found.config.partitionCount();
      } else if (!isAccepted || !view.isServing(state.latest(found.config))) {
        (found.source().isEmpty() ? empty : withCopy).add(found);
        silent.addAll(found.absent());
      }
    }

    private void finish(Consumer<Reply> then) {
      List<Config> unavailable = view.unavailable();
      Set<Integer> needed = neededBeside(taken, unavailable);
      List<Recovery> sample = new ArrayList<>();
      agenda
          .walk()
          .through(
              Stream.concat(empty.stream(), withCopy.stream())
                  .limit(OperatorMessage.MAX_PAGE)
                  .toList(),
              each -> sample.add(describe(each.config.partitions().first(), each, version, needed)),
              () ->
                  then.accept(
                      new RecoveryOfAll(
                          version,
                          recovered,
                          count(empty) + count(withCopy),
                          count(empty),
                          isAccepted
                              ? 0
                              : Math.max(
                                  0, StatusView.count(unavailable.stream()) - takenPartitions),
                          MachineNames.of(silent, ", "),
                          sample,
                          RecoveryStakes.toErase(missingDisks, needed))));
    }
  }

  private static int count(List<Inspection> found) {
    return StatusView.count(found.stream().map(each -> each.config));
  }

  /** The machines whose disks may hold the last copies of other partitions. */
  private static Set<Integer> neededBeside(Set<Integer> partitions, List<Config> unavailable) {
    return unavailable.stream()
        .filter(config -> !partitions.contains(config.partition()))
        .flatMap(config -> config.nodes().stream())
        .map(NodeIds::machine)
        .collect(Collectors.toSet());
  }

  private Recovery describe(int partition, Inspection found, long version, Set<Integer> needed) {
    return new Recovery(
        partition,
        version,
        isRecovered(found, version),
        found.source().map(Member::node).orElse(NodeIds.NONE),
        found.kept().index(),
        RecoveryStakes.loss(found, state),
        RecoveryStakes.toErase(RecoveryStakes.missingDisks(found, state), needed));
  }

  private boolean isRecovered(Inspection found, long version) {
    return state.latest(found.config).forcedAt() > version;
  }

  /** Inspects the partitions, and then makes a dry run or carries out the one that is accepted. */
  private void run(
      List<Integer> partitions,
      long accepted,
      Consumer<Reply> refuse,
      ObjLongConsumer<List<Inspection>> then) {
    inspector.inspect(
        partitions,
        found -> {
          List<Integer> overdue = found.stream().flatMap(each -> each.overdue.stream()).toList();
          if (!overdue.isEmpty()) {
            refuse.accept(
                new Refused(
                    "no answer came from %s, which is up and may hold more; repeat the command, or stop it"
                        .formatted(MachineNames.of(overdue, ", "))));
          } else if (accepted == 0) {
            orders.afterFreshCommit(() -> offer(found, refuse, then));
          } else {
            agenda
                .walk()
                .filter(
                    found,
                    each -> mayForce(each, accepted),
                    due -> {
                      if (due.stream().anyMatch(this::mayBeOutdated)) {
                        forceWhileStill(
                            due, accepted, afresh -> then.accept(updated(found, afresh), accepted));
                      } else {
                        force(due, accepted, FORCE_ATTEMPTS, () -> then.accept(found, accepted));
                      }
                    });
          }
        });
  }

  /**
   * A takeover may replace the entry with which a log ended when it was inspected, and no term
   * could begin if that were the floor. So the nodes are asked again, while their partitions have
   * no primary.
   */
  private void forceWhileStill(
      List<Inspection> found, long accepted, Consumer<List<Inspection>> then) {
    List<Integer> due = found.stream().map(each -> each.config.partition()).toList();
    inBatches(
        due,
        orders::still,
        () ->
            inspector.inspect(
                due,
                afresh ->
                    force(
                        afresh,
                        accepted,
                        FORCE_ATTEMPTS,
                        () -> {
                          orders.release(due);
                          then.accept(afresh);
                        })));
  }

  /** Whether a primary may have been at work since the inspection began. */
  private boolean mayBeOutdated(Inspection found) {
    Config config = state.latest(found.config);
    NodeView primary = fleet.find(config.primary().node());
    return config.term() != found.config.term()
        || (primary != null
            && ((primary.health().isAlive() && primary.life().equals(config.primary()))
                || hasJustChanged(primary)));
  }

  private static List<Inspection> updated(List<Inspection> found, List<Inspection> afresh) {
    Map<Integer, Inspection> latest = new TreeMap<>();
    Stream.concat(found.stream(), afresh.stream())
        .forEach(each -> latest.put(each.config.partition(), each));
    return List.copyOf(latest.values());
  }

  private void offer(
      List<Inspection> found, Consumer<Reply> refuse, ObjLongConsumer<List<Inspection>> then) {
    for (Inspection each : found) {
      // Only a stream that serves can end, and its nodes then call their copies unusable.
      if (!state.hasConfig(each.config.partition())) {
        refuse.accept(new Refused(each.config.name() + " has served again"));
        return;
      }
    }
    long version = state.version();
    agenda
        .walk()
        .through(
            found,
            each -> recoveryDryRuns.add(version, each, silentMembers(each), agenda.now()),
            () -> then.accept(found, version));
  }

  private List<Integer> silentMembers(Inspection found) {
    return found.absent().stream()
        .filter(node -> found.config.member(node) != null)
        .filter(node -> fleet.find(node) == null || !fleet.isHeard(fleet.view(node)))
        .toList();
  }

  private void force(List<Inspection> found, long accepted, int attempts, Runnable then) {
    if (found.isEmpty() || attempts == 0) {
      then.run();
      return;
    }
    agenda
        .walk()
        .filter(
            found,
            each -> mayForce(each, accepted),
            due ->
                inBatches(
                    due,
                    (batch, next) -> {
                      batch.stream()
                          .filter(each -> mayForce(each, accepted))
                          .forEach(this::restart);
                      orders.afterCommit(next);
                    },
                    () -> force(due, accepted, attempts - 1, then)));
  }

  private void restart(Inspection found) {
    long version = state.latest(found.config).version();
    orders.force(found.restartFrom(hostOf(found), version, "an operator"));
  }

  /** The step calls back once its batch is committed. */
  private static <T> void inBatches(
      List<T> all, BiConsumer<List<T>, Runnable> step, Runnable then) {
    Runnable rest = then;
    for (int end = all.size(); end > 0; end -= MAX_PER_BATCH) {
      List<T> batch = all.subList(Math.max(0, end - MAX_PER_BATCH), end);
      Runnable next = rest;
      rest = () -> step.accept(batch, next);
    }
    rest.run();
  }

  private boolean mayForce(Inspection found, long accepted) {
    Config config = state.latest(found.config);
    RecoveryDryRuns.Offer offer = recoveryDryRuns.find(accepted, config.partition());
    return offer != null
        && config.partition() == found.config.partition()
        && found.overdue.isEmpty()
        && offer.standsFor(config, fleet)
        && offer.isMetBy(found.kept())
        && !isRecovered(found, accepted)
        && !view.isServing(config)
        && !hasSomeoneReturned(found);
  }

  /** A node that came too late to be inspected may hold more, and may be about to serve it. */
  private boolean hasSomeoneReturned(Inspection found) {
    return found.absent().stream()
        .map(fleet::find)
        .anyMatch(node -> node != null && node.health().isAlive() && hasJustChanged(node));
  }

  private boolean hasJustChanged(NodeView node) {
    return node.changedNanos() > agenda.now() - 2 * Inspector.CHECK_NANOS;
  }

  /** For an empty start, one of the partition's own nodes if it can be, or else the emptiest. */
  private Member hostOf(Inspection found) {
    return found
        .source()
        .or(() -> found.holdings.keySet().stream().filter(life -> !life.isLogKeeper()).findFirst())
        .or(
            () ->
                fleet.views().stream()
                    .filter(node -> node.record().isAccepting() && fleet.isInTouch(node))
                    .min(Comparator.comparingInt(node -> node.entry().partitionCount()))
                    .map(NodeView::life))
        .orElse(Member.NOBODY);
  }
}
