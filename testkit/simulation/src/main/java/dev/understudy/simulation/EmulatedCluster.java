package dev.understudy.simulation;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.SeededRandom;
import dev.understudy.emulator.World;
import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.env.Identity;
import dev.understudy.env.Pacing;
import dev.understudy.env.Rights;
import dev.understudy.log.LogSettings;
import dev.understudy.manager.ClusterPlan;
import dev.understudy.manager.Manager;
import dev.understudy.manager.ManagerOptions;
import dev.understudy.node.Node;
import dev.understudy.node.NodeOptions;
import dev.understudy.node.Timing;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Rack;
import dev.understudy.protocol.Route;
import dev.understudy.protocol.operations.Span;
import dev.understudy.protocol.operations.Spans;
import dev.understudy.service.Service;
import dev.understudy.settings.Tuning;
import dev.understudy.simulation.audit.ProcessObserver;
import dev.understudy.state.DiskStore;
import dev.understudy.state.StateSettings;
import dev.understudy.workload.scenario.Fault;
import dev.understudy.workload.scenario.Fleet;
import dev.understudy.workload.scenario.ProcessId.Role;
import dev.understudy.workload.scenario.Scenario;
import dev.understudy.workload.scenario.Settings;
import dev.understudy.workload.scenario.Targets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A scenario's managers, nodes and client machines in a world, running the product's own code. */
public final class EmulatedCluster implements Targets.View {
  public final List<Host> managers = new ArrayList<>();
  public final List<Host> nodes = new ArrayList<>();
  public final List<Host> clients = new ArrayList<>();
  public final List<Address> managerAddresses;

  /** The nodes that differ from the scenario in these settings, from their next start. */
  final Map<Integer, StateSettings> ownStateSettings = new HashMap<>();

  /** The nodes that have it from their next start, whatever the scenario says. */
  final Set<Integer> withDiskStore = new TreeSet<>();

  /** The nodes that run another service than the scenario's, from their next start. */
  final Map<Integer, Service> ownServices = new HashMap<>();

  private final Queue<Spans> timelines = new ConcurrentLinkedQueue<>();
  private final World world;
  public final Scenario scenario;
  private final ProcessObserver processObserver;

  private final Map<String, Host> byMachine = new HashMap<>();
  private final List<Host> joiners = new ArrayList<>();
  private final Set<dev.understudy.workload.scenario.ProcessId> joining = new TreeSet<>();
  private final ClusterPlan plan;
  private int lastLeader = -1;

  EmulatedCluster(World world, Scenario scenario, ProcessObserver processObserver) {
    this(world, scenario, processObserver, "");
  }

  /** The prefix tells its machines from those of another cluster in the same world. */
  EmulatedCluster(World world, Scenario scenario, ProcessObserver processObserver, String prefix) {
    this.world = world;
    this.scenario = scenario;
    this.processObserver = processObserver;
    Fleet fleet = scenario.fleet();

    for (int id = 0; id < fleet.managers(); id++) {
      int manager = id;
      managers.add(
          host(
              prefix + "manager:" + id,
              Machine.NO_RACK,
              1,
              (loop, machine, env) -> startManager(manager, machine, env)));
      placeInZone(managers.get(id), fleet.zoneOfManager(id));
    }
    processObserver.checkers.followLevel(this::enabledLevel);
    managerAddresses = managers.stream().map(host -> host.loops.get(0).address()).toList();
    LogSettings log = Tuning.log(scenario.settings());
    for (int index = 0; index < fleet.nodes(); index++) {
      int node = index;
      Settings own = ownSettings(scenario.settings(), node);
      Timing timing = Tuning.timing(own);
      StateSettings state =
          Tuning.state(own)
              .withBallastBytes(fleet.ballastBytes())
              .withPageCacheBytes(own.number("cold_reads", 0) > 0 ? 0 : Long.MAX_VALUE)
              .withCacheBytes(own.number("store_cache", StateSettings.DEFAULTS.cacheBytes()));
      Host.Program program =
          (loop, machine, env) ->
              startNode(
                  new NodeOptions(
                      NodeIds.of(node, loop),
                      nodes.get(node).usedLoops,
                      new Rack(fleet.zoneOfNode(node), machine.rack()),
                      machine.address(),
                      managerAddresses,
                      timing,
                      log,
                      ownStateSettings.getOrDefault(node, state)),
                  machine,
                  env);
      nodes.add(host(prefix + "node:" + node, fleet.rackOf(node), fleet.loops(), program));
      placeInZone(nodes.get(node), fleet.zoneOfNode(node));
    }
    Targets targets = new Targets(scenario, this, new SeededRandom(0));
    for (Fault fault : scenario.faults()) {
      if (fault.kind() == Fault.Kind.JOIN) {
        targets.resolve(fault.target()).stream().forEach(joining::add);
      }
    }
    joining.stream().filter(each -> each.role() == Role.NODE).map(this::host).forEach(joiners::add);
    int firstNodes = fleet.nodes() - joiners.size();
    plan =
        Tuning.plan(
            scenario.settings(), fleet.partitions(), fleet.replicas(), firstNodes * fleet.loops());
  }

  public boolean plansStreams() {
    return plan.streams() > 0;
  }

  private int enabledLevel() {
    return managers.stream()
        .mapToInt(host -> host.manager == null ? 0 : host.manager.level())
        .max()
        .orElse(0);
  }

  private void placeInZone(Host host, int zone) {
    Fleet fleet = scenario.fleet();
    long delayNanos = Math.max(0, fleet.zoneLatencyNanos() - fleet.latencyNanos());
    host.loops.forEach(machine -> machine.placeInZone(zone, delayNanos));
  }

  private static Settings ownSettings(Settings settings, int node) {
    if (node % 2 == 0 || !settings.flag("mixed_settings", false)) {
      return settings;
    }
    Map<String, Object> values = new TreeMap<>(settings.values());
    List.of("heartbeat", "lease", "grace", "suspicion", "id_window").forEach(values::remove);
    return new Settings(values);
  }

  void start() {
    managers.forEach(Host::release);
    nodes.stream().filter(node -> !joiners.contains(node)).forEach(Host::release);
  }

  /** Whether the node is part of the first placement. */
  public boolean isFounder(Host node) {
    return joining.stream().noneMatch(each -> each.role() == Role.NODE && host(each).equals(node));
  }

  public void join(Host host) {
    if (joiners.remove(host)) {
      host.release();
    }
  }

  /** Says whether it starts now. One that a fault lets join later does not. */
  boolean startClient(Host.Program program) {
    boolean joins =
        joining.contains(
            new dev.understudy.workload.scenario.ProcessId(Role.CLIENT, clients.size()));
    Host client = host("client:" + clients.size(), Machine.NO_RACK, 1, program);
    clients.add(client);
    if (joins) {
      joiners.add(client);
    } else {
      client.release();
    }
    return !joins;
  }

  private Host host(String name, int rack, int loops, Host.Program program) {
    List<Machine> machines = new ArrayList<>();
    for (int loop = 0; loop < loops; loop++) {
      machines.add(world.add(loop == 0 ? name : name + "." + loop, rack));
    }
    Host host = new Host(world, name, machines, program, up -> processObserver.onRunning(name, up));
    machines.forEach(machine -> byMachine.put(machine.name(), host));
    return host;
  }

  /** The steps of failovers that any life of any manager has heard of. */
  List<Span> steps() {
    return timelines.stream().flatMap(each -> each.all().stream()).toList();
  }

  private Consumer<Runnable> startManager(int id, Machine machine, Environment env) {
    // An operator creates a cluster once, and never on the disk of a manager that has been lost.
    ClusterPlan init = managers.get(id).damaged ? null : plan;
    ManagerOptions options =
        new ManagerOptions(
            id,
            machine.address(),
            managerAddresses,
            init,
            Tuning.policy(scenario.settings()),
            scenario.fleet().zoneOfManager(id));
    machine.certify(new Identity(Rights.MANAGER, id));
    Manager manager =
        Manager.start(env, options, processObserver.observer(NodeIds.NONE, machine, env));
    managers.get(id).manager = manager;
    timelines.add(manager.timeline());
    EmulatedLogKeeper keeper =
        new EmulatedLogKeeper(
            machine,
            options,
            scenario.settings(),
            loop -> processObserver.observer(NodeIds.logKeeperOf(id), machine, loop));
    keeper.runBeside(manager);
    managers.get(id).logKeeper = keeper;
    return mayStop -> manager.leave(() -> keeper.stop(mayStop));
  }

  private Consumer<Runnable> startNode(NodeOptions options, Machine machine, Environment env) {
    machine.setTurnGap(scenario.settings().number("turn_gap", Pacing.DEFAULT_LONGEST_GAP_NANOS));
    if (!scenario.settings().flag("companions", true)) {
      machine.setCompanion(false);
    }
    machine.setSlowCall(scenario.settings().number("set_aside_call", 0));
    long coldNanos = scenario.settings().number("cold_reads", 0);
    if (coldNanos > 0) {
      machine.setColdReads(coldNanos);
    }
    machine.certify(new Identity(Rights.NODE, NodeIds.machine(options.node())));
    boolean onDisk =
        scenario.settings().text("store", "disk").equals("disk")
            || withDiskStore.contains(NodeIds.machine(options.node()));
    Service own = ownServices.get(NodeIds.machine(options.node()));
    Service service = own == null ? processObserver.service(machine) : own;
    Node node =
        Node.start(
            env,
            options,
            service,
            onDisk ? new DiskStore((int) scenario.settings().number("workers", 1)) : null,
            processObserver.observer(options.node(), machine, env));
    node(options.node()).nodes[NodeIds.loop(options.node())] = node;
    return node::leave;
  }

  public Host host(dev.understudy.workload.scenario.ProcessId machine) {
    List<Host> hosts =
        machine.role() == Role.NODE ? nodes : machine.role() == Role.MANAGER ? managers : clients;
    return hosts.get(machine.index());
  }

  public Host node(int node) {
    return NodeIds.isLogKeeper(node)
        ? managers.get(NodeIds.managerOf(node))
        : nodes.get(NodeIds.machine(node));
  }

  public Machine machine(int node) {
    return node(node).loops.get(NodeIds.loop(node));
  }

  public @Nullable Host hostOf(Machine machine) {
    return byMachine.get(machine.name());
  }

  public boolean isClient(Host host) {
    return clients.contains(host);
  }

  public void note(String process, String text) {
    processObserver.note(process, text);
  }

  /** A leader that has been frozen or cut off may not know yet that another has followed it. */
  @Override
  public int managerLeader() {
    for (int id = 0; id < managers.size(); id++) {
      Manager manager = managers.get(id).manager;
      if (manager != null
          && !managers.get(id).isOut()
          && managers.get(id).isRunning()
          && manager.isLeader()) {
        lastLeader = id;
      }
    }
    return lastLeader;
  }

  @Override
  public @Nullable Route route(int partition) {
    Config config = processObserver.checkers.configurations().of(partition);
    return config == null ? null : config.route();
  }
}
