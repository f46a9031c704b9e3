package dev.understudy.simulation;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.emulator.Monitor;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Nodes and managers take turns beside a last node, whose log goes bad and whose disk is then lost.
 * No other disk is harmed, so no write may be. Exploration spares such a disk. {@code
 * -Dlast.node.seeds=500} searches further.
 */
class LastNodeSearchTest {
  private static final int NODES = 4;
  private static final int TURNS = 6;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("last.node.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noWriteIsLostWithItsDisk(long seed) {
    Random dice = new Random(seed * 0x9E3779B97F4A7C15L);
    try (Story story =
        Story.withSmallLog(
            seed,
            dice.nextBoolean() ? "memory" : "disk",
            "2KB",
            "settings.log_bytes",
            "8KB",
            "fleet.nodes",
            NODES,
            "fleet.replicas",
            2,
            "fleet.ballast",
            "200GB")) {
      int last = story.primary();
      story.cluster.nodes.get(last).mayHalt = true;
      List<String> saved = new ArrayList<>(List.of("on both members"));
      story.client.append(saved.get(0));
      List<Integer> down = new ArrayList<>();
      for (int turn = 0; turn < TURNS && story.primary() == last; turn++) {
        failSecondMember(story, down);
        String text = "turn " + turn + ".";
        for (String body : List.of(text, "x".repeat(3000), "y".repeat(3000))) {
          story.client.append(body);
          saved.add(body);
        }
        spoil(story, last, text, dice);
        if (!down.isEmpty() && dice.nextBoolean()) {
          story.start(down.remove(dice.nextInt(down.size())));
        }
        story.run(ofSeconds(1 + dice.nextInt(8)));
        story.node(last).drive().heal();
      }

      story.wipe(last);
      story.start(last);
      down.forEach(story::start);
      story.run(ofSeconds(20));
      StoryOperator operator = new StoryOperator(story);
      if (operator.status().unavailable() > 0) {
        operator.recover();
      }
      assertEquals(saved, story.client.bodies());
    }
  }

  private static void failSecondMember(Story story, List<Integer> down) {
    int second = story.backups().get(0);
    if (story.config().hasLogKeeper()) {
      Host manager = story.cluster.node(second);
      manager.hold(Machine::kill);
      story.run(ofSeconds(2));
      manager.release();
    } else {
      story.stop(second, Machine::kill);
      down.add(second);
    }
  }

  /** Damages the place of that text in the log, makes it unreadable, or leaves it. */
  private static void spoil(Story story, int node, String text, Random dice) {
    int harm = dice.nextInt(3);
    Drive drive = story.node(node).drive();
    for (String file : drive.list().subMap("log-", "log.").keySet()) {
      int at = new String(drive.read(file), StandardCharsets.ISO_8859_1).indexOf(text);
      if (at >= 0 && harm == 0) {
        story.harms.onHarm(story.node(node), Monitor.Harm.DAMAGED);
        drive.flipBit(file, at);
        drive.flipBit(file, at + 1);
      } else if (at >= 0 && harm == 1) {
        drive.failSector(file, at);
      }
    }
  }
}
