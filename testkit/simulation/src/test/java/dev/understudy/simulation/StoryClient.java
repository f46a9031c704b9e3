package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.client.Callback;
import dev.understudy.client.Client;
import dev.understudy.client.ClientSettings;
import dev.understudy.client.Outcome;
import dev.understudy.client.RequestId;
import dev.understudy.emulator.Machine;
import dev.understudy.env.Environment;
import dev.understudy.inbox.Message;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.service.call.TypedMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The product's client on a machine of a story, with calls that run the world until they end. */
final class StoryClient {
  final Machine machine;
  final Environment env;
  final Client client;
  private final Story story;

  /** A call that has been sent. */
  final class Pending implements Callback {
    private final TypedMethod method;
    @Nullable Outcome outcome;
    private byte[] body = {};

    Pending(TypedMethod method) {
      this.method = method;
    }

    @Override
    public void onDone(Outcome ended, byte[] result) {
      outcome = ended;
      body = result;
    }

    Outcome await() {
      story.await(() -> outcome != null);
      return Objects.requireNonNull(outcome);
    }

    Object result() {
      assertEquals(Outcome.OK, await());
      return Objects.requireNonNull(method.decode(body));
    }
  }

  StoryClient(Story story) {
    this(story, Long.MAX_VALUE);
  }

  StoryClient(Story story, long timeoutNanos) {
    this.story = story;
    machine = story.world.add("caller:" + story.world.machines().size());
    env = machine.start();
    client =
        Client.start(
            env,
            story.cluster.managerAddresses,
            ClientSettings.DEFAULTS.withTimeoutNanos(timeoutNanos),
            () -> {});
    story.await(client::isReady);
  }

  Pending send(String name, Object... arguments) {
    TypedMethod method = story.inbox.contract().method(name);
    Pending pending = new Pending(method);
    if (method.signature().write()) {
      client.write(method.key(arguments), method.encode(arguments), pending);
    } else {
      client.read(method.key(arguments), method.encode(arguments), pending);
    }
    return pending;
  }

  Pending sendAppend(String body) {
    return send("append", Story.USER, body);
  }

  Pending sendAppend(RequestId id, String body) {
    TypedMethod method = story.inbox.contract().method("append");
    Pending pending = new Pending(method);
    client.write(id, Story.USER, method.encode(Story.USER, body), pending);
    return pending;
  }

  long append(String body) {
    return (Long) sendAppend(body).result();
  }

  /** The user's messages, oldest first. */
  List<String> bodies() {
    List<String> bodies = new ArrayList<>();
    for (Object message : (List<?>) send("list", Story.USER, 1000).result()) {
      bodies.add(0, ((Message) message).body());
    }
    return bodies;
  }

  /** A connection to one node, past the client's routing, on which the user's inbox is read. */
  Probe probe(int node) {
    Probe probe = new Probe(node);
    story.await(() -> probe.open);
    return probe;
  }

  final class Probe implements Channel.Handler<CallMessage> {
    final List<CallMessage.Status> answers = new ArrayList<>();
    private final Channel<CallMessage> channel;
    private boolean open;

    Probe(int node) {
      channel =
          new Switchboard(env, 0, Member.NOBODY)
              .connect(story.node(node).address(), Hello.Purpose.CALLS, CallMessage.CODEC, this);
    }

    void read() {
      byte[] command = story.inbox.contract().method("unread").encode(Story.USER);
      channel.send(new CallMessage.ReadRequest(0, story.config().partition(), false, command));
    }

    /** Reads, and gives the status of the answer. */
    CallMessage.Status ask() {
      int before = answers.size();
      read();
      story.await(() -> answers.size() > before);
      return answers.get(before);
    }

    @Override
    public void onOpen(Channel<CallMessage> opened, Hello hello) {
      open = true;
    }

    @Override
    public void onMessage(Channel<CallMessage> from, CallMessage message) {
      if (message instanceof CallMessage.Response response) {
        answers.add(response.status());
      }
    }

    @Override
    public void onClosed(Channel<CallMessage> closed, Channel.Ending ending, String reason) {
      open = false;
    }
  }
}
