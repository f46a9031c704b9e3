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
import dev.understudy.node.replica.admission.HeapBudget;
import dev.understudy.node.session.Managers;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.service.schema.Schema;
import dev.understudy.state.NodeState;
import dev.understudy.state.StateSettings;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A node with no replicas, whose runtime can call a client overdue, as no emulated one does. */
class CallsTest {
  private static final byte[] OWN_SCHEMA = {1, 2, 3};

  private final World world = new World(1);
  private final Machine node = world.add("node");
  private final Environment clientEnv = world.add("client").start();
  private final Environment nodeEnv = node.start();
  private final Map<Long, Boolean> crowded = new TreeMap<>();
  private final List<Integer> told = new ArrayList<>();
  private final Channel<CallMessage> channel;
  private IntConsumer overdueListener = millis -> {};
  private final Calls calls;
  private byte[] lastBody = {};

  CallsTest() {
    Environment env =
        replacing(Environment.class, nodeEnv, "network", none -> new Watched(nodeEnv));
    NodeLog emptyLog = replacing(NodeLog.class, null, "partitions", none -> List.of());
    NodeParts parts =
        new NodeParts(
            env,
            Timing.DEFAULTS,
            new NodeClock(env, 0),
            new Switchboard(env, 0, Member.NOBODY),
            replacing(NodeLog.class, emptyLog, "self", none -> Member.NOBODY),
            replacing(NodeState.class, null, "partitions", none -> List.of()),
            replacing(Managers.class, null, "", none -> null),
            Observer.NONE);
    calls =
        new Calls(
            parts,
            new Replicas(
                parts,
                HeapBudget.of(StateSettings.DEFAULTS.calls()),
                1,
                1,
                List.of(),
                partition -> {}),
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
  void aClientThatACrowdHasKeptBehindIsRefusedBeyondItsShareUntilTheQueueHasGone() {
    holdFurtherCalls();
    endPeriodWithSocketWait(500);
    assertEquals(List.of(false, false, false, false, true, true), whichAreRefused(6, 20_000));
    endPeriodWithSocketWait(0);
    assertEquals(Collections.nCopies(6, false), whichAreRefused(6, 20_000));
  }

  @Test
  void onlyAClientThatHasAskedForNewsIsToldItsShare() {
    endPeriodWithSocketWait(500);
    whichAreRefused(1, 1);
    assertEquals(List.of(), told);
    clientEnv.schedule(0, () -> channel.send(new CallMessage.AskForSuspects()));
    whichAreRefused(2, 1);
    assertEquals(List.of(CallMessage.Share.LEAST_CALLS), told);
  }

  /** The key then floods, so its calls stay open for a while. */
  private void holdFurtherCalls() {
    whichAreRefused(100, 100_000);
    nodeEnv.schedule(0, this::keepOthersCalling);
  }

  private void keepOthersCalling() {
    calls.floodGate.onOtherCall();
    calls.floodGate.add(new Deferred(0, 170, () -> {}));
    nodeEnv.schedule(ofMillis(10).toNanos(), this::keepOthersCalling);
  }

  private void endPeriodWithSocketWait(int millis) {
    aNodeTellsTheSchemaOfItsOwnCode();
    world.runFor(ofMillis(100));
    overdueListener.accept(millis);
    calls.shares.onTick(0, world.nanos());
  }

  @Test
  void aNodeTellsTheSchemaOfItsOwnCode() {
    crowded.clear();
    clientEnv.schedule(
        0, () -> channel.send(new CallMessage.ReadRequest(1, 0, false, Schema.question())));
    world.await(() -> crowded.size() == 1, ofMillis(100));
    assertArrayEquals(OWN_SCHEMA, lastBody);
  }

  private List<Boolean> whichAreRefused(int count, int bytes) {
    crowded.clear();
    clientEnv.schedule(
        0,
        () -> {
          for (int tag = 0; tag < count; tag++) {
            channel.send(new CallMessage.ReadRequest(tag, 0, false, new byte[bytes]));
          }
        });
    world.await(() -> crowded.size() == count, ofMillis(900));
    return List.copyOf(crowded.values());
  }

  /** Answers one method itself, and leaves the rest to the original, or does nothing. */
  static <T> T replacing(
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
      network.listen(connection -> acceptor.apply(noteListener(connection)));
    }

    private Connection noteListener(Connection connection) {
      return replacing(
          Connection.class,
          connection,
          "onOverdue",
          arguments -> overdueListener = (IntConsumer) arguments[0]);
    }

    @Override
    public Connection connect(Address address, Receiver receiver) {
      return network.connect(address, receiver);
    }
  }

  private final class Answers implements Channel.Handler<CallMessage> {
    @Override
    public void onMessage(Channel<CallMessage> from, CallMessage message) {
      if (message instanceof CallMessage.Response response) {
        lastBody = response.body();
        crowded.put(response.tag(), response.isCrowded());
      } else {
        told.add(((CallMessage.Share) message).calls());
      }
    }

    @Override
    public void onClosed(Channel<CallMessage> from, Channel.Ending ending, String reason) {}
  }
}
