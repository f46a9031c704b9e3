package dev.understudy.simulation;

import dev.understudy.client.ClientSettings;
import dev.understudy.emulator.Machine;
import dev.understudy.simulation.gateway.Conversation;
import dev.understudy.simulation.gateway.EmulatedGateway;
import java.time.Duration;

/** A story with a gateway that serves. */
final class GatewayStory implements AutoCloseable {
  final Story story;
  final Machine machine;
  private final EmulatedGateway gateway;

  GatewayStory(Object... keysAndValues) {
    this(new Story(1, keysAndValues));
  }

  GatewayStory(Story story) {
    this.story = story;
    machine = story.world.add("gateway");
    gateway =
        new EmulatedGateway(
            machine, story.cluster.managerAddresses, ClientSettings.DEFAULTS, 1 << 24);
    story.await(gateway::holdsNothing);
  }

  Conversation connect() {
    return new Conversation(gateway);
  }

  /** Each is of a later millisecond than the one before. */
  String newId() {
    String id = story.client.client.newId().toString();
    story.run(Duration.ofMillis(5));
    return id;
  }

  /** Pipelines the commands, and gives their replies with blanks between them. */
  String ask(Conversation connection, String... commands) {
    connection.send(commands);
    story.await(() -> connection.unreadReplies() >= commands.length);
    return String.join(" ", connection.read());
  }

  @Override
  public void close() {
    story.close();
  }
}
