package dev.understudy.manager.serve;

import dev.understudy.manager.decide.Awaited;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.RebuiltState;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Why a partition does not serve, and what ends that.
 *
 * @param absent the nodes whose return would help
 */
record Wait(Cause cause, List<Integer> absent) {
  private static final int NAMED = 20;

  enum Cause {
    /** The members that are here have rebooted, and an absent node may hold later writes. */
    DOUBTED,
    MEMBERS_ABSENT,
    /** The members that are here have only the end of the log. */
    STATE_ABSENT,
    MEMBERS_LOST,
    /** The last members have started with other disks, and their own may come back. */
    DISKS_REPLACED,
    /** The managers may run on old images, which only an absent node can rule out. */
    MANAGERS_DOUBTED,
    /** The managers' disks went together with a member's, which may have known later members. */
    MEMBERS_UNKNOWN,
    /** A node has turned up with a history that rebuilt managers did not know. */
    LATECOMERS,
    /** Everyone needed is here, and nobody has taken over yet. */
    NO_PRIMARY
  }

  static Wait of(Config config, ClusterState state) {
    List<Integer> absent =
        config.nodes().stream().filter(node -> !isAlive(node, state)).sorted().toList();
    Awaited awaited = Awaited.by(config, state);
    List<Integer> displaced = withoutTheirDisks(config.partition(), state);
    List<Integer> unheard = state.doubts().awaitedBy(config);
    if (config.members().isEmpty() && !displaced.isEmpty()) {
      return new Wait(Cause.DISKS_REPLACED, displaced);
    } else if (config.members().isEmpty()) {
      boolean rebuilt = RebuiltState.isUnledSinceRebuild(config);
      return new Wait(rebuilt ? Cause.MEMBERS_UNKNOWN : Cause.MEMBERS_LOST, List.of());
    } else if (!awaited.isNobody()) {
      boolean oneIsHere = config.members().stream().anyMatch(each -> isAlive(each.node(), state));
      return new Wait(oneIsHere ? Cause.DOUBTED : Cause.MEMBERS_ABSENT, awaited.all());
    } else if (!unheard.isEmpty()) {
      return new Wait(Cause.MANAGERS_DOUBTED, unheard);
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
    return stateIsHere || holders.isEmpty()
        ? new Wait(Cause.NO_PRIMARY, List.of())
        : new Wait(Cause.STATE_ABSENT, holders);
  }

  /** The displaced members that still have another disk, if their return would help. */
  static List<Integer> withoutTheirDisks(int partition, ClusterState state) {
    List<Member> displaced = state.notes(partition).displaced();
    if (displaced.stream().allMatch(Member::isLost)) {
      return List.of();
    }
    return displaced.stream()
        .filter(each -> !state.entry(each.node()).record().life().sameDisk(each))
        .map(Member::node)
        .toList();
  }

  /** Whether it is for answers that a takeover needs, which a write-off does without. */
  boolean isForEvidence() {
    return cause == Cause.MANAGERS_DOUBTED
        || cause == Cause.DOUBTED
        || cause == Cause.MEMBERS_ABSENT;
  }

  String describe() {
    String names = names(absent, ", ");
    return switch (cause) {
      case DOUBTED ->
          "waiting for %s, which may hold later writes than the rebooted nodes that are up; if gone for good, run `understudy write-off %s`"
              .formatted(names, writeOffArguments());
      case MANAGERS_DOUBTED ->
          "waiting for %s, which may know of decisions that the rebooted managers have forgotten; if gone for good, run `understudy write-off %s`"
              .formatted(names, writeOffArguments());
      case DISKS_REPLACED ->
          "no copy is known to have every write, as %s started with an empty or other disk; if a volume was not mounted, restart its node with it, and only if those disks are gone for good run `understudy recover`"
              .formatted(names);
      case MEMBERS_ABSENT ->
          "waiting for %s, as no member is up; if gone for good, run `understudy recover`"
              .formatted(names);
      case STATE_ABSENT ->
          "waiting for the state that is on %s; if gone for good, run `understudy recover`"
              .formatted(names);
      case MEMBERS_LOST -> "no member has an intact copy; run `understudy recover`";
      case MEMBERS_UNKNOWN ->
          "the managers were rebuilt and a member's copy is gone, so the other copies may lack later writes; run `understudy recover`";
      case LATECOMERS ->
          "a node has returned with later writes than the managers knew of; start every other node that ran with it, or if one is gone for good, run `understudy recover`";
      case NO_PRIMARY -> "no node has taken over yet; if that lasts, run `understudy recover`";
    };
  }

  private String writeOffArguments() {
    return machines(absent).count() > NAMED ? "--absent" : names(absent, " ");
  }

  /** The processes of some nodes, each once, or the first of many. */
  static String names(Collection<Integer> nodes, String separator) {
    long count = machines(nodes).count();
    return machines(nodes)
            .limit(NAMED)
            .map(machine -> NodeIds.processName(NodeIds.of(machine, 0)))
            .collect(Collectors.joining(separator))
        + (count > NAMED ? " and " + (count - NAMED) + " more" : "");
  }

  static Stream<Integer> machines(Collection<Integer> nodes) {
    return nodes.stream().map(NodeIds::machine).distinct().sorted();
  }

  private static boolean isAlive(int node, ClusterState state) {
    return state.entry(node).record().health().isAlive();
  }
}
