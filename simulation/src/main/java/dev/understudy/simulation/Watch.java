package dev.understudy.simulation;

import dev.understudy.client.RequestId;
import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.env.Environment;
import dev.understudy.env.Work;
import dev.understudy.protocol.Activity;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Write;
import dev.understudy.service.BoundService;
import dev.understudy.service.Service;
import dev.understudy.service.Signature;
import dev.understudy.simulation.check.Checkers;
import dev.understudy.simulation.check.Rules;
import dev.understudy.simulation.check.SameEffects;
import dev.understudy.simulation.check.Verdicts;
import dev.understudy.simulation.trace.Sighting;
import dev.understudy.simulation.trace.Step;
import dev.understudy.simulation.trace.Timeline;
import dev.understudy.simulation.trace.Trace;
import dev.understudy.workload.scenario.Fleet;
import dev.understudy.workload.scenario.Scenario;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes what processes do on to the checkers, the report's counts, the trace and the timeline. */
final class Watch {
  final Verdicts verdicts;
  final Checkers checkers;
  final Deployment deployment;
  final LongAdder copies = new LongAdder();
  final LongAdder copiedBytes = new LongAdder();
  final LongAdder managerMessages = new LongAdder();

  /** Hears each event while the run is traced. */
  Consumer<Sighting> witness = sighting -> {};

  private final Map<String, Boots> bootsByMachine = new ConcurrentHashMap<>();
  private final World world;
  private final BoundService service;
  private final @Nullable Trace trace;
  private final @Nullable Timeline timeline;

  /** When a machine's processes started. Times are true ones. */
  static final class Boots {

    long bootNanos;

    /** When the latest boot began that got a role, which takes a committed registration. */
    long registeredBootNanos = -1;
  }

  Watch(
      World world,
      Scenario scenario,
      BoundService service,
      boolean checkEffects,
      @Nullable Trace trace,
      @Nullable Timeline timeline) {
    this.world = world;
    this.service = service;
    this.trace = trace;
    this.timeline = timeline;
    Fleet fleet = scenario.fleet();
    verdicts = new Verdicts(world::nanos);
    checkers =
        new Checkers(
            new Rules(
                fleet.partitions(),
                Math.min(fleet.replicas(), fleet.nodes()),
                scenario.settings().count("min_copies", 1)),
            this::describe,
            world::nanos,
            verdicts);
    deployment =
        new Deployment(service, checkEffects ? new SameEffects(this::describe, verdicts) : null);
  }

  Service service(Machine machine) {
    return deployment.service(machine);
  }

  Observer observer(int node, Machine machine, Environment env) {
    return new Relay(checkers.observer(node, machine), machine, env);
  }

  Boots boots(Machine machine) {
    return bootsByMachine.computeIfAbsent(machine.name(), name -> new Boots());
  }

  void onRunning(String process, boolean running) {
    line(world.nanos(), process, -1, running ? "started" : "stopped");
    if (timeline != null) {
      timeline.onRunning(world.nanos(), process, running);
    }
  }

  /** Something rare enough for the timeline too. */
  void note(String process, String text) {
    note(world.nanos(), process, text);
  }

  void note(long nanos, String process, String text) {
    line(nanos, process, -1, text);
    if (timeline != null) {
      timeline.onNote(nanos, process, -1, text);
    }
  }

  void line(long nanos, String process, int partition, String text) {
    if (trace != null) {
      trace.add(nanos, process, partition, text);
    }
  }

  private String describe(Entry entry) {
    Write write = entry.write();
    return write == null
        ? "an entry without a write"
        : describe(write.command())
            + " with id "
            + new RequestId(write.client(), write.sequence(), write.issuedMillis());
  }

  private String describe(byte[] command) {
    Signature method = service.description().methodOf(command);
    String arguments = method.plainArguments(command).toString();
    return method.name()
        + "("
        + Trace.shorten(arguments.substring(1, arguments.length() - 1))
        + ")";
  }

  private final class Relay implements Observer {
    private final Observer checks;
    private final Machine machine;
    private final Environment env;
    private final Boots boots;

    Relay(Observer checks, Machine machine, Environment env) {
      this.checks = checks;
      this.machine = machine;
      this.env = env;
      boots = boots(machine);
      boots.bootNanos = machine.trueNanos();
    }

    @Override
    public void onConfigured(Config config) {
      env.did(Work.CONFIGURATION);
      checks.onConfigured(config);
      if (env.tracing()) {
        env.trace(config.partition(), new Step.Configured(config));
      }
      if (timeline != null) {
        draw((lanes, nanos) -> lanes.onConfigured(nanos, machine.name(), config));
      }
    }

    @Override
    public void onOpened(Member life) {
      checks.onOpened(life);
      if (env.tracing()) {
        env.trace(-1, "runs as " + life);
      }
    }

    @Override
    public void onStopped() {
      checks.onStopped();
      env.trace(-1, "has stopped cleanly");
    }

    @Override
    public void onReset(int partition, long baseIndex, long baseTerm) {
      checks.onReset(partition, baseIndex, baseTerm);
      if (env.tracing()) {
        env.trace(partition, new Step.LogReset(baseIndex, baseTerm));
      }
    }

    @Override
    public void onRemoved(int partition) {
      checks.onRemoved(partition);
      env.trace(partition, new Step.CopyDeleted());
    }

    @Override
    public void onLogged(int partition, long index, long term) {
      checks.onLogged(partition, index, term);
      if (env.tracing()) {
        env.trace(partition, new Step.Synced(index, term));
      }
    }

    @Override
    public void onCommitted(Config config, long index, long entryTerm) {
      if (env.tracing()) {
        env.trace(config.partition(), "committed through " + index + " of term " + entryTerm);
      }
      checks.onCommitted(config, index, entryTerm);
    }

    @Override
    public void onRead(int partition, long term, long index, boolean leased) {
      if (env.tracing()) {
        env.trace(
            partition,
            "read at " + index + " in term " + term + (leased ? " on leases" : " after a round"));
      }
      checks.onRead(partition, term, index, leased);
    }

    @Override
    public void onApplied(int partition, Entry entry, CallMessage.Status status, byte[] result) {
      if (env.tracing()) {
        env.trace(partition, new Step.Applied(entry.index(), describe(entry), status));
      }
      env.did(Work.WRITE);
      deployment.onApplied(entry);
      checks.onApplied(partition, entry, status, result);
    }

    @Override
    public void onRole(int partition, long term, Activity role) {
      checks.onRole(partition, term, role);
      boots.registeredBootNanos = boots.bootNanos;
      env.did(Work.ROLE);
      if (env.tracing()) {
        env.trace(partition, new Step.Became(role, term));
      }
      if (timeline != null) {
        draw((lanes, nanos) -> lanes.onRole(nanos, machine.name(), partition, role.toString()));
      }
    }

    @Override
    public void onLease(int peer, long untilNanos) {
      if (timeline != null) {
        long left = untilNanos - env.nanos();
        draw(
            (lanes, nanos) ->
                lanes.onLease(nanos, nanos + left, machine.name(), NodeIds.processName(peer)));
      }
    }

    @Override
    public void onCopied(int partition, long bytes) {
      checks.onCopied(partition, bytes);
      copies.increment();
      copiedBytes.add(bytes);
      env.trace(partition, new Step.CopyReceived(bytes));
    }

    @Override
    public void onManagerMessages(int count) {
      managerMessages.add(count);
    }

    private void draw(BiConsumer<Timeline, Long> drawing) {
      long nanos = machine.trueNanos();
      machine.tell(() -> drawing.accept(Objects.requireNonNull(timeline), nanos));
    }
  }
}
