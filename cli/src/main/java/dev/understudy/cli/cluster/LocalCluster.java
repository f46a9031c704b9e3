package dev.understudy.cli.cluster;

import dev.understudy.cli.cluster.ClusterFile.Started;
import dev.understudy.cli.cluster.ClusterLayout.Place;
import dev.understudy.cli.support.Failure;
import dev.understudy.cli.support.Operations;
import dev.understudy.env.Address;
import dev.understudy.env.ClusterAddress;
import dev.understudy.env.Rights;
import dev.understudy.process.options.SecurityOptions;
import dev.understudy.process.options.ServiceOptions;
import dev.understudy.process.support.Json;
import dev.understudy.protocol.operations.OperatorMessage.Status;
import dev.understudy.runtime.Security;
import dev.understudy.runtime.disk.DurableFiles;
import dev.understudy.runtime.net.Ports;
import dev.understudy.workload.scenario.ProcessId;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** This machine's share of a cluster, kept in one directory. It holds that directory's lock. */
public final class LocalCluster implements AutoCloseable {
  private final Path root;
  private final FileChannel lock;
  private final boolean tethered;
  private final Map<ProcessId, LocalProcess> processes = new LinkedHashMap<>();
  private ClusterFile file;
  private @Nullable Commands commands;
  private boolean closed;
  private List<String> stateCheckOptions = List.of();

  /** Decides what the cluster should be, while the directory is locked. */
  public interface Plan {
    ClusterFile make() throws IOException;
  }

  /**
   * Tethered processes end with this JVM. The others get a session of their own, and outlive it.
   */
  public LocalCluster(Path directory, boolean tethered, Plan plan) throws IOException {
    this(directory, tethered, plan, false);
  }

  private LocalCluster(Path directory, boolean tethered, Plan plan, boolean onlyReads)
      throws IOException {
    DurableFiles.createDirectories(directory);
    root = directory.toRealPath();
    this.tethered = tethered;
    Path lockFile = root.resolve("cluster.lock");
    boolean isShared = onlyReads && Files.exists(lockFile);
    lock =
        isShared
            ? FileChannel.open(lockFile)
            : FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lock.tryLock(0, Long.MAX_VALUE, isShared) == null) {
      lock.close();
      throw new Failure("another command is working on the cluster in " + directory);
    }
    file = plan.make();
    Map<String, Long> pids =
        file.processes().stream().collect(Collectors.toMap(Started::name, Started::pid));
    for (Place place : file.shape().places()) {
      String name = place.machine().toString();
      if (!file.removed().contains(name)) {
        processes.put(place.machine(), new LocalProcess(place, root, pids.getOrDefault(name, 0L)));
      }
    }
  }

  /** Opens the cluster that a directory already holds. */
  public static LocalCluster in(Path directory) throws IOException {
    ClusterFile.read(directory);
    return new LocalCluster(directory, false, () -> ClusterFile.read(directory));
  }

  /** For {@link #stopAll}, which must work on a volume that has turned read-only. */
  public static LocalCluster toStop(Path directory) throws IOException {
    ClusterFile.read(directory);
    return new LocalCluster(directory, false, () -> ClusterFile.read(directory), true);
  }

  public Path root() {
    return root;
  }

  public synchronized ClusterLayout shape() {
    return file.shape();
  }

  /** Managers come first. */
  public List<LocalProcess> processes() {
    return List.copyOf(processes.values());
  }

  public LocalProcess process(ProcessId machine) {
    LocalProcess process = processes.get(machine);
    if (process == null) {
      throw new IllegalArgumentException(machine + " is not one of the processes in " + root);
    }
    return process;
  }

  /** The keys that the processes were given, in another role. */
  public synchronized Security security(Rights role) {
    return CommandLine.populateCommand(
            new SecurityOptions(), file.launch().security().toArray(String[]::new))
        .security(role);
  }

  public Operations operations() {
    return new Operations(shape().managerAddresses(), id(), security(Rights.OPERATOR));
  }

  /** It is 0 until the cluster has been seen up. */
  private synchronized long id() {
    String address = file.clusterAddress();
    return address == null ? 0 : ClusterAddress.idOf(Address.parseAll(address), 0);
  }

  /** Whether a majority of the managers is likely to be running. */
  public boolean shouldAnswer() {
    List<LocalProcess> managers = processes().stream().filter(each -> !each.isNode()).toList();
    long running = managers.stream().filter(LocalProcess::isRunning).count();
    // A manager that is stopped here may be needed for a majority with those of other machines.
    return processes().stream().anyMatch(LocalProcess::isRunning)
        && (running == managers.size() || 2 * running > shape().managers());
  }

  /** Whether a start would bring up a node, with this release and the present jar. */
  public boolean hasStoppedNode() {
    return processes().stream().anyMatch(each -> each.isNode() && !each.isRunning());
  }

  /** Whether the plan has other options for the service than are on record. */
  public synchronized boolean changesService() throws IOException {
    return !ClusterFile.read(root).launch().service().equals(file.launch().service());
  }

  /** Fails if the managers would refuse a node that started here now. */
  public void checkService(Operations operations) throws IOException {
    if (processes().stream().anyMatch(LocalProcess::isNode)) {
      operations.requireAdmissible(service());
    } else {
      operations.status();
    }
  }

  /** As a node that started here now would get it. */
  public synchronized ServiceOptions service() {
    return file.launch().serviceOptions();
  }

  /** The options with which such a node would get its settings. */
  public synchronized List<String> tuning() {
    return file.launch().tuning();
  }

  /** Spares the nodes that start from now on a check of their own stored states. */
  public synchronized void skipStateCheck(boolean hasPassed) {
    stateCheckOptions = List.of(hasPassed ? "--states-passed" : "--skip-state-check");
  }

  /** Starts those that are down, and returns them. If a port is taken, it starts none. */
  public synchronized List<LocalProcess> start(Collection<LocalProcess> wanted) throws IOException {
    LocalProcess.finishStops(wanted);
    List<LocalProcess> down =
        wanted.stream().filter(process -> !closed && !process.isRunning()).toList();
    commands = commands != null ? commands : new Commands(file.shape(), file.launch());
    Security security = security(Rights.OPERATOR);
    for (LocalProcess process : down) {
      addressesOf(process).forEach(address -> Ports.requireFree(security.bindable(address)));
    }
    if (!down.isEmpty()) {
      BuildCompatibility.requireWelcome(
          processes().stream().filter(LocalProcess::isRunning).toList(), shape().host(), security);
    }
    for (LocalProcess process : down) {
      Place place = process.place();
      List<String> command = new ArrayList<>(commands.java(place));
      command.addAll(commands.arguments(place, process.directory(), file.foundingNodes()));
      if (file.launch().faults()) {
        Files.createDirectories(process.faultFile().getParent());
        command.add("--faults=" + process.faultFile());
      }
      if (file.launch().recordMb() > 0) {
        command.add("--record=" + root.resolve("logs"));
        command.add("--record-mb=" + file.launch().recordMb());
      }
      if (process.isNode()) {
        command.addAll(stateCheckOptions);
      }
      if (tethered) {
        command.add("--tethered");
      }
      process.start(command, tethered);
      save(
          file.with(
              new Started(
                  process.name(),
                  place.zone(),
                  process.isNode() ? place.rack() : null,
                  process.pid(),
                  process.directory().toString(),
                  place.port(),
                  place.httpPort() == 0 ? null : place.httpPort(),
                  process.log().toString())));
      if (!tethered) {
        process.release();
      }
    }
    return down;
  }

  /** Where a process's loops listen. */
  public List<Address> addressesOf(LocalProcess process) {
    ClusterLayout shape = shape();
    return IntStream.range(0, process.isNode() ? shape.loops() : 1)
        .mapToObj(loop -> new Address(shape.host(), process.place().port() + loop))
        .toList();
  }

  /** Waits until the started processes have joined and the cluster is as wanted. */
  public Status await(
      Operations operations, List<LocalProcess> started, Predicate<Status> wanted, Duration limit)
      throws IOException {
    Set<LocalProcess> joining = new LinkedHashSet<>(started);
    Status status =
        operations.await(
            "every partition serves",
            seen ->
                joining.stream().noneMatch(process -> isExpected(process, seen))
                    && wanted.test(seen),
            limit,
            () -> {
              started.forEach(LocalProcess::requireRunning);
              joining.removeIf(LocalProcess::isReady);
            });
    synchronized (this) {
      save(file.founded(status.cluster()));
    }
    return status;
  }

  /** A manager whose seat was taken away waits to be added, and so never becomes ready. */
  private static boolean isExpected(LocalProcess process, Status status) {
    return process.isNode()
        || status.managers().stream()
            .anyMatch(seat -> seat.id() == process.place().machine().index());
  }

  /** Records the plan, which starting a process or waiting for the cluster does too. */
  public synchronized void remember() throws IOException {
    save(file);
  }

  /** Keeps a process from being started again. */
  public synchronized void forget(LocalProcess process) throws IOException {
    save(file.without(process.name()));
  }

  /** Keeps those keys of {@code --set} from being given to any process again. */
  public synchronized void forgetSettings(Set<String> keys) throws IOException {
    List<String> kept =
        file.launch().tuning().stream()
            .filter(
                option -> keys.stream().noneMatch(key -> option.startsWith("--set=" + key + "=")))
            .toList();
    save(file.with(file.shape(), file.launch().withTuning(kept)));
  }

  /** Everything acknowledged is on disk, and with all going there is nobody to hand over to. */
  public synchronized void stopAll() {
    LocalProcess.stop("KILL", processes());
  }

  private void save(ClusterFile next) throws IOException {
    file = next;
    Json.write(root.resolve(ClusterFile.NAME), next);
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    if (tethered) {
      stopAll();
    }
    lock.close();
  }
}
