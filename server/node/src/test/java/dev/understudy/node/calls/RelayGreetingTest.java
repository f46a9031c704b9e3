package dev.understudy.node.calls;

import static dev.understudy.node.calls.CallsTest.replacing;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.env.Environment;
import dev.understudy.log.NodeLog;
import dev.understudy.node.Timing;
import dev.understudy.node.link.NodeClock;
import dev.understudy.node.link.NodeParts;
import dev.understudy.node.replica.Caller;
import dev.understudy.node.session.Managers;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.state.NodeState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A relay dials the address that it knows of a primary, which another node may have taken. */
class RelayGreetingTest {
  private static final long CLUSTER = 7;
  private static final Member BACKUP = new Member(0, 1, 1);
  private static final Member PRIMARY = new Member(1, 1, 1);

  private final World world = new World(1);
  private final List<Integer> notGreeting = new ArrayList<>();

  @Test
  void thePrimarysAnswerIsPassedBack() {
    assertEquals(Status.OK, relayToAddressOf(PRIMARY));
    assertEquals(List.of(), notGreeting);
  }

  @Test
  void anotherNodeAtItsAddressDoesNotAnswerForIt() {
    assertEquals(Status.UNCERTAIN, relayToAddressOf(new Member(2, 1, 1)));
    assertEquals(List.of(PRIMARY.node()), notGreeting);
  }

  private Status relayToAddressOf(Member listener) {
    Machine there = world.add("there");
    new Switchboard(there.start(), CLUSTER, listener)
        .accept(Hello.Purpose.CALLS, CallMessage.CODEC, Obliging::new);
    Environment env = world.add("backup").start();
    NodeParts parts =
        new NodeParts(
            env,
            Timing.DEFAULTS,
            new NodeClock(env, 0),
            new Switchboard(env, CLUSTER, BACKUP),
            replacing(NodeLog.class, null, "self", none -> BACKUP),
            replacing(NodeState.class, null, "", none -> null),
            replacing(Managers.class, null, "addressOf", node -> there.address()),
            Observer.NONE);
    Relay relay = new Relay(parts, notGreeting::add);
    List<Status> answers = new ArrayList<>();
    Caller caller = Caller.of((status, body) -> answers.add(status));
    env.schedule(
        0, () -> relay.pass(caller, new CallMessage.ReadRequest(1, 0, true, new byte[1]), PRIMARY));
    world.await(() -> !answers.isEmpty(), ofSeconds(1));
    return answers.get(0);
  }

  private static final class Obliging implements Channel.Handler<CallMessage> {
    @Override
    public void onMessage(Channel<CallMessage> from, CallMessage message) {
      if (message instanceof CallMessage.Request request) {
        from.send(new CallMessage.Response(request.tag(), Status.OK, new byte[0]));
      }
    }

    @Override
    public void onClosed(Channel<CallMessage> from, Channel.Ending ending, String reason) {}
  }
}
