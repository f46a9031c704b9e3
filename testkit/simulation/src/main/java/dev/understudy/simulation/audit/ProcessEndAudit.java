package dev.understudy.simulation.audit;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.Monitor;
import dev.understudy.emulator.World;
import dev.understudy.env.Environment;
import dev.understudy.log.SharedLog;
import dev.understudy.node.keeper.LogKeeper;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.simulation.EmulatedCluster;
import dev.understudy.simulation.EmulatedLogKeeper;
import dev.understudy.simulation.Host;
import dev.understudy.simulation.faults.DiskHarms;
import dev.understudy.simulation.operators.RemovalOperator;
import dev.understudy.simulation.operators.Upgrades;
import dev.understudy.simulation.trace.Step;
import dev.understudy.simulation.trace.TracedEvent;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Judges how processes end and what they complain of: only a fault that explains it is an excuse.
 */
public final class ProcessEndAudit implements Monitor {
  private static final int STACK_FRAMES = 6;
  private static final String REFOUNDED = "the managers were rebuilt from ";

  private final World world;
  private final EmulatedCluster cluster;
  private final ProcessObserver processObserver;
  private final DiskHarms harms;
  private final Alarms alarms;
  private final boolean tracing;

  /** Null unless the scenario has two builds. */
  public @Nullable Upgrades upgrades;

  public ProcessEndAudit(
      World world,
      EmulatedCluster cluster,
      ProcessObserver processObserver,
      DiskHarms harms,
      boolean tracing) {
    this.harms = harms;
    this.world = world;
    this.cluster = cluster;
    this.processObserver = processObserver;
    this.tracing = tracing;
    alarms =
        new Alarms(
            cluster,
            processObserver.checkers.configurations(),
            () -> processObserver.hasClockJumps,
            processObserver.deployment);
  }

  @Override
  public boolean tracing() {
    return tracing;
  }

  @Override
  public void onHarm(Machine machine, Harm harm) {
    harms.onHarm(machine, harm);
  }

  @Override
  public void onBootMemoryLost(Machine machine) {
    harms.onBootMemoryLost(machine);
  }

  @Override
  public void onTrace(long nanos, Machine machine, int partition, String event) {
    processObserver.line(nanos, machine.name(), partition, event);
  }

  @Override
  public void onEvent(Machine machine, int partition, Object event) {
    processObserver.witness.accept(new TracedEvent(machine, partition, event));
  }

  @Override
  public void onLog(long nanos, Machine machine, Environment.Level level, String message) {
    Step logged = new Step.Logged(level, message);
    processObserver.note(nanos, machine.name(), logged.toString());
    onEvent(machine, -1, logged);
    if ((level == Environment.Level.ALARM || message.contains(Alarms.DAMAGE_REPORT))
        && !alarms.isExplained(machine, message)) {
      processObserver.verdicts.broken("alarm", -1, machine + ": " + message);
    }
    if (message.contains(Channel.REFUSED_VALUE)) {
      processObserver.verdicts.broken("crash", -1, machine + ": " + message);
    }
    if (level == Environment.Level.ALARM && message.contains("damaged")) {
      harms.onDamageFound(machine);
    }
    if (message.startsWith(REFOUNDED)) {
      harms.managers.onRefounded(machine);
    }
    if (message.equals(SharedLog.NEW_DISK_ALARM) && hasServedSinceItsDamage(machine)) {
      processObserver.verdicts.broken(
          "P4", -1, machine + " gave up its copies for damage that was old");
    }
  }

  /** The check of P4 takes any damage that comes to light for a harm, so it cannot see this. */
  private boolean hasServedSinceItsDamage(Machine machine) {
    Host host = cluster.hostOf(machine);
    return host != null && host.damagedNanos < processObserver.boots(machine).registeredBootNanos;
  }

  @Override
  public void onHalt(long nanos, Machine machine, String reason) {
    processObserver.note(nanos, machine.name(), "HALT " + reason);
    Host host = cluster.hostOf(machine);
    Upgrades operator = upgrades;
    if (host != null && operator != null && reason.contains(Levels.TOO_OLD)) {
      world.after(Duration.ZERO, () -> operator.onRefused(host));
    } else if (host != null
        && (host.hasReasonToHalt() || RemovalOperator.explainHalt(host, reason))) {
      world.after(Duration.ZERO, host::onHalted);
    } else {
      processObserver.verdicts.broken("halt", -1, machine + ": " + reason);
    }
  }

  @Override
  public void onSideLoopHalt(long nanos, Machine machine, String reason) {
    processObserver.note(nanos, machine.name(), "its log keeper halts: " + reason);
    Host host = cluster.hostOf(machine);
    if (host != null && host.hasReasonToHalt()) {
      world.after(
          LogKeeper.RESTART_PAUSE,
          () -> Optional.ofNullable(host.logKeeper).ifPresent(EmulatedLogKeeper::start));
    } else {
      processObserver.verdicts.broken("halt", -1, machine + "'s log keeper: " + reason);
    }
  }

  @Override
  public void onCrash(long nanos, Machine machine, Throwable thrown) {
    processObserver.note(nanos, machine.name(), "CRASH " + thrown);
    processObserver.verdicts.broken("crash", -1, machine + ": " + describe(thrown));
  }

  /** On one line, with the first few frames. */
  public static String describe(Throwable thrown) {
    return thrown + describe(thrown.getStackTrace());
  }

  static String describe(StackTraceElement[] frames) {
    StringBuilder text = new StringBuilder();
    Arrays.stream(frames)
        .filter(frame -> frame.getModuleName() == null)
        .limit(STACK_FRAMES)
        .forEach(
            frame ->
                text.append(" < ")
                    .append(frame.getFileName())
                    .append(':')
                    .append(frame.getLineNumber()));
    return text.toString();
  }
}
