package dev.understudy.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.client.Client;
import dev.understudy.client.ClientSettings;
import dev.understudy.client.Outcome;
import dev.understudy.emulator.Machine;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Member;
import dev.understudy.service.schema.Schema;
import dev.understudy.simulation.operators.Upgrades;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An idle client that was given only the first manager, while its cluster changes. */
class RunningClientTest {
  private final Story story = new Story(1, "fleet.nodes", 6);
  private final Environment env = story.world.add("idle").start();
  private final Client client =
      Client.start(
          env,
          story.cluster.managerAddresses.subList(0, 1),
          ClientSettings.DEFAULTS,
          this::keepInTouch);

  private void keepInTouch() {
    env.schedule(
        ofSeconds(4).toNanos(),
        () -> {
          client.checkTime();
          keepInTouch();
        });
  }

  @AfterEach
  void close() {
    story.close();
  }

  @Test
  void itOutlivesEveryManagerAndReplicaThatItBeganWith() {
    story.run(ofSeconds(5));
    story.cluster.managers.get(0).hold(Machine::kill);
    story.run(ofSeconds(5));
    for (Member first : story.config().members()) {
      story.stop(first.node(), Machine::kill);
      story.run(ofSeconds(1));
      story.client.append("hi");
      story.world.runUntil(() -> story.config().completeMembers() == 3, ofMinutes(15));
      story.awaitWhole(3);
    }

    List<Outcome> outcomes = new ArrayList<>();
    client.read(Story.USER, Schema.question(), (outcome, body) -> outcomes.add(outcome));
    story.run(Story.LIMIT);
    assertEquals(List.of(Outcome.OK), outcomes);
  }

  @Test
  void itHearsOfANewFeatureLevelOnItsOldConnections() {
    story.run(ofSeconds(5));
    for (Host host :
        Stream.concat(story.cluster.nodes.stream(), story.cluster.managers.stream()).toList()) {
      Upgrades.install(host, true);
      host.hold(Machine::kill);
      host.release();
      story.run(ofSeconds(10));
    }
    story.run(ofSeconds(20));

    assertEquals(Environment.BUILD_LEVEL + 1, client.level());
  }
}
