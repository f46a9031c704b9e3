package dev.understudy.protocol.wire;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.env.Receiver;
import dev.understudy.protocol.Member;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SwitchboardTest {
  private static final long CLUSTER = 7;
  private static final Codec<String> TEXT =
      Codec.of((text, out) -> out.putString(text), Decoder::getString);

  private final World world = new World(1);
  private final Machine server = world.add("server");
  private final Heard atServer = new Heard();
  private int clients;

  private static final class Heard implements Channel.Handler<String> {
    final List<String> events = new ArrayList<>();

    @Override
    public void onMessage(Channel<String> channel, String message) {
      if (message.isEmpty()) {
        throw new IllegalArgumentException("no text");
      }
      events.add(message);
    }

    @Override
    public void onClosed(Channel<String> channel, Channel.Ending ending, String reason) {
      events.add(ending + ": " + reason);
    }
  }

  @BeforeEach
  void listen() {
    new Switchboard(server.start(), CLUSTER, Member.NOBODY)
        .accept(Hello.Purpose.CALLS, TEXT, () -> atServer);
  }

  private List<String> send(long cluster, Hello.Purpose purpose, Codec<String> codec, String text) {
    Heard heard = new Heard();
    new Switchboard(world.add("client" + clients++).start(), cluster, Member.NOBODY)
        .connect(server.address(), purpose, codec, heard)
        .send(text);
    world.runFor(Duration.ofSeconds(1));
    return heard.events;
  }

  @Test
  void anotherClusterIsTurnedAwayByName() {
    assertEquals(
        List.of("REJECTED: cluster 0000000000000007 cannot talk to cluster 0000000000000008"),
        send(8, Hello.Purpose.CALLS, TEXT, "hello"));
    assertEquals(List.of(), atServer.events);
  }

  @Test
  void aPurposeThatIsNotServedSuggestsTheWrongPort() {
    assertEquals(
        List.of("REJECTED: this process does not serve RAFT (wrong port?)"),
        send(CLUSTER, Hello.Purpose.RAFT, TEXT, "hello"));
  }

  @Test
  void aMalformedMessageEndsOnlyItsOwnConnection() {
    Codec<String> lying = Codec.of((text, out) -> out.putVar(1_000_000), Decoder::getString);
    assertTrue(send(CLUSTER, Hello.Purpose.CALLS, lying, "bad").get(0).startsWith("BROKEN"));
    assertEquals(List.of(), send(0, Hello.Purpose.CALLS, TEXT, "good"));
    assertEquals(
        List.of("BROKEN: malformed message: 1000000 items cannot fit in 0 bytes", "good"),
        atServer.events);
  }

  @Test
  void aDialersTextIsNeitherSentBackNorLogged() {
    Hello hello =
        new Hello(
            CLUSTER, Hello.Purpose.CALLS, Member.NOBODY, "ALARM", Hello.REVISION, new Levels(0, 0));
    byte[] frame = Hello.CODEC.toBytes(hello);
    List<String> refusals = new ArrayList<>();
    Receiver replies =
        new Receiver() {
          @Override
          public void onFrame(byte[] bytes, int offset, int length) {
            refusals.add(Hello.CODEC.decode(new Decoder(bytes, offset, length)).refusal());
          }

          @Override
          public void onClosed(boolean refused, String reason) {}
        };
    world
        .add("client")
        .start()
        .network()
        .connect(server.address(), replies)
        .send(frame, frame.length);
    world.runFor(Duration.ofSeconds(1));
    assertEquals(List.of("only the side that accepts a connection may refuse it"), refusals);
  }

  @Test
  void aValueThatTheHandlerRefusesEndsOnlyItsOwnConnection() {
    assertTrue(send(CLUSTER, Hello.Purpose.CALLS, TEXT, "").get(0).startsWith("BROKEN"));
    assertEquals(List.of(), send(CLUSTER, Hello.Purpose.CALLS, TEXT, "good"));
    assertTrue(atServer.events.contains("good"));
  }
}
