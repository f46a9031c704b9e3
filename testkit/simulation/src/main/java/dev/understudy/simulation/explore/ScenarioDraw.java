package dev.understudy.simulation.explore;

import dev.understudy.emulator.SeededRandom;
import dev.understudy.workload.scenario.Burst;
import dev.understudy.workload.scenario.Fault;
import dev.understudy.workload.scenario.ReportNumbers;
import dev.understudy.workload.scenario.Scenario;
import dev.understudy.workload.scenario.ScenarioException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Draws a small fleet, settings, a workload and faults from a seed. Each choice is often extreme,
 * because a bug that needs a tiny segment and a hot key never shows at middling values.
 */
final class ScenarioDraw {
  /** After the faults, long enough for P4 to be judged. */
  private static final long LIVENESS_MILLIS = 16_000;

  /** Several times what the busiest seeds take. A storm would otherwise exhaust the memory. */
  private static final long MOST_EVENTS = 2_000_000;

  /** Tests and planted bugs rely on what these stand for. */
  private static final long LAST_SEED_WITHOUT_CONSUMERS = 1000;

  /** Tests and planted bugs rely on what the seeds up to here draw, so new draws begin after it. */
  static final long LAST_GUARDED_SEED = 10_000;

  private static final double ANY_NUMBER = 1e9;

  private final Dice dice;
  private Scenario scenario;

  private ScenarioDraw(long seed, Scenario base) {
    dice = new Dice(SeededRandom.mix(seed, 1));
    scenario = base;
  }

  /**
   * A base scenario keeps its fleet, workload and own faults, and gets more faults drawn. One from
   * a real cluster is varied instead, and with every fourth seed gets more, and made-up calls.
   */
  static Scenario draw(long seed, @Nullable Scenario base, boolean inbox) {
    if (base == null || !base.origin().isReal()) {
      if (base != null) {
        requireFaultsInTime(base);
      }
      return withGapsAllowed(drawOn(seed, base, inbox));
    }
    Scenario varied = Variation.of(base, seed);
    return withGapsAllowed(
        seed % 4 == 0 ? drawOn(seed, varied.with("workload.rate", 100), inbox) : varied);
  }

  /**
   * Drawn faults may leave a partition out of reach for good, or end a run in an excused loss. P4
   * still fails a read-back that was owed its answer, and P1 sees a loss without one.
   */
  private static Scenario withGapsAllowed(Scenario drawn) {
    return drawn
        .withLimit(ReportNumbers.UNREAD_KEYS, ANY_NUMBER)
        .withLimit(ReportNumbers.UNFIRED_FAULTS, drawn.faults().size());
  }

  /** A report cannot tell the file's faults from the drawn ones, which need not all fire. */
  private static void requireFaultsInTime(Scenario base) {
    if (!base.expect().containsKey(ReportNumbers.UNFIRED_FAULTS)
        && base.faults().stream()
            .anyMatch(fault -> fault.atNanos() > base.workload().durationNanos())) {
      throw new ScenarioException(
          "a fault comes after the workload's duration, and would never happen");
    }
  }

  private static Scenario drawOn(long seed, @Nullable Scenario base, boolean inbox) {
    ScenarioDraw draw = new ScenarioDraw(seed, base == null ? Scenario.parse("") : base);
    long stormMillis = draw.dice.pick(3000, 6000, 12_000, 20_000);
    // Dice of its own, so that every other seed stands for the same scenario with or without this.
    Dice fate = new Dice(SeededRandom.mix(seed, 2));
    boolean disaster = base == null && inbox && fate.oneIn(6);
    Dice again = new Dice(SeededRandom.mix(seed, 181));
    boolean recurs = disaster && again.oneIn(4);
    if (disaster) {
      stormMillis = (recurs ? 2 : 1) * Disasters.LONGEST_MILLIS;
    } else if (fate.oneIn(60)) {
      stormMillis = FaultDraw.LONG_ABSENCE_MILLIS + 9000;
    }
    if (base == null) {
      draw.fleet();
      draw.settings();
      draw.workload(stormMillis, inbox);
    } else {
      stormMillis = Math.max(1000, base.workload().durationNanos() / 1_000_000 - LIVENESS_MILLIS);
    }
    if (disaster || (base == null && inbox && fate.oneIn(4))) {
      draw.set("settings.recover", true);
    }
    if (base == null
        || (base.faults().isEmpty() && !base.settings().values().containsKey("disk_faults"))) {
      draw.set("settings.disk_faults", disaster ? "noticeable" : "spare_one");
    }
    if (base == null && inbox && new Dice(SeededRandom.mix(seed, 77)).oneIn(4)) {
      draw.set("settings.misbehaving", true);
    }
    if (base == null
        && seed > LAST_GUARDED_SEED
        && !new Dice(SeededRandom.mix(seed, 851)).oneIn(4)) {
      draw.set("settings.early_reads", true);
    }
    if (base == null && inbox && new Dice(SeededRandom.mix(seed, 80)).oneIn(4)) {
      draw.set("settings.backup", true);
    }
    if (base == null) {
      draw.set("settings.workers", new Dice(SeededRandom.mix(seed, 78)).pick(1, 2, 3, 5));
    }
    Dice ages = new Dice(SeededRandom.mix(seed, 142));
    if (base == null && ages.oneIn(10)) {
      draw.set("settings.log_age", ages.pick("2s", "10s", "30s"));
    }
    Dice links = new Dice(SeededRandom.mix(seed, 79));
    if (base == null && inbox && links.oneIn(40)) {
      draw.slowLinks(links);
    }
    if (base == null && inbox) {
      draw.inboxState(new Dice(SeededRandom.mix(seed, 81)));
      if (draw.hasSmallInboxes() && new Dice(SeededRandom.mix(seed, 120)).oneIn(4)) {
        draw.set("settings.inbox_events", true);
      } else {
        draw.messages(new Dice(SeededRandom.mix(seed, 100)));
      }
      if (draw.hasSmallInboxes() && new Dice(SeededRandom.mix(seed, 180)).oneIn(disaster ? 2 : 6)) {
        draw.scenario = withAllFeatures(draw.scenario);
        if (seed > LAST_GUARDED_SEED && new Dice(SeededRandom.mix(seed, 690)).oneIn(2)) {
          draw.set("settings.inbox_services", true);
        }
      }
      if (seed > LAST_SEED_WITHOUT_CONSUMERS
          && draw.scenario.settings().flag("inbox_events", false)
          && new Dice(SeededRandom.mix(seed, 250)).oneIn(2)) {
        draw.set("settings.consumers", true);
      }
      if (seed > LAST_GUARDED_SEED && new Dice(SeededRandom.mix(seed, 260)).oneIn(3)) {
        draw.set("settings.erasures", true);
      }
    }
    if (base == null) {
      draw.sparseNodes(seed);
      draw.scenario = StreamDraw.withRegroupings(StreamDraw.addTo(draw.scenario, seed), seed);
      draw.coldData(seed);
    }
    Scenario drawn = draw.scenario;
    List<Fault> faults = new ArrayList<>(drawn.faults());
    faults.addAll(new FaultDraw(draw.dice, drawn, stormMillis).faults());
    Dice images = new Dice(SeededRandom.mix(seed, 79));
    if (disaster && images.oneIn(4)) {
      // A cold image of the managers can pass for a clean reboot.
      faults.removeIf(fault -> fault.kind() == Fault.Kind.RESTART);
      faults.addAll(
          images.oneIn(2)
              ? Disasters.drawImagesOfManagers(images)
              : Disasters.drawBlackout(images, drawn.fleet().managers()));
      faults.sort(Comparator.comparingLong(Fault::atNanos));
    } else if (disaster && fate.oneIn(3)) {
      faults.addAll(Disasters.drawForManagers(fate, drawn.fleet().managers()));
      faults.sort(Comparator.comparingLong(Fault::atNanos));
    } else if (disaster) {
      // A disk that could mislead would keep the others from being lost.
      faults.removeIf(fault -> fault.kind() == Fault.Kind.ROLLBACK);
      faults.addAll(Disasters.draw(fate, 0));
      faults.sort(Comparator.comparingLong(Fault::atNanos));
    }
    if (recurs) {
      faults.addAll(Disasters.draw(again, Disasters.LONGEST_MILLIS));
      faults.sort(Comparator.comparingLong(Fault::atNanos));
    }
    Dice supervisor = new Dice(SeededRandom.mix(seed, 135));
    if (base == null && !disaster && drawn.fleet().replicas() > 1 && supervisor.oneIn(16)) {
      FaultDraw.addRoll(supervisor, faults, stormMillis);
    }
    Dice releases = new Dice(SeededRandom.mix(seed, 140));
    if (base == null && releases.oneIn(12)) {
      UpgradeDraw.addTo(faults, releases, drawn.fleet(), stormMillis);
    }
    Dice removals = new Dice(SeededRandom.mix(seed, 231));
    if (base == null && drawn.fleet().nodes() > drawn.fleet().replicas() && removals.oneIn(8)) {
      FaultDraw.addRemoval(removals, faults, drawn.fleet(), stormMillis);
    }
    Dice places = new Dice(SeededRandom.mix(seed, 170));
    if (base == null && !disaster && drawn.fleet().racks() >= 3 && places.oneIn(6)) {
      drawn = drawn.with("fleet.zones", places.pick(2, 3, 3));
      FaultDraw.addZoneFault(places, faults, stormMillis);
    }
    Dice hosts = new Dice(SeededRandom.mix(seed, 240));
    if (base == null && seed > LAST_GUARDED_SEED && hosts.oneIn(5)) {
      FaultDraw.addRepeatedPauses(hosts, faults, stormMillis);
    }
    Dice absences = new Dice(SeededRandom.mix(seed, 290));
    if (base == null && inbox && seed > LAST_GUARDED_SEED && absences.oneIn(6)) {
      drawn = AbsenceDraw.addTo(drawn, faults, absences, stormMillis);
    }
    // A file's limits are for its own faults, but for that on actions which are meant to go on.
    Map<String, Double> limits = new HashMap<>(drawn.expect());
    limits.keySet().retainAll(List.of(ReportNumbers.UNFINISHED_ACTIONS));
    return new Scenario(
        drawn.fleet(),
        drawn.workload(),
        drawn.settings(),
        drawn.bursts(),
        faults,
        limits,
        drawn.origin());
  }

  /** The same with an inbox that uses messages, timers and events together. */
  static Scenario withAllFeatures(Scenario drawn) {
    return drawn
        .with("settings.inbox_state", "own")
        .with("settings.inbox_messages", true)
        .with("settings.inbox_timers", true)
        .with("settings.inbox_events", true);
  }

  private void fleet() {
    int nodes = dice.pick(3, 3, 4, 4, 5, 5, 6, 7, 9);
    set("fleet.racks", 1);
    set("fleet.nodes", nodes);
    set("fleet.racks", dice.pick(1, 3, 3, nodes));
    set("fleet.managers", dice.pick(3, 3, 3, 3, 5, 1));
    set("fleet.partitions", dice.pick(1, 2, 3, 6, 12));
    set("fleet.replicas", Math.min(nodes, dice.pick(3, 3, 3, 3, 3, 2, 4)));
    set("fleet.loops", nodes <= 5 && dice.oneIn(6) ? 2 : 1);
    set("fleet.latency", dice.pick("50us", "250us", "250us", "2ms", "10ms"));
    set("fleet.disk_sync", dice.pick("100us", "1ms", "1ms", "5ms", "25ms"));
    set("fleet.ballast", dice.pick("0B", "0B", "1MB", "30MB"));
  }

  private void settings() {
    set("settings.max_events", MOST_EVENTS);
    set("settings.compare_rows", true);
    set("settings.store", dice.pick("memory", "disk"));
    set("settings.rare_branches", dice.pick(0.0, 1.0, 1.0));
    set("settings.copy_delay", dice.pick("500ms", "3s", "60s"));
    if (dice.oneIn(6)) {
      set("settings.min_copies", 2);
    }
    if (!dice.oneIn(3)) {
      int segmentKb = dice.pick(2, 8, 32);
      set("settings.segment_bytes", segmentKb + "KB");
      set("settings.checkpoint_bytes", segmentKb * dice.pick(1, 4) + "KB");
      set("settings.log_bytes", segmentKb * dice.pick(4, 16, 1000) + "KB");
    }
    if (dice.oneIn(3)) {
      set("settings.id_window", dice.pick("1s", "5s"));
    }
    if (dice.oneIn(4)) {
      set("settings.mixed_settings", true);
    }
    switch (dice.below(6)) {
      case 0 -> set("settings.lease", "0s");
      case 1 -> timing("50ms", "150ms", "200ms", "200ms");
      // Suspicion that is shorter than the lease leaves only the grace to keep reads safe.
      case 2 -> timing("100ms", "1500ms", "1700ms", "300ms");
      default -> {}
    }
  }

  /** Nodes that lack what most have: peers, a companion, a roomy cache, or quick calls. */
  private void sparseNodes(long seed) {
    Dice lacks = new Dice(SeededRandom.mix(seed, 230));
    if (lacks.oneIn(25)) {
      set("settings.min_copies", 1);
      set("fleet.replicas", 1);
    }
    if (lacks.oneIn(12)) {
      set("settings.companions", false);
    }
    if (seed % 100 >= 84) {
      set("settings.rare_branches", 1.0);
      set("settings.set_aside_call", lacks.pick("100ms", "1s"));
    }
    // Less data would fit into the smallest cache.
    if (scenario.workload().maxBodyBytes() > 100 && lacks.oneIn(2)) {
      scenario = withSmallCache(scenario);
    }
  }

  private void coldData(long seed) {
    Dice cold = new Dice(SeededRandom.mix(seed, 270));
    if (seed > LAST_GUARDED_SEED
        && "disk".equals(scenario.settings().values().get("store"))
        && cold.oneIn(4)) {
      set("settings.cold_reads", cold.pick("100us", "1ms", "3ms"));
    }
  }

  static Scenario withSmallCache(Scenario drawn) {
    return drawn.with("settings.store_cache", "512KB");
  }

  private void timing(String heartbeat, String lease, String grace, String suspicion) {
    set("settings.heartbeat", heartbeat);
    set("settings.lease", lease);
    set("settings.grace", grace);
    set("settings.suspicion", suspicion);
  }

  private void workload(long stormMillis, boolean inbox) {
    int users = dice.pick(1, 4, 20, 100);
    set("workload.users", users);
    set("workload.zipf", dice.pick(0.0, 0.9));
    set("workload.clients", dice.pick(1, 2, 3, 4));
    set(
        "workload.rate",
        stormMillis > FaultDraw.LONG_ABSENCE_MILLIS ? 10 : dice.pick(10, 40, 40, 100, 250));
    set("workload.warmup", dice.pick("0s", "1s", "2s"));
    set("workload.duration", Duration.ofMillis(stormMillis + LIVENESS_MILLIS));
    set("workload.body_bytes", List.of(16, dice.pick(16, 100, 100, 3000)));
    if (inbox) {
      set("workload.keep", dice.pick(3, 20, 1000));
    }
    if (dice.oneIn(5)) {
      long at = dice.below((int) stormMillis) * 1_000_000L;
      scenario = scenario.withBursts(List.of(new Burst(at, 200_000_000L, 3000, users)));
    }
  }

  /** Writes that take a link longer than a heartbeat, at a rate that it can carry. */
  private void slowLinks(Dice links) {
    int mbit = links.pick(20, 50, 100);
    set("fleet.network_mbit", mbit);
    set("fleet.ballast", "0B");
    set("workload.body_bytes", List.of(16, mbit * 20_000));
    set("workload.mix", Map.of("append", 1.0, "unread", 3.0));
    set("workload.rate", 3);
    set("workload.keep", 3);
    scenario = scenario.withBursts(List.of());
  }

  /**
   * A state that is saved whole at each write must stay small, and so must one that the model
   * copies.
   */
  private boolean hasSmallInboxes() {
    return scenario.workload().maxBodyBytes() <= 100 && scenario.workload().keep() <= 20;
  }

  private void inboxState(Dice kinds) {
    if (!hasSmallInboxes()) {
      return;
    } else if (kinds.oneIn(2)) {
      set("settings.inbox_state", kinds.pick("key", "heap", "heap"));
    } else if (kinds.oneIn(3)) {
      set("settings.inbox_state", "own");
    } else {
      return;
    }
    if (kinds.oneIn(2)) {
      set("settings.inbox_timers", true);
    }
  }

  private void messages(Dice mail) {
    if (hasSmallInboxes() && !scenario.settings().flag("inbox_timers", false) && mail.oneIn(3)) {
      set("settings.inbox_messages", true);
      if (mail.oneIn(4)) {
        set("settings.outbox_backlog", 2000L);
      }
    }
  }

  private void set(String key, Object value) {
    scenario = scenario.with(key, value);
  }
}
