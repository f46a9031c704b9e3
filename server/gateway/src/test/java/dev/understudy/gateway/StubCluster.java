package dev.understudy.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.understudy.api.Cursor;
import dev.understudy.client.ClientSettings;
import dev.understudy.env.Address;
import dev.understudy.gateway.pipeline.WriteDefaults;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Route;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.routes.RouteMessage;
import dev.understudy.protocol.routes.RoutePage;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.Connection;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import dev.understudy.service.Services;
import dev.understudy.service.call.Contract;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.service.events.EventPage;
import dev.understudy.service.events.EventQuery;
import dev.understudy.service.events.StoredEvent;
import dev.understudy.service.events.WatchMessage;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Shape;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One server that is both the manager and the only node, and whose answers a test gives. */
final class StubCluster implements AutoCloseable {
  /** The calls that have come, unless {@link #script} is replaced. */
  final BlockingQueue<Call> calls = new LinkedBlockingQueue<>();

  /** The deadlines of the questions for the node's schema. */
  final BlockingQueue<Long> questions = new LinkedBlockingQueue<>();

  /** The node answers those once this is done. */
  volatile CompletableFuture<?> mayTellSchema = CompletableFuture.completedFuture(true);

  volatile Consumer<Call> script = calls::add;
  volatile boolean managerAnswers = true;
  volatile boolean managerHasLeader = true;
  volatile boolean remembersResults;
  volatile long clockStepMillis;

  private final Address address;
  private final RealEnvironment env;
  private final List<Connection> clients = new ArrayList<>();
  private final List<Gateway> gateways = new ArrayList<>();

  /** By the serial of the one client's calls. */
  private final Map<Long, Long> latestTags = new HashMap<>();

  /** The results of the writes that their client has not confirmed, by client and sequence. */
  private final Map<Long, TreeMap<Long, byte[]>> results = new HashMap<>();

  private final List<StoredEvent> events = new CopyOnWriteArrayList<>();
  private volatile Schema schema;
  private volatile Schema nodesSchema;

  /** A call as the node got it. */
  final class Call {
    final List<@Nullable Object> arguments;

    /** The client part of its request id, or 0 for a read. */
    final long idClient;

    final long deadline;

    private final Channel<CallMessage> channel;
    private final long tag;
    private final long idSequence;

    private Call(
        Channel<CallMessage> channel,
        CallMessage.Request request,
        byte[] command,
        long idClient,
        long idSequence) {
      this.idSequence = idSequence;
      this.channel = channel;
      tag = request.tag();
      deadline = request.deadline();
      this.idClient = idClient;
      arguments = schema.methodOf(command).plainArguments(command);
    }

    void returns(Consumer<Encoder> value) {
      Encoder result = new Encoder(16).putByte(0);
      value.accept(result);
      answer(Status.OK, result.toBytes());
    }

    void returns(String text) {
      returns(out -> out.putString(text));
    }

    /** Ends as REFUSED in the client, as it would after 30 s without a primary. */
    void refuse() {
      refuseWith("no");
    }

    void refuseWith(String objection) {
      answer(Status.INVALID, objection.getBytes(UTF_8));
    }

    private void answer(Status status, byte[] body) {
      env.execute(
          () -> {
            if (remembersResults && idClient != 0 && status == Status.OK) {
              resultsOf(idClient).put(idSequence, body);
            }
            long latest = latestTags.getOrDefault(tag >>> Byte.SIZE, tag);
            channel.send(new CallMessage.Response(latest, status, body));
          });
    }
  }

  StubCluster(Class<?> service) throws IOException {
    schema = schemaOf(service);
    nodesSchema = schema;
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address("127.0.0.1", free.getLocalPort());
    }
    env =
        RealEnvironment.start(
            new RuntimeOptions(
                "stub", address, null, Security.LOOPBACK, 100, Throwable::printStackTrace));
    env.call(this::listen).join();
  }

  private static Schema schemaOf(Class<?> service) {
    if (!service.isInterface()) {
      return Services.bind(service).description();
    }
    return new Schema(
            service.getSimpleName(),
            Contract.of(service).methods().stream().map(TypedMethod::signature).toList(),
            new Shape(Shape.Kind.VOID, List.of()),
            List.of())
        .withInternal(Contract.of(service).internal());
  }

  void upgradeTo(Class<?> service) {
    schema = schemaOf(service);
  }

  /** The node runs it, but the manager has not enabled it. */
  void restartNodeWith(Class<?> service) {
    nodesSchema = schemaOf(service);
  }

  void emit(String key, Consumer<Encoder> event) {
    Encoder value = new Encoder(16);
    event.accept(value);
    events.add(
        new StoredEvent(key, new Cursor(env.wallMillis(), events.size() + 1), value.toBytes()));
  }

  Cluster connectProgram(ClientSettings settings) {
    return Cluster.connect(List.of(address), Security.LOOPBACK, settings);
  }

  Call nextCall() throws InterruptedException {
    return Objects.requireNonNull(calls.take());
  }

  Connection connect() {
    ClientSettings patient =
        ClientSettings.DEFAULTS.withTimeoutNanos(Duration.ofHours(1).toNanos());
    clients.add(Connection.connect(List.of(address), Security.LOOPBACK, patient));
    return clients.get(clients.size() - 1);
  }

  /** One that takes writes without ids. */
  Gateway startGateway(long budgetBytes) {
    return startGateway(new Gateway.Limits(100, budgetBytes, new WriteDefaults(true, false)));
  }

  Gateway startGateway(Gateway.Limits limits) {
    gateways.add(
        new Gateway(List.of(connect()), new Address("127.0.0.1", 0), Security.LOOPBACK, limits));
    return gateways.get(gateways.size() - 1);
  }

  int unconfirmedResults() {
    return env.call(() -> results.values().stream().mapToInt(Map::size).sum()).join();
  }

  private TreeMap<Long, byte[]> resultsOf(long client) {
    return results.computeIfAbsent(client, absent -> new TreeMap<>());
  }

  private boolean listen() {
    Switchboard switchboard = new Switchboard(env, 7, new Member(0, 1, 1));
    switchboard.accept(Hello.Purpose.ROUTES, RouteMessage.CODEC, Manager::new);
    switchboard.accept(Hello.Purpose.CALLS, CallMessage.CODEC, Node::new);
    switchboard.accept(Hello.Purpose.WATCHES, WatchMessage.CODEC, Watched::new);
    return true;
  }

  private final class Manager implements Channel.Handler<RouteMessage> {
    @Override
    public void onMessage(Channel<RouteMessage> channel, RouteMessage message) {
      if (message instanceof RouteMessage.AskManagers) {
        channel.send(new RouteMessage.Managers(List.of(address)));
      } else if (message instanceof RouteMessage.AskPage) {
        byte[] page =
            RoutePage.encode(0, 1, partition -> new Route(1, 0, List.of()), node -> address);
        channel.send(new RouteMessage.Page(0, page));
      } else if (message instanceof RouteMessage.Lookup) {
        channel.send(new RouteMessage.Found(List.of()));
      } else if (managerAnswers) {
        var overview = new RouteMessage.Overview(1, env.wallMillis(), schema.encode());
        channel.send(managerHasLeader ? overview : new RouteMessage.Stale(overview));
      }
    }

    @Override
    public void onClosed(Channel<RouteMessage> channel, Channel.Ending ending, String reason) {}
  }

  /** It pushes nothing, so events must be there before they are awaited. */
  private static final class Watched implements Channel.Handler<WatchMessage> {
    @Override
    public void onMessage(Channel<WatchMessage> channel, WatchMessage message) {
      if (message instanceof WatchMessage.Watch watch) {
        channel.send(new WatchMessage.Watching(0, watch.serial(), WatchMessage.Answer.TAKEN));
      }
    }

    @Override
    public void onClosed(Channel<WatchMessage> channel, Channel.Ending ending, String reason) {}
  }

  private final class Node implements Channel.Handler<CallMessage> {
    @Override
    public void onMessage(Channel<CallMessage> channel, CallMessage message) {
      if (message instanceof CallMessage.Ping) {
        channel.send(new CallMessage.Pong(env.wallMillis() + clockStepMillis));
      } else if (message instanceof CallMessage.AskEarlierTime) {
        channel.send(new CallMessage.EarlierTime(env.wallMillis() + clockStepMillis));
      } else if (message instanceof CallMessage.WriteRequest write && isNew(write)) {
        onWrite(channel, write);
      } else if (message instanceof CallMessage.ReadRequest read
          && Schema.isQuestion(read.command())) {
        if (isNew(read)) {
          questions.add(read.deadline());
        }
        var answer = new CallMessage.Response(read.tag(), Status.OK, nodesSchema.encode());
        var unused = mayTellSchema.thenRunAsync(() -> channel.send(answer), env);
      } else if (message instanceof CallMessage.ReadRequest read
          && EventQuery.isIn(read.command())) {
        List<EventPage> pages =
            EventQuery.decode(read.command()).parts().stream().map(this::pageFor).toList();
        channel.send(
            new CallMessage.Response(read.tag(), Status.OK, EventPage.ANSWER.toBytes(pages)));
      } else if (message instanceof CallMessage.ReadRequest read && isNew(read)) {
        script.accept(new Call(channel, read, read.command(), 0, 0));
      }
    }

    private EventPage pageFor(EventQuery.Part part) {
      Cursor latest = events.isEmpty() ? Cursor.OLDEST : events.get(events.size() - 1).cursor();
      Cursor after = Objects.requireNonNullElse(part.after(), latest);
      return new EventPage(
          EventPage.Verdict.HOLDS,
          events.stream().filter(event -> event.cursor().isAfter(after)).toList(),
          latest);
    }

    private void onWrite(Channel<CallMessage> channel, CallMessage.WriteRequest request) {
      Write write = request.write();
      TreeMap<Long, byte[]> known = resultsOf(write.client());
      known.headMap(write.confirmedBelow()).clear();
      byte[] first = known.get(write.sequence());
      if (first == null) {
        script.accept(
            new Call(channel, request, write.command(), write.client(), write.sequence()));
      } else {
        channel.send(new CallMessage.Response(request.tag(), Status.OK, first));
      }
    }

    /** The client repeats a call that waits for long, and a tag's last byte counts its attempts. */
    private boolean isNew(CallMessage.Request request) {
      return latestTags.put(request.tag() >>> Byte.SIZE, request.tag()) == null;
    }

    @Override
    public void onClosed(Channel<CallMessage> channel, Channel.Ending ending, String reason) {}
  }

  @Override
  public void close() {
    gateways.forEach(Gateway::close);
    clients.forEach(Connection::close);
    env.close();
  }
}
