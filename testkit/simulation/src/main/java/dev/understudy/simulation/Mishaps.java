package dev.understudy.simulation;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.Monitor;
import dev.understudy.emulator.World;
import dev.understudy.env.Environment;
import dev.understudy.log.SharedLog;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.simulation.trace.Sighting;
import dev.understudy.simulation.trace.Step;
import java.time.Duration;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Judges how processes end and what they complain of: only a fault that explains it is an excuse.
 */
final class Mishaps implements Monitor {
  private static final int STACK_FRAMES = 6;
  private static final String REFOUNDED = "the managers were rebuilt from ";

  private final World world;
  private final Cluster cluster;
  private final Watch watch;
  private final Harms harms;
  private final Alarms alarms;
  private final boolean tracing;

  /** Null unless the scenario has two builds. */
  @Nullable Upgrades upgrades;

  Mishaps(World world, Cluster cluster, Watch watch, Harms harms, boolean tracing) {
    this.harms = harms;
    this.world = world;
    this.cluster = cluster;
    this.watch = watch;
    this.tracing = tracing;
    alarms =
        new Alarms(
            cluster, watch.checkers.configurations(), () -> watch.hasClockJumps, watch.deployment);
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
    watch.line(nanos, machine.name(), partition, event);
  }

  @Override
  public void onEvent(Machine machine, int partition, Object event) {
    watch.witness.accept(new Sighting(machine, partition, event));
  }

  @Override
  public void onLog(long nanos, Machine machine, Environment.Level level, String message) {
    Step logged = new Step.Logged(level, message);
    watch.note(nanos, machine.name(), logged.toString());
    onEvent(machine, -1, logged);
    if ((level == Environment.Level.ALARM || message.contains(Alarms.DAMAGE_REPORT))
        && !alarms.isExplained(machine, message)) {
      watch.verdicts.broken("alarm", -1, machine + ": " + message);
    }
    if (message.contains(Channel.REFUSED_VALUE)) {
      watch.verdicts.broken("crash", -1, machine + ": " + message);
    }
    if (level == Environment.Level.ALARM && message.contains("damaged")) {
      harms.onDamageFound(machine);
    }
    if (message.startsWith(REFOUNDED)) {
      harms.managers.onRefounded(machine);
    }
    if (message.equals(SharedLog.NEW_DISK_ALARM) && hasServedSinceItsDamage(machine)) {
      watch.verdicts.broken("P4", -1, machine + " gave up its copies for damage that was old");
    }
  }

  /** The check of P4 takes any damage that comes to light for a harm, so it cannot see this. */
  private boolean hasServedSinceItsDamage(Machine machine) {
    Host host = cluster.hostOf(machine);
    return host != null && host.damagedNanos < watch.boots(machine).registeredBootNanos;
  }

  @Override
  public void onHalt(long nanos, Machine machine, String reason) {
    watch.note(nanos, machine.name(), "HALT " + reason);
    Host host = cluster.hostOf(machine);
    Upgrades operator = upgrades;
    if (host != null && operator != null && reason.contains(Levels.TOO_OLD)) {
      world.after(Duration.ZERO, () -> operator.onRefused(host));
    } else if (host != null && (host.hasReasonToHalt() || Removals.explainHalt(host, reason))) {
      world.after(Duration.ZERO, host::onHalted);
    } else {
      watch.verdicts.broken("halt", -1, machine + ": " + reason);
    }
  }

  @Override
  public void onCrash(long nanos, Machine machine, Throwable thrown) {
    watch.note(nanos, machine.name(), "CRASH " + thrown);
    watch.verdicts.broken("crash", -1, machine + ": " + describe(thrown));
  }

  /** On one line, with the first few frames. */
  static String describe(Throwable thrown) {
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
