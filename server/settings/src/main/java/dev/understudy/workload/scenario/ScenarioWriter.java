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
    writer.named("[settings]", scenario.settings().values(), Keys.SETTINGS::get);
    scenario.bursts().forEach(writer::burst);
    scenario.faults().forEach(writer::fault);
    writer.named("[expect]", scenario.expect(), name -> Form.real(0, Double.MAX_VALUE));
    writer.origin(scenario.origin());
    return writer.out.substring(1);
  }

  private void fleet(Fleet fleet) {
    header("[fleet]");
    always(Keys.NODES, (long) fleet.nodes());
    always(Keys.RACKS, (long) fleet.racks());
    put(Keys.ZONES, (long) fleet.zones());
    always(Keys.MANAGERS, (long) fleet.managers());
    always(Keys.PARTITIONS, (long) fleet.partitions());
    put(Keys.REPLICAS, (long) fleet.replicas());
    put(Keys.LOOPS, (long) fleet.loops());
    put(Keys.NETWORK, fleet.networkMbit());
    put(Keys.UPLINK, fleet.rackUplinkMbit());
    put(Keys.LATENCY, fleet.latencyNanos());
    put(Keys.ZONE_LATENCY, fleet.zoneLatencyNanos());
    put(Keys.DISK_SYNC, fleet.diskSyncNanos());
    put(Keys.DISK_RATE, fleet.diskMbPerSecond());
    put(Keys.BALLAST, fleet.ballastBytes());
    put(Keys.DISK_SIZE, fleet.diskSizes());
  }

  private void traffic(Traffic traffic) {
    header("[workload]");
    always(Keys.USERS, (long) traffic.users());
    put(Keys.ZIPF, traffic.zipf());
    always(Keys.CLIENTS, (long) traffic.clients());
    if (traffic.inFlight() > 0) {
      always(Keys.IN_FLIGHT, (long) traffic.inFlight());
    } else {
      always(Keys.RATE, traffic.rate());
    }
    put(Keys.TIMEOUT, traffic.timeoutNanos());
    always(Keys.WARMUP, traffic.warmupNanos());
    always(Keys.DURATION, traffic.durationNanos());
    put(Keys.BODY_BYTES, List.of((long) traffic.minBodyBytes(), (long) traffic.maxBodyBytes()));
    put(Keys.MIX, traffic.mix());
    put(Keys.KEEP, (long) traffic.keep());
    put(Keys.PRELOAD, (long) traffic.preload());
  }

  private void origin(Origin origin) {
    if (!origin.equals(Origin.NONE)) {
      header("[origin]");
      put(Keys.SERVICE, origin.service());
      put(Keys.SERVICE_SETTINGS, origin.settings());
      put(Keys.CALLS, origin.calls());
    }
  }

  private void burst(Burst burst) {
    header("[[burst]]");
    always(Keys.AT, burst.atNanos());
    always(Keys.BURST_FOR, burst.forNanos());
    always(Keys.RATE, burst.rate());
    always(Keys.BURST_USERS, (long) burst.users());
  }

  private void fault(Fault fault) {
    header("[[fault]]");
    always(Keys.AT, fault.atNanos());
    always(Keys.DO, fault.kind());
    always(Keys.TARGET, fault.target());
    put(Keys.FOR, fault.forNanos());
    switch (fault.kind()) {
      case CUT -> {
        always(Keys.FROM, fault.from());
        put(Keys.ONE_WAY, fault.oneWay());
      }
      case RESTART -> put(Keys.RESTART_REBOOTS, fault.reboot());
      case ROLLBACK -> {
        always(Keys.TO, fault.toNanos());
        put(Keys.ROLLBACK_REBOOTS, fault.reboot());
      }
      case BAD_NETWORK -> {
        put(Keys.LOSS, fault.loss());
        put(Keys.DELAY, fault.delayNanos());
      }
      case SLOW_DISK -> always(Keys.SYNC, fault.syncNanos());
      case SLOW_STORE -> always(Keys.EACH, fault.delayNanos());
      case CLOCK_DRIFT -> always(Keys.PPM, fault.ppm());
      case CLOCK_JUMP -> always(Keys.BY, fault.byNanos());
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
                new Key<>(name, (Form<Object>) Objects.requireNonNull(forms.apply(name)), value),
                value));
  }

  private void header(String text) {
    out.append('\n').append(text).append('\n');
  }

  private <T> void put(Key<T> key, T value) {
    if (!value.equals(key.otherwise())) {
      always(key, value);
    }
  }

  private <T> void always(Key<T> key, T value) {
    out.append(key.name()).append(" = ").append(key.form().writer().apply(value)).append('\n');
  }
}
