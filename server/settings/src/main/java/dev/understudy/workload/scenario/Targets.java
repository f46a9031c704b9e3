package dev.understudy.workload.scenario;

import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.Route;
import dev.understudy.workload.scenario.ProcessId.Role;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns targets into machines at the moment a fault fires, alike in the emulator and in a drill.
 */
public final class Targets {
  private final Scenario scenario;
  private final View view;
  private final RandomGenerator random;

  /** The roles in the running cluster. */
  public interface View {
    /** The index of the leading manager, or of the last to lead, or -1. */
    int managerLeader();

    /** The partition's newest route, in node ids, or null if it has none. */
    @Nullable Route route(int partition);
  }

  /** The random stream is used only for {@code any}. */
  public Targets(Scenario scenario, View view, RandomGenerator random) {
    this.scenario = scenario;
    this.view = view;
    this.random = random;
  }

  /** The machines, sorted and each once. A role that nobody has just now adds none. */
  public List<ProcessId> resolve(List<Target> targets) {
    return targets.stream().flatMap(this::resolve).distinct().sorted().toList();
  }

  private Stream<ProcessId> resolve(Target target) {
    Fleet fleet = scenario.fleet();
    String argument = target.argument();
    return switch (target.kind()) {
      case NODE -> machines(Role.NODE, IntStream.of(Integer.parseInt(argument)));
      case CLIENT -> machines(Role.CLIENT, IntStream.of(Integer.parseInt(argument)));
      case MANAGER ->
          machines(
              Role.MANAGER,
              IntStream.of(
                  argument.equals(Target.LEADER)
                      ? view.managerLeader()
                      : Integer.parseInt(argument)));
      case RACK ->
          machines(
              Role.NODE,
              IntStream.iterate(
                  Integer.parseInt(argument),
                  node -> node < fleet.nodes(),
                  node -> node + fleet.racks()));
      case ZONE -> zone(Integer.parseInt(argument));
      case PRIMARY ->
          machines(
              Role.NODE,
              route(argument)
                  .map(Route::primary)
                  .filter(node -> node != NodeIds.NONE)
                  .mapToInt(NodeIds::machine));
      case BACKUP -> machines(Role.NODE, backups(argument).sorted().limit(1));
      case BACKUPS -> machines(Role.NODE, backups(argument));
      case ANY ->
          machines(
              Role.NODE,
              IntStream.generate(() -> random.nextInt(fleet.nodes()))
                  .distinct()
                  .limit(Math.min(Integer.parseInt(argument), fleet.nodes())));
      case NODES -> every(Role.NODE, fleet.nodes());
      case MANAGERS -> every(Role.MANAGER, fleet.managers());
      case CLIENTS -> every(Role.CLIENT, scenario.workload().clients());
      case ALL ->
          Stream.concat(every(Role.NODE, fleet.nodes()), every(Role.MANAGER, fleet.managers()));
    };
  }

  private Stream<ProcessId> zone(int zone) {
    Fleet fleet = scenario.fleet();
    return Stream.concat(
        every(Role.NODE, fleet.nodes()).filter(node -> fleet.zoneOfNode(node.index()) == zone),
        every(Role.MANAGER, fleet.managers())
            .filter(manager -> fleet.zoneOfManager(manager.index()) == zone));
  }

  private Stream<Route> route(String key) {
    return Stream.ofNullable(
        view.route(Partitioning.partitionOf(key, scenario.fleet().partitions())));
  }

  private IntStream backups(String key) {
    return route(key).flatMap(route -> route.backups().stream()).mapToInt(NodeIds::machine);
  }

  private static Stream<ProcessId> every(Role role, int count) {
    return machines(role, IntStream.range(0, count));
  }

  private static Stream<ProcessId> machines(Role role, IntStream indexes) {
    return Arrays.stream(indexes.toArray())
        .filter(index -> index >= 0)
        .mapToObj(index -> new ProcessId(role, index));
  }
}
