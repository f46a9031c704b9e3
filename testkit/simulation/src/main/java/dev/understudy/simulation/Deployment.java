package dev.understudy.simulation;

import dev.understudy.api.Store;
import dev.understudy.client.RequestId;
import dev.understudy.emulator.Machine;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Write;
import dev.understudy.service.BoundService;
import dev.understudy.service.ForwardingMachine;
import dev.understudy.service.Service;
import dev.understudy.service.StateMachine;
import dev.understudy.service.Versions;
import dev.understudy.service.WrappedService;
import dev.understudy.service.call.CallPeek;
import dev.understudy.service.call.DroppedResults;
import dev.understudy.service.erasure.Fences;
import dev.understudy.service.rows.KeyedStore;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.UpgradeRules;
import dev.understudy.simulation.audit.CallWatch;
import dev.understudy.simulation.audit.ReadClockAudit;
import dev.understudy.simulation.audit.SystemCalls;
import dev.understudy.simulation.check.SystemWrites;
import dev.understudy.simulation.inboxes.MisbehavingService;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.rows.Changes;
import dev.understudy.workload.check.Finding;
import dev.understudy.workload.check.HostedMachine;
import dev.understudy.workload.check.Reruns;
import dev.understudy.workload.history.Request;
import dev.understudy.workload.scenario.Fault;
import dev.understudy.workload.scenario.Scenario;
import dev.understudy.workload.scenario.ScenarioException;
import dev.understudy.workload.scenario.Target;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The version of the service that each node starts with, and what each write ran with. */
public final class Deployment implements Reruns {
  private final List<BoundService> versions = new ArrayList<>();

  /** Whether the model needs to know what each write ran with. */
  private final boolean records;

  private final boolean isUsersOwn;
  private final boolean misbehaves;

  /** If not, each service passes for one with a cache in its fields. */
  private final boolean readsEarly;

  private final CallWatch calls;

  /** For each loop of a node by name, the true time from which it starts with the new version. */
  private final Map<String, Long> upgradeNanos = new HashMap<>();

  private final Map<Long, Inputs> bySeed = new ConcurrentHashMap<>();

  /** Without the id's date, which a client renews if it has expired unused. */
  private final Map<RequestId, Set<Applied>> byId = new ConcurrentHashMap<>();

  /** By seed, the results of the writes that have thrown. */
  private final Map<Long, byte[]> thrown = new ConcurrentHashMap<>();

  /** For each loop that has started, whether it takes calls of all the latest version's methods. */
  private final Map<Machine, Boolean> takesNewMethods = new ConcurrentHashMap<>();

  private final Set<String> erasedKeys = ConcurrentHashMap.newKeySet();
  private final ReadClockAudit readClockAudit = new ReadClockAudit();
  private final SystemCalls systemCalls = new SystemCalls();

  private final BiPredicate<Integer, EntryId> survives;

  private record Applied(int partition, EntryId entry, Inputs inputs) {}

  public Deployment(
      BoundService service,
      boolean isUsersOwn,
      boolean misbehaves,
      boolean readsEarly,
      CallWatch calls,
      BiPredicate<Integer, EntryId> survives) {
    this.survives = survives;
    this.misbehaves = misbehaves;
    this.readsEarly = readsEarly;
    this.calls = calls;
    versions.add(service);
    this.isUsersOwn = isUsersOwn;
    records = isUsersOwn || service.description().hasDueWork();
  }

  /**
   * Plans a rolling upgrade over the middle half of the workload, and gives its restarts.
   *
   * @param zeroNanos the true time from which the scenario's times count
   */
  List<Fault> rollOut(BoundService next, List<Host> nodes, Scenario scenario, long zeroNanos) {
    String objection = UpgradeRules.objectionToUpgrade(next.schema(), versions.get(0).schema());
    if (objection != null) {
      throw new ScenarioException("the new version would be refused: " + objection);
    }
    versions.add(next);
    long quarter = scenario.workload().durationNanos() / 4;
    List<Fault> restarts = new ArrayList<>();
    for (int node = 0; node < nodes.size(); node++) {
      long at = quarter + 2 * quarter / nodes.size() * node;
      nodes.get(node).loops.forEach(loop -> upgradeNanos.put(loop.name(), zeroNanos + at));
      restarts.add(Fault.of(at, Fault.Kind.RESTART, List.of(Target.parse("node:" + node)), 0));
    }
    return restarts;
  }

  /** The service for a loop of a node that starts now. */
  public Service service(Machine machine) {
    int own =
        machine.trueNanos() >= upgradeNanos.getOrDefault(machine.name(), Long.MAX_VALUE) ? 1 : 0;
    takesNewMethods.put(machine, false);
    if (versions.get(own).usesStore()) {
      return hosted(own, machine);
    }
    List<Long> kept = LongStream.rangeClosed(1, own + 1L).boxed().toList();
    return new Versions(kept, own + 1L, version -> hosted((int) version - 1, machine), () -> {});
  }

  private Service hosted(int version, Machine machine) {
    Service code =
        version == 0
            ? versions.get(0)
            : new SchemaWatch(
                versions.get(version),
                enabled -> takesNewMethods.put(machine, hasEveryMethod(enabled)));
    Service watched =
        records ? new WrappedService(code, store -> recorded(version, store, machine)) : code;
    Service acting = misbehaves ? MisbehavingService.of(watched) : watched;
    return readsEarly
        ? acting
        : new WrappedService(acting, store -> remembering(acting.open(store)));
  }

  private static StateMachine remembering(StateMachine machine) {
    return new ForwardingMachine(machine) {
      @Override
      public boolean remembersCalls() {
        return true;
      }
    };
  }

  private boolean hasEveryMethod(Schema enabled) {
    return latest().description().methods().stream()
        .allMatch(method -> enabled.counterpart(method) != null);
  }

  /** Whether some running node still refuses, or puts off, the methods that an upgrade adds. */
  boolean awaitsNewMethods() {
    return !hasEveryMethod(versions.get(0).description())
        && takesNewMethods.entrySet().stream()
            .anyMatch(loop -> loop.getKey().isRunning() && !loop.getValue());
  }

  /** Whether a call cannot run yet, for that reason. */
  boolean isEarly(byte[] call) {
    return awaitsNewMethods() && versions.get(0).description().unknownIn(call) != null;
  }

  /** Only an entry that was applied counts: a deposed primary may have run the same id in vain. */
  public void onApplied(int partition, Entry entry, long nanos) {
    entry.carried().forEach(each -> onApplied(partition, each, nanos));
    noteErasure(entry);
    Write write = entry.write();
    if (write == null || !records) {
      return;
    }
    Write named = SystemWrites.named(partition, entry);
    long seed = PartitionMachine.seedOf(entry, write);
    if (SystemCommand.isIn(write) && SystemCommand.callOf(entry) != null) {
      byte[] result = Objects.requireNonNull(entry.effect()).result();
      if (!misbehaves || !DroppedResults.is(result)) {
        // An exception is the service's own answer, here as in a client's call.
        byte[] answer = DroppedResults.is(result) ? thrown.getOrDefault(seed, result) : result;
        systemCalls.onApplied(
            named, answer, versions.get(versions.size() - 1).description(), nanos);
      }
    }
    Inputs inputs = bySeed.get(seed);
    if (inputs != null) {
      byId.computeIfAbsent(
              new RequestId(named.client(), named.sequence(), 0),
              id -> ConcurrentHashMap.newKeySet(1))
          .add(new Applied(partition, new EntryId(entry.term(), entry.index()), inputs));
    }
  }

  private void noteErasure(Entry entry) {
    byte[] call = isUsersOwn && entry.effect() != null ? SystemCommand.callOf(entry) : null;
    if (call != null) {
      Changes.forEachRow(
          entry,
          (group, name, row) -> {
            if (Fences.areKeptIn(group)) {
              erasedKeys.add(latest().description().methodOf(call).key(call));
            }
          });
    }
  }

  @Override
  public boolean mayHaveErased(String key) {
    return erasedKeys.contains(key);
  }

  /**
   * Whether a timer's or a message's call may fail. The history's check judges a user's service.
   */
  public boolean mayFailCalls() {
    return misbehaves || isUsersOwn;
  }

  /** Whether a primary may be unable to run what another version has left. */
  public boolean mayPutOffCalls() {
    return versions.size() > 1;
  }

  /** How many of the applied writes the new version ran. */
  long upgradedWrites() {
    return byId.values().stream().filter(runs -> inputsOf(runs).version() > 0).count();
  }

  @Override
  public List<BoundService> versions() {
    return versions;
  }

  @Override
  public @Nullable Inputs inputsOf(Request write) {
    RequestId id = RequestId.parse(write.id());
    Set<Applied> runs = byId.get(new RequestId(id.client(), id.sequence(), 0));
    return runs == null ? null : inputsOf(runs);
  }

  /** An id takes effect twice only around a recovery, which may keep either run. */
  private Inputs inputsOf(Set<Applied> runs) {
    return Collections.max(
            runs,
            Comparator.comparing((Applied run) -> survives.test(run.partition, run.entry))
                .thenComparingLong(run -> run.entry.term())
                .thenComparingLong(run -> run.entry.index()))
        .inputs;
  }

  @Override
  public List<Request> systemCalls(String key) {
    return systemCalls.of(key);
  }

  @Override
  public List<Finding> failedLaterCalls() {
    return systemCalls.failed();
  }

  @Override
  public boolean claim(Request write, KeyedStore model) {
    return systemCalls.claim(write, model);
  }

  @Override
  public boolean wasUndone(Request write) {
    return systemCalls.wasUndone(write);
  }

  @Override
  public LongStream timesOf(Request read) {
    return readClockAudit.of(read);
  }

  @Override
  public boolean isComplete() {
    return records;
  }

  @Override
  public CallWatch watcher() {
    return calls;
  }

  private StateMachine recorded(int version, Store store, Machine machine) {
    return new ForwardingMachine(new HostedMachine(versions.get(version).open(store), calls)) {
      @Override
      public byte[] write(byte[] command, long wallMillis, long seed) {
        bySeed.putIfAbsent(seed, new Inputs(wallMillis, seed, version));
        byte[] result = super.write(command, wallMillis, seed);
        if (!DroppedResults.isOverlong(result) && CallPeek.thrownIn(result) != null) {
          thrown.put(seed, result);
        }
        return result;
      }

      @Override
      public byte[] read(byte[] command) {
        KeyedStore keyed = (KeyedStore) store;
        readClockAudit.add(
            new String(keyed.key(), StandardCharsets.UTF_8),
            machine.trueNanos(),
            keyed.readMillis());
        return super.read(command);
      }
    };
  }
}
