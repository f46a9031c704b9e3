package dev.understudy.simulation;

import static dev.understudy.simulation.RestoredManagersTest.stopCleanly;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.marks.ExpectedToFail;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.machine.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A backup may be replaced only if its last entry is in the history, however far back. */
class TracedPositionTest {
  @ParameterizedTest
  @CsvSource({"true, true", "false, true", "true, false", "false, false"})
  void anEntryBeforeTheLogIsHeldUnlessEverythingWentBackToImages(boolean cold, boolean restored) {
    assertEquals(!restored, isHeldAfter(cold, restored, 0, 0));
  }

  @ParameterizedTest
  @CsvSource({
    "true, true, 0",
    "false, true, 0",
    "true, false, 0",
    "false, false, 0",
    "true, true, 40",
    "true, false, 20"
  })
  void theSameHoldsInAStream(boolean cold, boolean restored, int restarts) {
    assertEquals(!restored, isHeldAfter(cold, restored, restarts, 1));
  }

  @ParameterizedTest
  @CsvSource({"true, true, 40", "false, true, 12", "true, false, 20"})
  void laterRestartsHideNoLoss(boolean cold, boolean restored, int restarts) {
    assertEquals(!restored, isHeldAfter(cold, restored, restarts, 0));
  }

  @Test
  void aHandoverBeforeAFullRestartCastsNoDoubtInAStream() {
    assertHeldAfterAHandoverAndARestart(false);
  }

  @Test
  @ExpectedToFail(value = "the floor has not risen yet", with = "is disowned")
  void norDoesOneJustBeforeIt() {
    assertHeldAfterAHandoverAndARestart(true);
  }

  private static void assertHeldAfterAHandoverAndARestart(boolean isFloorUnheard) {
    try (Story story =
        Story.withSmallLog(1, "disk", "4KB", "fleet.partitions", 6, "settings.streams", 6)) {
      Runnable writeAll =
          () ->
              DamagedRowsTest.USERS.forEach(
                  user -> story.client.send("append", user, "x").result());
      writeAll.run();
      List<Config> saved = story.configs().toList();
      story.stop(0, Machine::kill);
      writeAll.run();
      story.start(0);
      story.await(() -> story.configs().anyMatch(each -> each.primary().node() == 0));
      Runnable heal =
          story.world.cutOneWay(isFloorUnheard ? story.nodes() : List.of(), story.managers());
      story.run(isFloorUnheard ? Duration.ZERO : ofSeconds(5));
      writeAll.run();
      story.cluster.nodes.forEach(host -> host.hold(Machine::powerLoss));
      heal.run();
      story.cluster.nodes.forEach(Host::release);
      writeAll.run();
      story.run(ofSeconds(5));

      List<Config> now = story.configs().toList();
      for (int partition = 0; partition < 6; partition++) {
        Position position = new Position(2, saved.get(partition).term());
        assertTrue(
            holds(story, now.get(partition), position), "partition " + partition + " is disowned");
      }
    }
  }

  private static boolean isHeldAfter(boolean cold, boolean restored, int restarts, int streams) {
    try (Story story = Story.withSmallLog(1, "disk", "4KB", "settings.streams", streams)) {
      List<Host> hosts =
          Stream.concat(story.cluster.managers.stream(), story.cluster.nodes.stream()).toList();
      story.client.append("before");
      stop(story, hosts, cold);
      List<Drive.Snapshot> images =
          hosts.stream().map(host -> host.loops.get(0).drive().snapshot()).toList();
      hosts.forEach(Host::release);
      append(story, 30);
      Position saved = new Position(25, story.config().term());
      stop(story, hosts, cold);
      story.leaveTheModel();
      for (int i = 0; i < hosts.size() && restored; i++) {
        hosts.get(i).loops.get(0).rollback(images.get(i));
      }

      hosts.forEach(Host::release);
      append(story, 400);
      for (int restart = 0; restart < restarts; restart++) {
        stop(story, hosts, cold);
        hosts.forEach(Host::release);
        append(story, 1);
        story.run(ofSeconds(3));
      }
      story.run(ofSeconds(5));
      return holds(story, story.config(), saved);
    }
  }

  private static void stop(Story story, List<Host> hosts, boolean cleanly) {
    if (cleanly) {
      stopCleanly(story, story.cluster.managers);
      stopCleanly(story, story.cluster.nodes);
    } else {
      hosts.forEach(host -> host.hold(Machine::powerLoss));
    }
  }

  private static void append(Story story, int writes) {
    IntStream.range(0, writes).forEach(write -> story.client.append("x".repeat(200)));
  }

  private static boolean holds(Story story, Config config, Position position) {
    List<LogMessage> answers = new ArrayList<>();
    Channel.Handler<LogMessage> handler =
        new Channel.Handler<>() {
          @Override
          public void onMessage(Channel<LogMessage> from, LogMessage answer) {
            answers.add(answer);
          }

          @Override
          public void onClosed(Channel<LogMessage> closed, Channel.Ending ending, String reason) {}
        };
    new Switchboard(story.client.env, 0, Member.NOBODY)
        .connect(
            story.node(NodeIds.machine(config.primary().node())).address(),
            Hello.Purpose.LOGS,
            LogMessage.CODEC,
            handler)
        .send(new LogMessage.Trace(1, config.partitions().first(), position));
    story.await(() -> !answers.isEmpty());
    return ((LogMessage.Traced) answers.get(0)).holds();
  }
}
