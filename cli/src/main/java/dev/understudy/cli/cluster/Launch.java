package dev.understudy.cli.cluster;

import dev.understudy.process.options.ServiceOptions;
import dev.understudy.process.options.StoreKind;
import dev.understudy.workload.scenario.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine;

/**
 * How a machine's processes are started. Unlike the {@link ClusterLayout}, most of it may change
 * between starts.
 *
 * @param coresPerNode 0 leaves the processes unpinned
 * @param heapMb a node's heap, fixed and touched at the start; 0 lets it grow, unless the node is
 *     pinned
 * @param faults whether each process obeys a fault file
 * @param recordMb how much each process records beside its log, or 0
 * @param service options for nodes, as are {@code security} and {@code tuning} for every process
 */
public record Launch(
    StoreKind store,
    int coresPerNode,
    int heapMb,
    boolean small,
    boolean faults,
    int recordMb,
    List<String> jvm,
    List<String> service,
    List<String> security,
    List<String> tuning) {
  /** The defaults, for the store that the settings choose. */
  public static Launch of(Settings settings) {
    return new Launch(
        StoreKind.of(settings), 0, 0, false, false, 0, List.of(), List.of(), List.of(), List.of());
  }

  /** Loads the service afresh, since its jar may have been overwritten. */
  public ServiceOptions serviceOptions() {
    return CommandLine.populateCommand(new ServiceOptions(), service.toArray(String[]::new));
  }

  public Launch withTuning(List<String> options) {
    return new Launch(
        store, coresPerNode, heapMb, small, faults, recordMb, jvm, service, security, options);
  }

  /** Of the groups that are replaced whole, the options that a later launch lacks. */
  public List<String> optionsMissingFrom(Launch later) {
    List<String> missing = new ArrayList<>(replaceableOptions());
    missing.removeAll(later.replaceableOptions());
    return missing;
  }

  private List<String> replaceableOptions() {
    return Stream.of(jvm.stream().map(option -> "--jvm=" + option).toList(), security, tuning)
        .flatMap(List::stream)
        .toList();
  }

  public Launch withFaults(boolean on) {
    return new Launch(
        store, coresPerNode, heapMb, small, on, recordMb, jvm, service, security, tuning);
  }
}
