package dev.understudy.simulation.audit;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.env.Environment;
import dev.understudy.env.Work;
import dev.understudy.protocol.Activity;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Observer;
import dev.understudy.service.BoundService;
import dev.understudy.service.Service;
import dev.understudy.settings.Tuning;
import dev.understudy.simulation.Deployment;
import dev.understudy.simulation.Host;
import dev.understudy.simulation.check.ArchiveCheck;
import dev.understudy.simulation.check.Checkers;
import dev.understudy.simulation.check.KeysInOrder;
import dev.understudy.simulation.check.Rules;
import dev.understudy.simulation.check.Verdicts;
import dev.understudy.simulation.trace.Narrator;
import dev.understudy.simulation.trace.Timeline;
import dev.understudy.simulation.trace.Trace;
import dev.understudy.simulation.trace.TracedEvent;
import dev.understudy.workload.scenario.Fault;
import dev.understudy.workload.scenario.Fleet;
import dev.understudy.workload.scenario.Scenario;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes what processes do on to the checkers, the report's counts, the trace and the timeline. */
public final class ProcessObserver {
  public final Verdicts verdicts;
  public final Checkers checkers;
  public final Deployment deployment;

  /** Whether a clock has jumped so far. */
  public boolean hasClockJumps;

  /** Null unless the run makes backups. */
  public final @Nullable ArchiveCheck archive;

  final LongAdder copies = new LongAdder();
  final LongAdder copiedBytes = new LongAdder();
  final LongAdder managerMessages = new LongAdder();

  /** Hears each event while the run is traced. */
  public Consumer<TracedEvent> witness = tracedEvent -> {};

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

  public ProcessObserver(
      World world,
      Scenario scenario,
      BoundService service,
      boolean recordsInputs,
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
                scenario.settings().count("min_copies", 1),
                (long)
                    (2e3
                        * fleet.partitions()
                        * fleet.ballastBytes()
                        / Math.min((double) fleet.diskMbPerSecond(), fleet.networkMbit() / 8.0))),
            this::describe,
            world::nanos,
            verdicts);
    if (Tuning.policy(scenario.settings()).streamsPerLoop() > 0) {
      checkers.expectRegroupings();
    }
    archive =
        scenario.settings().flag("backup", false)
            ? new ArchiveCheck(fleet.partitions(), checkers, verdicts)
            : null;
    deployment =
        new Deployment(
            service,
            recordsInputs,
            scenario.settings().flag("misbehaving", false),
            scenario.settings().flag("early_reads", false),
            new CallWatch(service, Tuning.state(scenario.settings()).calls().timeNanos()),
            checkers::survives);
  }

  public void onFault(Fault fault, List<Host> servers) {
    if (fault.kind() == Fault.Kind.CLOCK_DRIFT) {
      checkers.time().onDrift(fault.ppm());
    } else if (fault.kind() == Fault.Kind.CLOCK_JUMP) {
      hasClockJumps = true;
      servers.forEach(host -> checkers.time().onJump(host.name, fault.byNanos() / 1_000_000));
    }
  }

  public Service service(Machine machine) {
    return deployment.service(machine);
  }

  public Observer observer(int node, Machine machine, Environment env) {
    return new Relay(checkers.observer(node, machine), machine, env);
  }

  Boots boots(Machine machine) {
    return bootsByMachine.computeIfAbsent(machine.name(), name -> new Boots());
  }

  public void onRunning(String process, boolean running) {
    line(world.nanos(), process, -1, running ? "started" : "stopped");
    if (timeline != null) {
      timeline.onRunning(world.nanos(), process, running);
    }
  }

  /** Something rare enough for the timeline too. */
  public void note(String process, String text) {
    note(world.nanos(), process, text);
  }

  void note(long nanos, String process, String text) {
    line(nanos, process, -1, text);
    if (timeline != null) {
      timeline.onNote(nanos, process, -1, text);
    }
  }

  public void line(long nanos, String process, int partition, String text) {
    if (trace != null) {
      trace.add(nanos, process, partition, text);
    }
  }

  private String describe(Entry entry) {
    return Narrator.describe(deployment.latest().description(), entry);
  }

  private void draw(Machine machine, BiConsumer<Timeline, Long> drawing) {
    long nanos = machine.trueNanos();
    machine.tell(() -> drawing.accept(Objects.requireNonNull(timeline), nanos));
  }

  private final class Relay extends Narrator {
    private final Observer checks;
    private final Machine machine;
    private final Environment env;
    private final Boots boots;
    private final KeysInOrder keys = new KeysInOrder(service);

    Relay(Observer checks, Machine machine, Environment env) {
      super(
          env,
          machine.name(),
          ProcessObserver.this::describe,
          timeline == null ? null : drawing -> draw(machine, drawing),
          env::nanos);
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
      super.onConfigured(config);
    }

    @Override
    public void onOpened(Member life) {
      checks.onOpened(life);
      super.onOpened(life);
    }

    @Override
    public void onStopped() {
      checks.onStopped();
      super.onStopped();
    }

    @Override
    public void onReset(int partition, long baseIndex, long baseTerm) {
      checks.onReset(partition, baseIndex, baseTerm);
      super.onReset(partition, baseIndex, baseTerm);
    }

    @Override
    public void onRemoved(int partition) {
      checks.onRemoved(partition);
      super.onRemoved(partition);
    }

    @Override
    public void onLogged(int partition, long index, long term) {
      checks.onLogged(partition, index, term);
      super.onLogged(partition, index, term);
    }

    @Override
    public void onCommitted(Config config, long index, long entryTerm) {
      super.onCommitted(config, index, entryTerm);
      checks.onCommitted(config, index, entryTerm);
      if (archive != null) {
        long nanos = machine.trueNanos();
        EntryId entry = new EntryId(entryTerm, index);
        machine.tell(
            config.stream() == null
                ? () -> archive.onCommitted(config.partition(), entry, nanos)
                : () -> archive.onStreamCommitted(config.partition(), entry, nanos));
      }
    }

    @Override
    public void onRead(int partition, long term, long index, boolean leased) {
      super.onRead(partition, term, index, leased);
      checks.onRead(partition, term, index, leased);
    }

    @Override
    public void onApplied(int partition, Entry entry, CallMessage.Status status, byte[] result) {
      super.onApplied(partition, entry, status, result);
      env.did(Work.WRITE);
      deployment.onApplied(partition, entry, machine.trueNanos());
      checks.onApplied(partition, entry, status, result);
      String disorder = keys.objectionTo(partition, entry);
      if (disorder != null) {
        machine.tell(() -> verdicts.broken("P2", partition, disorder));
      }
      if (archive != null) {
        machine.tell(() -> archive.onApplied(partition, entry));
      }
    }

    @Override
    public void onParked(int partition, long term) {
      keys.onParked(partition, term);
    }

    @Override
    public void onRenumbered(int partition, long index, long laterIndex) {
      keys.onRenumbered(partition, index, laterIndex);
    }

    @Override
    public void onStreamApplied(int stream, Entry entry) {
      checks.onStreamApplied(stream, entry);
      if (archive != null) {
        long nanos = machine.trueNanos();
        machine.tell(() -> archive.onStreamApplied(stream, entry, nanos));
      }
    }

    @Override
    public void onRole(int partition, long term, Activity role) {
      checks.onRole(partition, term, role);
      boots.registeredBootNanos = boots.bootNanos;
      env.did(Work.ROLE);
      super.onRole(partition, term, role);
    }

    @Override
    public void onCopied(int partition, long bytes) {
      checks.onCopied(partition, bytes);
      copies.increment();
      copiedBytes.add(bytes);
      super.onCopied(partition, bytes);
    }

    @Override
    public void onManagerMessages(int count) {
      managerMessages.add(count);
    }
  }
}
