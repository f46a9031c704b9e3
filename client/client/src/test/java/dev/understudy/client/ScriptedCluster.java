package dev.understudy.client;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.protocol.Route;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.routes.RouteMessage;
import dev.understudy.protocol.routes.RoutePage;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Three nodes and two managers that speak to clients as the real ones do, but whose routes and
 * answers a test sets. Node 0 starts as the primary of everything.
 */
final class ScriptedCluster {
  static final long CLUSTER = 7;

  final World world = new World(1);
  final List<Node> nodes = new ArrayList<>();
  final List<Machine> managers = List.of(world.add("m0"), world.add("m1"));
  final Machine clientMachine = world.add("client");
  final Environment clientEnv = clientMachine.start();
  final List<Write> applied = new ArrayList<>();
  IntFunction<Route> routes = partition -> new Route(1, 0, List.of(1, 2));
  int lookups;
  int foreignQuestions;
  long managerClockErrorMillis;

  /** What an answer of EXPIRED gives as the horizon, unless it is 0. */
  long horizonMillis;

  /** What a relay answers when the primary is down; null is nothing. */
  @Nullable Status afterLostRelay = Status.UNCERTAIN;

  private final int partitions;

  ScriptedCluster(int partitions) {
    this.partitions = partitions;
    for (int id = 0; id < 3; id++) {
      nodes.add(new Node(id));
    }
    managers.forEach(manager -> startManager(manager, CLUSTER, managers));
  }

  /** Starts a manager that counts those machines as its group. */
  void startManager(Machine machine, long cluster, List<Machine> group) {
    Environment env = machine.start();
    new Switchboard(env, cluster, Member.NOBODY)
        .accept(Hello.Purpose.ROUTES, RouteMessage.CODEC, () -> new Manager(env, cluster, group));
  }

  Client connect(ClientSettings settings) {
    List<Address> addresses = managers.stream().map(Machine::address).toList();
    Client client = Client.start(clientEnv, addresses, settings, () -> {});
    world.await(client::isReady, Duration.ofSeconds(5));
    return client;
  }

  /** Commits a route, and lets the nodes answer the questions that they hold. */
  void appoint(Route route) {
    routes = partition -> route;
    nodes.forEach(Node::answerHeld);
  }

  private CallMessage.Located located(int partition) {
    List<NodeAddress> addresses =
        nodes.stream().map(node -> new NodeAddress(node.id, node.machine.address())).toList();
    return new CallMessage.Located(partition, routes.apply(partition), addresses);
  }

  private final class Manager implements Channel.Handler<RouteMessage> {
    private final Environment env;
    private final long cluster;
    private final List<Machine> group;

    Manager(Environment env, long cluster, List<Machine> group) {
      this.env = env;
      this.cluster = cluster;
      this.group = group;
    }

    @Override
    public void onMessage(Channel<RouteMessage> channel, RouteMessage message) {
      if (message instanceof RouteMessage.AskManagers) {
        channel.send(new RouteMessage.Managers(group.stream().map(Machine::address).toList()));
      } else if (cluster != CLUSTER) {
        foreignQuestions++;
      } else if (message instanceof RouteMessage.AskPage ask) {
        IntFunction<Address> addresses = node -> nodes.get(node).machine.address();
        channel.send(
            new RouteMessage.Page(
                ask.page(), RoutePage.encode(ask.page(), partitions, routes, addresses)));
      } else if (message instanceof RouteMessage.Lookup lookup) {
        lookups++;
        channel.send(
            new RouteMessage.Found(
                lookup.partitions().stream().map(ScriptedCluster.this::located).toList()));
      } else {
        long now = env.wallMillis() + managerClockErrorMillis;
        channel.send(new RouteMessage.Overview(partitions, now, new byte[0]));
      }
    }

    @Override
    public void onClosed(Channel<RouteMessage> channel, Channel.Ending ending, String reason) {}
  }

  final class Node implements Channel.Handler<CallMessage> {
    final int id;
    final Machine machine;
    final Environment env;

    /** The answer to a request while this node leads; null is none. */
    Function<CallMessage.Request, @Nullable Status> script = request -> Status.OK;

    /** Whether it answers no request, like a primary that is cut off from the other servers. */
    boolean holdsRequests;

    boolean hearsNews = true;
    boolean relays = true;

    /** While this holds, the node refuses requests as it does a crowd's. */
    BooleanSupplier crowded = () -> false;

    int share = CallMessage.Share.MOST_CALLS;
    private int toldShare = share;

    long answerAfterNanos;

    /** The node works on one request at a time, for this long. */
    long workNanos;

    private long busyUntilNanos;
    boolean knowsRoutes = true;
    int requests;
    int relayed;
    int locates;
    int connections;
    private final List<Channel<CallMessage>> clients = new ArrayList<>();
    private final List<Runnable> held = new ArrayList<>();

    Node(int id) {
      this(id, world.add("n" + id));
    }

    Node(int id, Machine machine) {
      this.id = id;
      this.machine = machine;
      env = machine.start();
      new Switchboard(env, CLUSTER, new Member(id, 1, 1))
          .accept(Hello.Purpose.CALLS, CallMessage.CODEC, () -> this);
    }

    void complainOf(int node) {
      env.schedule(0, () -> clients.forEach(each -> each.send(new CallMessage.Suspected(node))));
    }

    void answerHeld() {
      if (machine.isRunning()) {
        List.copyOf(held).forEach(answer -> env.schedule(0, answer));
      }
      held.clear();
    }

    @Override
    public void onOpen(Channel<CallMessage> channel, Hello hello) {
      connections++;
      clients.add(channel);
    }

    @Override
    public void onMessage(Channel<CallMessage> channel, CallMessage message) {
      if (message instanceof CallMessage.Request request) {
        onRequest(channel, request);
      } else if (message instanceof CallMessage.Locate locate) {
        locates++;
        Runnable answer = () -> channel.send(located(locate.partition()));
        if (!knowsRoutes) {
          channel.send(new CallMessage.Located(locate.partition(), null, List.of()));
        } else if (hearsNews
            && routes.apply(locate.partition()).version() > locate.knownVersion()) {
          answer.run();
        } else {
          held.add(answer);
        }
      } else {
        channel.send(new CallMessage.Pong(env.wallMillis()));
      }
    }

    private void onRequest(Channel<CallMessage> channel, CallMessage.Request request) {
      requests++;
      if (holdsRequests) {
        return;
      }
      if (toldShare != share) {
        toldShare = share;
        channel.send(new CallMessage.Share(share));
      }
      if (crowded.getAsBoolean()) {
        channel.send(CallMessage.Response.crowded(request.tag()));
        return;
      }
      Node primary = nodes.get(routes.apply(request.partition()).primary());
      Status status = Status.NOT_PRIMARY;
      if (primary.id == id) {
        status = script.apply(request);
      } else if (request.relay() && relays) {
        relayed++;
        status = primary.machine.isRunning() ? primary.script.apply(request) : afterLostRelay;
      } else if (knowsRoutes) {
        channel.send(located(request.partition()));
      }
      if (status == Status.OK && request instanceof CallMessage.WriteRequest write) {
        applied.add(write.write());
      }
      if (status != null) {
        byte[] body = status == Status.OVERLOADED ? new byte[0] : new byte[] {(byte) id};
        if (status == Status.EXPIRED && horizonMillis != 0) {
          body = ByteBuffer.allocate(Long.BYTES).putLong(horizonMillis).array();
        }
        CallMessage answer = new CallMessage.Response(request.tag(), status, body);
        busyUntilNanos = Math.max(busyUntilNanos, env.nanos()) + workNanos;
        long delayNanos = answerAfterNanos + (workNanos == 0 ? 0 : busyUntilNanos - env.nanos());
        if (delayNanos == 0) {
          channel.send(answer);
        } else {
          env.schedule(delayNanos, () -> channel.send(answer));
        }
      }
    }

    @Override
    public void onClosed(Channel<CallMessage> channel, Channel.Ending ending, String reason) {
      connections--;
    }
  }
}
