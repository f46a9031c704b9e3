package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.ClientSettings;
import dev.understudy.emulator.Machine;
import dev.understudy.marks.ExpectedToFail;
import dev.understudy.protocol.NodeIds;
import dev.understudy.simulation.gateway.Conversation;
import dev.understudy.simulation.gateway.EmulatedGateway;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader whose gateway cannot reach the key's partition. */
class XreadTest {
  private final GatewayStory the = new GatewayStory("settings.inbox_events", true);
  private final Story story = the.story;
  private final Conversation reader = the.connect();

  @AfterEach
  void close() {
    the.close();
  }

  private Runnable cutOffGateway() {
    return story.world.cut(story.nodes(), List.of(the.machine));
  }

  @Test
  void nowIsWhenTheCommandCame() {
    story.client.append("before");
    Runnable mend = cutOffGateway();
    story.run(Duration.ofMillis(20));
    reader.send("XREAD BLOCK 0 STREAMS alice $");
    story.run(Duration.ofMillis(250));
    story.client.append("after");
    mend.run();
    story.run(Duration.ofSeconds(10));
    String events = reader.read().toString();
    assertTrue(events.contains("after") && !events.contains("before"), events);
  }

  /** After the longer cut the event has expired, which the reader must hear. */
  @ParameterizedTest
  @CsvSource({"0, after", "65, TOO_OLD"})
  void soItIsThoughAllClocksDipMeanwhile(int laterSeconds, String expected) {
    Runnable mend =
        story.world.cut(
            Stream.concat(story.nodes().stream(), story.managers().stream()).toList(),
            List.of(the.machine));
    stepAllClocks(-900);
    reader.send("XREAD BLOCK 0 STREAMS alice $");
    story.run(Duration.ofMillis(100));
    story.client.append("after");
    stepAllClocks(900);
    story.run(Duration.ofSeconds(laterSeconds));
    mend.run();
    story.run(Duration.ofSeconds(10));
    String reply = reader.read().toString();
    assertTrue(reply.contains(expected), reply);
  }

  @Test
  void soItIsThoughTheyDipByOverThreeSeconds() {
    assertSkipsNothingOfADeepDip(0);
  }

  @Test
  @ExpectedToFail(value = "nodes forget a dip within a minute", with = "^it skipped")
  void soItIsThoughTheNodesHaveForgottenSuchADip() {
    assertSkipsNothingOfADeepDip(65);
  }

  private void assertSkipsNothingOfADeepDip(int laterSeconds) {
    Runnable mend =
        story.world.cut(
            Stream.concat(story.nodes().stream(), story.managers().stream()).toList(),
            List.of(the.machine));
    IntStream.range(0, 8).forEach(step -> stepAllClocks(-900));
    reader.send("XREAD BLOCK 0 STREAMS alice $");
    story.run(Duration.ofMillis(100));
    story.client.append("in the dip");
    IntStream.range(0, 8).forEach(step -> stepAllClocks(900));
    story.run(Duration.ofSeconds(laterSeconds));
    mend.run();
    story.run(Duration.ofSeconds(10));
    story.client.append("later");
    story.await(() -> reader.unreadReplies() > 0);
    String reply = reader.read().toString();
    assertTrue(reply.contains("in the dip") || !reply.contains("later"), "it skipped to " + reply);
  }

  private void stepAllClocks(long millis) {
    Stream.concat(story.nodes().stream(), story.managers().stream())
        .forEach(machine -> machine.clock().jump(Duration.ofMillis(millis)));
    story.run(Duration.ofMillis(300));
  }

  @Test
  void soItIsThoughTheGatewayWasPaused() {
    story.client.append("before");
    story.run(Duration.ofMillis(20));
    the.machine.pause();
    reader.send("XREAD BLOCK 0 STREAMS alice $");
    story.run(Duration.ofMillis(250));
    story.client.append("after");
    story.run(Duration.ofMillis(250));
    the.machine.resume();
    story.run(Duration.ofSeconds(10));

    String events = reader.read().toString();
    assertTrue(events.contains("after") && !events.contains("before"), events);
  }

  private Runnable cutOffGatewayAndPrimary() {
    List<Machine> apart =
        List.of(
            the.machine,
            story.nodes().get(NodeIds.machine(story.config("alice").primary().node())));
    return story.world.cut(
        apart,
        Stream.of(story.nodes(), story.managers(), List.of(story.client.machine))
            .flatMap(List::stream)
            .filter(each -> !apart.contains(each))
            .toList());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoopIsToldOfAnOutageAndGoesOnAfterIt(boolean keepsThePrimary) {
    String command = "XREAD BLOCK 1000 STREAMS alice 0";
    assertEquals("[]", the.ask(reader, command));
    Runnable mend = keepsThePrimary ? cutOffGatewayAndPrimary() : cutOffGateway();
    story.client.append("during");
    List<String> reply = List.of("[]");
    for (int i = 0; i < 10 && !reply.isEmpty(); i++) {
      reader.send(command);
      story.run(Duration.ofMillis(1100));
      reply = reader.read();
    }
    story.run(Duration.ofSeconds(30));
    assertEquals(List.of("REFUSED"), reader.read());
    mend.run();
    story.client.append("after");
    String events = the.ask(reader, command);
    assertTrue(events.contains("after"), events);
  }

  @ParameterizedTest
  @ValueSource(ints = {-80_000, 80_000})
  void neitherTimeNorNowIsAheadOnAGatewayThatDrifts(int ppm) {
    the.machine.clock().drift(ppm);
    for (int round = 0; round < 5; round++) {
      story.run(Duration.ofMillis(2300));
      long time = timeMillis();
      story.client.append("timed" + round);
      String timed = the.ask(reader, "XREAD STREAMS alice " + time);
      assertTrue(timed.contains("timed" + round) && !timed.contains("now"), timed);

      story.run(Duration.ofMillis(2300));
      Runnable mend = cutOffGateway();
      Conversation fresh = the.connect();
      fresh.send("XREAD BLOCK 0 STREAMS u" + round + " $");
      story.run(Duration.ofMillis(5));
      story.client.send("append", "u" + round, "now").await();
      story.client.append("now");
      story.run(Duration.ofMillis(500));
      mend.run();
      story.run(Duration.ofSeconds(5));
      assertTrue(fresh.read().toString().contains("now"));
    }
  }

  @Test
  void aCursorFromNowStandsBehindEarlierCommandsAndBeforeLaterOnes() {
    String[] replies =
        the.ask(
                reader,
                "ID NONE INBOX.APPEND alice before",
                "NOW alice nobody",
                "ID NONE INBOX.APPEND alice after",
                "ID NONE INBOX.APPEND nobody first")
            .split("[\\[\\]]", 0);
    String events = the.ask(reader, "XREAD STREAMS alice nobody " + replies[1].replace(",", ""));
    assertTrue(events.matches(".*after.*first.*") && !events.contains("before"), events);
    assertEquals("ERR", the.ask(reader, "NOW"));
    cutOffGateway();
    reader.send("NOW alice nobody");
    story.run(Duration.ofSeconds(35));
    assertEquals(List.of("REFUSED"), reader.read());
  }

  @Test
  void itLeavesNoGapThoughAllClocksStepBack() {
    story.client.append("before");
    story.run(Duration.ofSeconds(3));
    long time = timeMillis();
    String cursor = the.ask(reader, "NOW alice").replaceAll("[\\[\\]]", "");
    stepAllClocks(-900);
    story.client.append("after");
    String events = the.ask(reader, "XREAD STREAMS alice " + cursor);
    assertTrue(events.contains("after") && !events.contains("before"), events);
    // The step was followed, which is why a start at a time is only approximate.
    assertEquals("[]", the.ask(reader, "XREAD STREAMS alice " + time));
  }

  private long timeMillis() {
    String[] time = the.ask(reader, "TIME").substring(1).split("\\D+", 0);
    return Long.parseLong(time[0]) * 1000 + Long.parseLong(time[1]) / 1000;
  }

  @ParameterizedTest
  @ValueSource(strings = {"XREAD", "XREAD BLOCK 1000"})
  void busyKeysLeaveRoomForAQuietOne(String verb) {
    List<String> busy = IntStream.range(0, 50).mapToObj(each -> "u" + each).toList();
    story.client.append("quiet");
    for (int each = 0; each < 120; each++) {
      busy.stream()
          .map(key -> story.client.send("append", key, "x".repeat(1500)))
          .toList()
          .forEach(call -> call.await());
    }
    String words = String.join(" ", busy) + " alice" + " 0".repeat(busy.size() + 1);
    for (int read = 0; read < 3; read++) {
      assertTrue(the.ask(the.connect(), verb + " STREAMS " + words).contains("quiet"));
    }
  }

  @Test
  void aReadThatLacksRoomLeavesNoKeyOutInSilence() {
    EmulatedGateway cramped =
        new EmulatedGateway(
            story.world.add("cramped"),
            story.cluster.managerAddresses,
            ClientSettings.DEFAULTS,
            10_000);
    story.await(cramped::holdsNothing);
    List<String> keys = IntStream.range(0, 20).mapToObj(each -> "u" + each).toList();
    for (int each = 0; each < 30; each++) {
      keys.forEach(key -> story.client.send("append", key, "hello").await());
    }

    String command = "XREAD STREAMS " + String.join(" ", keys) + " 0".repeat(keys.size());
    assertEquals("REFUSED", the.ask(new Conversation(cramped), command));
  }
}
