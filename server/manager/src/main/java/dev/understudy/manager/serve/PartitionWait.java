package dev.understudy.manager.serve;

import dev.understudy.manager.decide.AwaitedWitnesses;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.RebuiltState;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import java.util.List;
import java.util.stream.Stream;

/**
 * Why a partition does not serve, and what ends that.
 *
 * @param absent the nodes whose return would help
 */
record PartitionWait(Cause cause, List<Integer> absent) {

  enum Cause {
    /** The members that are here have rebooted, and an absent node may hold later writes. */
    DOUBTED,
    MEMBERS_ABSENT,
    /** The members that are here have only the end of the log. */
    STATE_ABSENT,
    MEMBERS_LOST,
    /** Members run, as their peers show, but the managers do not hear them. */
    MEMBERS_CUT_OFF,
    /** The members that are here have rebooted, and another witness can no longer answer. */
    WITNESS_LOST,
    /** Witnesses have started with other disks, and their own may come back. */
    DISKS_REPLACED,
    /** The managers may run on old images, which only an absent node can rule out. */
    MANAGERS_DOUBTED,
    /** Rebuilt managers cannot rule out later members. */
    MEMBERS_UNKNOWN,

    /** Everyone is here, and their logs have shown a loss that the managers' records do not. */
    ALL_GAVE_UP,
    /** The managers hear the nodes that a takeover needs, but these do not hear each other. */
    CUT_APART,
    /** Everyone needed is here, and nobody has taken over yet. */
    NO_PRIMARY
  }

  static PartitionWait of(Config config, ClusterState state) {
    List<Integer> absent =
        config.nodes().stream().filter(node -> !isAlive(node, state)).sorted().toList();
    AwaitedWitnesses awaited = AwaitedWitnesses.by(config, state);
    List<Integer> displaced = withoutTheirDisks(config.partition(), state);
    List<Integer> unheard = state.doubts().awaitedBy(config);
    if (config.members().isEmpty() && !displaced.isEmpty()) {
      return new PartitionWait(Cause.DISKS_REPLACED, displaced);
    } else if (config.members().isEmpty()) {
      boolean rebuilt = RebuiltState.isUnledSinceRebuild(config);
      return new PartitionWait(rebuilt ? Cause.MEMBERS_UNKNOWN : Cause.MEMBERS_LOST, List.of());
    } else if (!awaited.absent().isEmpty()) {
      boolean oneIsHere = config.members().stream().anyMatch(each -> isAlive(each.node(), state));
      return new PartitionWait(oneIsHere ? Cause.DOUBTED : Cause.MEMBERS_ABSENT, awaited.absent());
    } else if (!awaited.lost().isEmpty()) {
      return displaced.containsAll(awaited.lost())
          ? new PartitionWait(Cause.DISKS_REPLACED, displaced)
          : new PartitionWait(Cause.WITNESS_LOST, List.of());
    } else if (!unheard.isEmpty()) {
      return new PartitionWait(Cause.MANAGERS_DOUBTED, unheard);
    }
    List<Integer> holders =
        Stream.concat(config.members().stream(), config.formers().stream())
            .filter(each -> !each.isLost() && !config.filling().contains(each.node()))
            .map(Member::node)
            .filter(absent::contains)
            .toList();
    boolean stateIsHere =
        config.members().stream()
            .anyMatch(each -> config.isComplete(each.node()) && !absent.contains(each.node()));
    if (config.nodes().stream()
        .allMatch(node -> NodeIds.isLogKeeper(node) || hasNoState(node, config))) {
      return new PartitionWait(Cause.ALL_GAVE_UP, List.of());
    }
    return stateIsHere || holders.isEmpty()
        ? new PartitionWait(Cause.NO_PRIMARY, List.of())
        : new PartitionWait(Cause.STATE_ABSENT, holders);
  }

  private static boolean hasNoState(int node, Config config) {
    Member former = config.former(node);
    return config.hasLogKeeper() && former != null && former.isLost() && !config.isHolder(node);
  }

  /** The displaced members that still have another disk, if their return would help. */
  static List<Integer> withoutTheirDisks(int partition, ClusterState state) {
    List<Member> displaced = state.notes(partition).displaced();
    if (state.hasConfig(partition)
        && state.config(partition).members().isEmpty()
        && displaced.stream().allMatch(Member::isLost)) {
      return List.of();
    }
    return displaced.stream()
        .filter(each -> !state.entry(each.node()).record().life().sameDisk(each))
        .map(Member::node)
        .toList();
  }

  String describe() {
    String names = MachineNames.of(absent, ", ");
    return switch (cause) {
      case DOUBTED ->
          "waiting for %s, which may hold later writes than the rebooted nodes that are up; if gone for good, run `understudy recover`"
              .formatted(names);
      case MANAGERS_DOUBTED ->
          "waiting for %s, which may know of decisions that the rebooted managers have forgotten; if gone for good, run `understudy recover`"
              .formatted(names);
      case DISKS_REPLACED ->
          "no copy is known to have every write, as %s started with an empty or other disk, or a badly damaged one; if a volume was not mounted, restart its node with it, and only if those disks are gone for good run `understudy recover`"
              .formatted(names);
      case MEMBERS_ABSENT ->
          "waiting for %s, as no member is up; if gone for good, run `understudy recover`"
              .formatted(names);
      case STATE_ABSENT ->
          "waiting for the state that is on %s; if gone for good, run `understudy recover`"
              .formatted(names);
      case MEMBERS_LOST -> "no member has an intact copy; run `understudy recover`";
      case MEMBERS_UNKNOWN ->
          "the managers were rebuilt, and cannot tell that the copies in reach have every write; start every node that there is, and then run `understudy recover`";
      case MEMBERS_CUT_OFF ->
          "the managers do not hear %s, which may be running with every write; mend the network between them"
              .formatted(names);
      case WITNESS_LOST ->
          "a copy was damaged, rolled back or written off, and the others cannot show that they have every write; run `understudy recover`";
      case ALL_GAVE_UP ->
          "no node can take over, as the copies with its state or its latest writes were lost, damaged or rolled back; start every node that there is, and then run `understudy recover`";
      case CUT_APART ->
          "no node can take over without the others, which are up but out of its reach; mend the network between them, or stop the node that is cut off and run `understudy recover`";
      case NO_PRIMARY -> StatusView.IN_A_FAILOVER + "; if that lasts, run `understudy recover`";
    };
  }

  private static boolean isAlive(int node, ClusterState state) {
    return state.entry(node).record().health().isAlive();
  }
}
