package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.simulation.gateway.Conversation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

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

  @Test
  void aLoopIsToldOfAnOutageAndGoesOnAfterIt() {
    String command = "XREAD BLOCK 1000 STREAMS alice 0";
    assertEquals("[]", the.ask(reader, command));
    Runnable mend = cutOffGateway();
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
}
