package dev.understudy.manager.serve;

import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.RebuiltState;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.service.schema.Schema;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** What an operator is told before consenting to a recovery. */
final class RecoveryStakes {
  private RecoveryStakes() {}

  /** What it would give up. */
  static String loss(Inspection found, ClusterState state) {
    Config config = found.config;
    List<String> sentences = new ArrayList<>();
    if (config.stream() != null) {
      sentences.add("This is for ALL of %s, which have one log.".formatted(config.name()));
    }
    sentences.add(
        found
            .source()
            .map(source -> goingOnFrom(source, found))
            .orElse("No live node has a usable copy: it would start EMPTY, losing every write."));
    if (found.source().filter(source -> found.of(source).hasUnreadRows()).isPresent()) {
      sentences.add(
          "Some rows of that copy cannot be read, so earlier writes may be lost too. Calls, timers and messages that need those rows would not run.");
    }
    if (found.source().isPresent()
        && found.kept().term() < config.forcedAt()
        && !found.kept().equals(config.evidence().floor())) {
      sentences.add(
          "That copy is older than the last recovery, and may bring back writes that it gave up.");
    }
    if (!found.absent().isEmpty()) {
      sentences.add(
          "No answer came from %s, which may hold more; whatever is there would be discarded. Make sure that it is down, and not only cut off from the managers."
              .formatted(MachineNames.of(found.absent(), ", ")));
    }
    List<Integer> displaced = PartitionWait.withoutTheirDisks(config.partition(), state);
    if (!displaced.isEmpty()) {
      sentences.add(
          "Later writes may be on the disk that %s had before; if it was only not mounted, restart with it instead."
              .formatted(MachineNames.of(displaced, " or ")));
    }
    if (RebuiltState.isUnledSinceRebuild(config) || state.doubts().awaitsAnyone()) {
      sentences.add(
          "The managers may have forgotten where it went last, so any node that is down may hold more.");
    }
    if (Schema.decode(state.enabledSchema()).hasOutbox()) {
      sentences.add(
          "Of the lost writes' messages, those that have arrived would keep their effect and the others would be lost; a write that is made again sends them again. Messages that it had received in the lost entries would be lost too, unless their senders still hold them.");
    }
    return String.join(" ", sentences);
  }

  private static String goingOnFrom(Member source, Inspection found) {
    Config config = found.config;
    if (found.remnantSource().isPresent()) {
      return "It would go on from what %s still holds of %d of its %d partitions from before a regrouping. Every later write would be lost, and any other partition would start EMPTY."
          .formatted(
              NodeIds.processName(source.node()),
              found.remnantOf(source).partitions(),
              config.partitions().size());
    }
    boolean wasMember =
        config.isComplete(source.node())
            && found.kept().index() >= config.evidence().floor().index();
    return "It would go on from the copy on %s, with the log that ends at entry %d. Every write acknowledged after that entry would be lost."
            .formatted(NodeIds.processName(source.node()), found.kept().index())
        + (wasMember
            ? " There is none, unless that node's disk or a manager's was damaged or restored from an image."
            : "");
  }

  /** The nodes that are away, or run without the disks that they had. */
  static List<Integer> missingDisks(Inspection found, ClusterState state) {
    List<Integer> nodes = new ArrayList<>(found.absent());
    nodes.addAll(PartitionWait.withoutTheirDisks(found.config.partition(), state));
    return nodes;
  }

  /**
   * What could bring the given-up history back with nothing to show it.
   *
   * @param needed the machines of other partitions that are unavailable
   */
  static String toErase(Collection<Integer> missingDisks, Set<Integer> needed) {
    List<Integer> nodes = new ArrayList<>(missingDisks);
    List<Integer> kept =
        nodes.stream().filter(node -> needed.contains(NodeIds.machine(node))).distinct().toList();
    nodes.removeAll(kept);
    return "After the recovery, erase every earlier image of a manager's or a node's disk, and the disk of any manager that is away."
        + (nodes.isEmpty()
            ? ""
            : " Erase the missing disks of %s too, unless they rejoin first."
                .formatted(MachineNames.of(nodes, ", ")))
        + " Started together, they would serve the old history, and nothing could tell."
        + (kept.isEmpty()
            ? ""
            : " But KEEP the disks and images of %s while other partitions wait for them."
                .formatted(MachineNames.of(kept, ", ")));
  }
}
