package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.env.Address;
import dev.understudy.env.Connection;
import dev.understudy.env.Environment;
import dev.understudy.env.Receiver;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.routes.RouteMessage;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.copy.CopyMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No message from outside stops a server. The story fails on any crash or halt. */
class StrangeMessagesTest {
  private static final int MESSAGES = 1500;
  private static final long[] EDGES = {-1, 1L << 20, (1L << 31) - 1, (1L << 32) - 1, 1L << 62};

  /** Mostly small numbers, so that much of it decodes, and some at the edges of their ranges. */
  private static byte[] draw(Random random) {
    Encoder out = new Encoder(64).putByte(random.nextInt(24));
    for (int i = 0; i < 60; i++) {
      out.putVar(
          random.nextInt(6) == 0
              ? EDGES[random.nextInt(EDGES.length)]
              : random.nextInt(1 << random.nextInt(5)));
    }
    return out.toBytes();
  }

  private static <M> M drawMessage(Codec<M> codec, Random random) {
    while (true) {
      try {
        return codec.decode(new Decoder(draw(random)));
      } catch (MalformedException unusable) {
        // The next draw may decode.
      }
    }
  }

  private static <M> void pester(
      Story story, List<Machine> servers, Hello.Purpose purpose, Codec<M> codec) {
    Random random = new Random(story.world.seed());
    Switchboard stranger =
        new Switchboard(story.world.add("stranger " + purpose).start(), 0, Member.NOBODY);
    Channel.Handler<M> deaf =
        new Channel.Handler<>() {
          @Override
          public void onMessage(Channel<M> channel, M message) {}

          @Override
          public void onClosed(Channel<M> channel, Channel.Ending ending, String reason) {}
        };
    for (int sent = 0; sent < MESSAGES; sent++) {
      Channel<M> channel =
          stranger.connect(servers.get(sent % servers.size()).address(), purpose, codec, deaf);
      channel.send(drawMessage(codec, random));
      channel.send(drawMessage(codec, random));
      story.run(Duration.ofMillis(3));
      channel.close();
    }
    story.await(() -> true);
    assertTrue(servers.stream().allMatch(Machine::isRunning));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void ofClients(int seed) {
    try (Story story = new Story(seed)) {
      pester(story, story.managers(), Hello.Purpose.ROUTES, RouteMessage.CODEC);
      pester(story, story.nodes(), Hello.Purpose.CALLS, CallMessage.CODEC);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void ofOperatorsToNodes(int seed) {
    try (Story story = new Story(seed)) {
      pester(story, story.nodes(), Hello.Purpose.LOGS, LogMessage.CODEC);
      pester(story, story.nodes(), Hello.Purpose.COPY, CopyMessage.CODEC);
      pester(story, story.nodes(), Hello.Purpose.BACKUPS, CallMessage.CODEC);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void ofOperatorsToManagers(int seed) {
    try (Story story = new Story(seed)) {
      pester(story, story.managers(), Hello.Purpose.OPERATIONS, OperatorMessage.CODEC);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void inThePlaceOfAGreetingOrOfAPeersMessage(int seed) {
    try (Story story = new Story(seed)) {
      Random random = new Random(seed);
      Environment stranger = story.world.add("stranger").start();
      List<Machine> servers = new ArrayList<>(story.nodes());
      servers.addAll(story.managers());
      for (int sent = 0; sent < MESSAGES; sent++) {
        Hello.Purpose purpose =
            Hello.Purpose.values()[random.nextInt(Hello.Purpose.values().length)];
        byte[] greeting =
            new Encoder(32)
                .putRaw(new byte[] {'U', 'S', 'D', 'Y'}, 0, 4)
                .putInt(1)
                .putVar(0)
                .putVar(purpose.ordinal())
                .putInt(0)
                .putVar(Byte.MAX_VALUE)
                .toBytes();
        if (random.nextBoolean()) {
          greeting[random.nextInt(greeting.length)] = (byte) random.nextInt();
        }
        byte[] noise = new byte[random.nextInt(200)];
        random.nextBytes(noise);
        send(stranger, servers.get(sent % servers.size()).address(), greeting, noise);
        story.run(Duration.ofMillis(3));
      }
      assertTrue(servers.stream().allMatch(Machine::isRunning));
    }
  }

  private static void send(Environment from, Address to, byte[]... frames) {
    Connection connection =
        from.network()
            .connect(
                to,
                new Receiver() {
                  @Override
                  public void onFrame(byte[] bytes, int offset, int length) {}

                  @Override
                  public void onClosed(boolean refused, String reason) {}
                });
    for (byte[] frame : frames) {
      connection.send(frame, frame.length);
    }
  }
}
