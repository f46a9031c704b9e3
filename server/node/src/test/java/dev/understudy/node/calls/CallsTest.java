package dev.understudy.node.calls;

import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.env.Address;
import dev.understudy.env.Connection;
import dev.understudy.env.Environment;
import dev.understudy.env.Network;
import dev.understudy.env.Receiver;
import dev.understudy.log.NodeLog;
import dev.understudy.node.Timing;
import dev.understudy.node.link.NodeClock;
import dev.understudy.node.link.NodeParts;
import dev.understudy.node.replica.Replicas;
import dev.understudy.node.session.Managers;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.service.Schema;
import dev.understudy.state.NodeState;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A node with no replicas, whose runtime can call a client overdue, as no emulated one does. */
class CallsTest {
  private static final int SHARE_BYTES = 1000;
  private static final byte[] OWN_SCHEMA = {1, 2, 3};

  private final World world = new World(1);
  private final Machine node = world.add("node");
  private final Environment clientEnv = world.add("client").start();
  private final List<Boolean> crowded = new ArrayList<>();
  private final Channel<CallMessage> channel;
  private IntConsumer overdueListener = shareBytes -> {};
  private boolean overdue;
  private byte[] lastBody = {};

  CallsTest() {
    Environment plain = node.start();
    Environment env = replacing(Environment.class, plain, "network", none -> new Watched(plain));
    NodeLog emptyLog = replacing(NodeLog.class, null, "partitions", none -> List.of());
    NodeParts parts =
        new NodeParts(
            env,
            Timing.DEFAULTS,
            new NodeClock(env),
            new Switchboard(env, 0, Member.NOBODY),
            replacing(NodeLog.class, emptyLog, "self", none -> Member.NOBODY),
            replacing(NodeState.class, null, "partitions", none -> List.of()),
            replacing(Managers.class, null, "", none -> null),
            Observer.NONE);
    new Calls(
        parts,
        new Replicas(parts, 1, 1, List.of(), partition -> {}),
        1,
        OWN_SCHEMA,
        (command, write, home) -> null,
        command -> "key");
    channel =
        new Switchboard(clientEnv, 0, Member.NOBODY)
            .connect(node.address(), Hello.Purpose.CALLS, CallMessage.CODEC, new Answers());
    world.await(channel::isOpen, ofMillis(100));
  }

  @Test
  void anOverdueClientIsRefusedBeyondItsShareForThatTurnOnly() {
    overdue = true;
    assertEquals(List.of(false, false, false, true, true), whichAreRefused(400, 400, 400, 1, 400));
    overdue = false;
    assertEquals(List.of(false, false, false), whichAreRefused(2000, 2000, 2000));
  }

  @Test
  void aRequestLargerThanTheShareStillGetsThrough() {
    overdue = true;
    assertEquals(List.of(false, true), whichAreRefused(20_000, 20_000));
    assertEquals(List.of(false), whichAreRefused(20_000));
  }

  @Test
  void aNodeTellsTheSchemaOfItsOwnCode() {
    clientEnv.schedule(
        0, () -> channel.send(new CallMessage.ReadRequest(1, 0, false, Schema.question())));
    world.await(() -> crowded.size() == 1, ofMillis(100));
    assertArrayEquals(OWN_SCHEMA, lastBody);
  }

  private List<Boolean> whichAreRefused(int... sizes) {
    crowded.clear();
    clientEnv.schedule(
        0,
        () -> {
          for (int size : sizes) {
            channel.send(new CallMessage.ReadRequest(size, 0, false, new byte[size]));
          }
        });
    world.await(() -> crowded.size() == sizes.length, ofMillis(100));
    return crowded;
  }

  /** Answers one method itself, and leaves the rest to the original, or does nothing. */
  private static <T> T replacing(
      Class<T> type, @Nullable T original, String name, Function<Object[], @Nullable Object> own) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (self, method, arguments) ->
                method.getName().equals(name)
                    ? own.apply(arguments)
                    : original == null ? null : method.invoke(original, arguments)));
  }

  private final class Watched implements Network {
    private final Network network;

    Watched(Environment env) {
      network = env.network();
    }

    @Override
    public void listen(Function<Connection, Receiver> acceptor) {
      network.listen(connection -> watch(acceptor.apply(noteListener(connection))));
    }

    private Connection noteListener(Connection connection) {
      return replacing(
          Connection.class,
          connection,
          "onOverdue",
          arguments -> overdueListener = (IntConsumer) arguments[0]);
    }

    private Receiver watch(Receiver receiver) {
      return replacing(
          Receiver.class,
          receiver,
          "onFrame",
          frame -> {
            if (overdue) {
              overdueListener.accept(SHARE_BYTES);
            }
            receiver.onFrame((byte[]) frame[0], (int) frame[1], (int) frame[2]);
            return null;
          });
    }

    @Override
    public Connection connect(Address address, Receiver receiver) {
      return network.connect(address, receiver);
    }
  }

  private final class Answers implements Channel.Handler<CallMessage> {
    @Override
    public void onMessage(Channel<CallMessage> from, CallMessage message) {
      lastBody = ((CallMessage.Response) message).body();
      crowded.add(((CallMessage.Response) message).isCrowded());
    }

    @Override
    public void onClosed(Channel<CallMessage> from, Channel.Ending ending, String reason) {}
  }
}
