package dev.understudy.simulation.explore;

import dev.understudy.emulator.SeededRandom;
import dev.understudy.workload.scenario.Scenario;
import java.util.Collections;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Draws small and uneven disks, which a burst fills, and then as many empty nodes with large ones.
 * Every fault ends. Without one no disk may fill to the last, and writes must be taken again after
 * the join. The smallest reserve still holds a few of the files that a store rewrites at once.
 */
final class SpaceDraw {
  private static final int JOIN_SECONDS = 14;
  private static final int RECOVERY_SECONDS = 30;

  private SpaceDraw() {}

  static boolean isFor(long seed) {
    return seed % 100 >= 92 && seed % 100 < 95;
  }

  static Scenario draw(long seed) {
    Dice dice = new Dice(SeededRandom.mix(seed, 1));
    int first = dice.pick(3, 3, 4, 5);
    String sizes =
        IntStream.range(0, first)
            .mapToObj(node -> "\"" + dice.pick(30, 30, 40, 100) + "MB\", ")
            .collect(Collectors.joining());
    boolean onDisk = dice.oneIn(3);
    String toml =
        """
        [fleet]
        nodes = %s
        racks = %s
        partitions = %s
        disk_size = [%s]
        [workload]
        users = 1000
        zipf = %s
        clients = 2
        rate = 20
        body_bytes = [2000, 16000]
        duration = "%ss"
        [settings]
        store = "%s"
        min_copies = %s
        segment_bytes = "128KB"
        checkpoint_bytes = "1MB"
        log_bytes = "%s"
        copy_delay = "%s"
        rare_branches = %s
        max_events = 2_000_000
        [[burst]]
        rate = 250
        for = "%ss"
        users = 1000
        [[fault]]
        at = "%ss"
        do = "join"
        target = [%s]
        """
            .formatted(
                2 * first,
                dice.pick(1, first, 2 * first),
                dice.pick(24, 48),
                sizes + String.join(", ", Collections.nCopies(first, "\"500MB\"")),
                dice.pick(0.0, 0.9),
                JOIN_SECONDS + RECOVERY_SECONDS + 5,
                onDisk ? "disk" : "memory",
                dice.pick(1, 1, 2),
                dice.pick("4MB", "1GB"),
                dice.pick("3s", "60s"),
                dice.pick(0.0, 1.0),
                JOIN_SECONDS - 1,
                JOIN_SECONDS,
                IntStream.range(first, 2 * first)
                    .mapToObj(node -> "\"node:" + node + "\"")
                    .collect(Collectors.joining(", ")));
    int faults = dice.below(3);
    for (int fault = 0; fault < faults; fault++) {
      toml += OverloadDraw.fault(dice, 1000 * (JOIN_SECONDS + 6));
    }
    Scenario drawn = StreamDraw.withRegroupings(StreamDraw.addTo(Scenario.parse(toml), seed), seed);
    // The model of a hot key would be slow.
    if (drawn.workload().zipf() == 0 && dice.oneIn(2)) {
      drawn = ScenarioDraw.withAllFeatures(drawn);
    }
    if (onDisk && dice.oneIn(2)) {
      drawn = ScenarioDraw.withSmallCache(drawn);
    }
    // A node that was away can replay more than such a reserve before the managers hear of it.
    return drawn
        .withLimit("fullest_disk_percent", faults == 0 ? 99 : 100)
        .withLimit("last_refusal_for_space_s", JOIN_SECONDS + RECOVERY_SECONDS);
  }
}
