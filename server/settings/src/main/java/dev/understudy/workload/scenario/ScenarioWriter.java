package dev.understudy.workload.scenario;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns a scenario into TOML, leaving out the defaults that a reader need not know. */
final class ScenarioWriter {
  private final StringBuilder out = new StringBuilder();

  private ScenarioWriter() {}

  static String write(Scenario scenario) {
    ScenarioWriter writer = new ScenarioWriter();
    writer.fleet(scenario.fleet());
    writer.traffic(scenario.workload());
    writer.named("[settings]", scenario.settings().values(), ScenarioKeys.SETTINGS::get);
    scenario.bursts().forEach(writer::burst);
    scenario.faults().forEach(writer::fault);
    writer.named("[expect]", scenario.expect(), name -> Form.real(0, Double.MAX_VALUE));
    writer.origin(scenario.origin());
    return writer.out.substring(1);
  }

  private void fleet(Fleet fleet) {
    header("[fleet]");
    always(ScenarioKeys.NODES, (long) fleet.nodes());
    always(ScenarioKeys.RACKS, (long) fleet.racks());
    put(ScenarioKeys.ZONES, (long) fleet.zones());
    always(ScenarioKeys.MANAGERS, (long) fleet.managers());
    always(ScenarioKeys.PARTITIONS, (long) fleet.partitions());
    put(ScenarioKeys.REPLICAS, (long) fleet.replicas());
    put(ScenarioKeys.LOOPS, (long) fleet.loops());
    put(ScenarioKeys.NETWORK, fleet.networkMbit());
    put(ScenarioKeys.UPLINK, fleet.rackUplinkMbit());
    put(ScenarioKeys.LATENCY, fleet.latencyNanos());
    put(ScenarioKeys.ZONE_LATENCY, fleet.zoneLatencyNanos());
    put(ScenarioKeys.DISK_SYNC, fleet.diskSyncNanos());
    put(ScenarioKeys.DISK_RATE, fleet.diskMbPerSecond());
    put(ScenarioKeys.BALLAST, fleet.ballastBytes());
    put(ScenarioKeys.DISK_SIZE, fleet.diskSizes());
  }

  private void traffic(Traffic traffic) {
    header("[workload]");
    always(ScenarioKeys.USERS, (long) traffic.users());
    put(ScenarioKeys.ZIPF, traffic.zipf());
    always(ScenarioKeys.CLIENTS, (long) traffic.clients());
    if (traffic.inFlight() > 0) {
      always(ScenarioKeys.IN_FLIGHT, (long) traffic.inFlight());
    } else {
      always(ScenarioKeys.RATE, traffic.rate());
    }
    put(ScenarioKeys.TIMEOUT, traffic.timeoutNanos());
    always(ScenarioKeys.WARMUP, traffic.warmupNanos());
    always(ScenarioKeys.DURATION, traffic.durationNanos());
    put(
        ScenarioKeys.BODY_BYTES,
        List.of((long) traffic.minBodyBytes(), (long) traffic.maxBodyBytes()));
    put(ScenarioKeys.MIX, traffic.mix());
    put(ScenarioKeys.KEEP, (long) traffic.keep());
    put(ScenarioKeys.PRELOAD, (long) traffic.preload());
  }

  private void origin(Origin origin) {
    if (!origin.equals(Origin.NONE)) {
      header("[origin]");
      put(ScenarioKeys.SERVICE, origin.service());
      put(ScenarioKeys.SERVICE_SETTINGS, origin.settings());
      put(ScenarioKeys.CALLS, origin.calls());
    }
  }

  private void burst(Burst burst) {
    header("[[burst]]");
    always(ScenarioKeys.AT, burst.atNanos());
    always(ScenarioKeys.BURST_FOR, burst.forNanos());
    always(ScenarioKeys.RATE, burst.rate());
    always(ScenarioKeys.BURST_USERS, (long) burst.users());
  }

  private void fault(Fault fault) {
    header("[[fault]]");
    always(ScenarioKeys.AT, fault.atNanos());
    always(ScenarioKeys.DO, fault.kind());
    always(ScenarioKeys.TARGET, fault.target());
    put(ScenarioKeys.FOR, fault.forNanos());
    switch (fault.kind()) {
      case CUT -> {
        always(ScenarioKeys.FROM, fault.from());
        put(ScenarioKeys.ONE_WAY, fault.oneWay());
      }
      case RESTART -> put(ScenarioKeys.RESTART_REBOOTS, fault.reboot());
      case ROLLBACK -> {
        always(ScenarioKeys.TO, fault.toNanos());
        put(ScenarioKeys.ROLLBACK_REBOOTS, fault.reboot());
      }
      case BAD_NETWORK -> {
        put(ScenarioKeys.LOSS, fault.loss());
        put(ScenarioKeys.DELAY, fault.delayNanos());
      }
      case SLOW_DISK -> always(ScenarioKeys.SYNC, fault.syncNanos());
      case SLOW_STORE -> always(ScenarioKeys.EACH, fault.delayNanos());
      case CLOCK_DRIFT -> always(ScenarioKeys.PPM, fault.ppm());
      case CLOCK_JUMP -> always(ScenarioKeys.BY, fault.byNanos());
      case REPEATED_PAUSES -> {
        always(ScenarioKeys.GAP, fault.pauses().gapNanos());
        always(ScenarioKeys.SHORTEST, fault.pauses().shortestNanos());
        always(ScenarioKeys.LONGEST, fault.pauses().longestNanos());
        put(ScenarioKeys.TOGETHER, fault.pauses().together());
      }
      default -> {}
    }
  }

  @SuppressWarnings("unchecked") // Each value was read by the form that now writes it.
  private void named(
      String header, Map<String, ?> values, Function<String, @Nullable Form<?>> forms) {
    if (!values.isEmpty()) {
      header(header);
    }
    values.forEach(
        (name, value) ->
            always(
                new ScenarioKey<>(
                    name, (Form<Object>) Objects.requireNonNull(forms.apply(name)), value),
                value));
  }

  private void header(String text) {
    out.append('\n').append(text).append('\n');
  }

  private <T> void put(ScenarioKey<T> key, T value) {
    if (!value.equals(key.otherwise())) {
      always(key, value);
    }
  }

  private <T> void always(ScenarioKey<T> key, T value) {
    out.append(key.name()).append(" = ").append(key.form().writer().apply(value)).append('\n');
  }
}
