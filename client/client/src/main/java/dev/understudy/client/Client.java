package dev.understudy.client;

import dev.understudy.client.groups.ClusterAccess;
import dev.understudy.client.groups.Groups;
import dev.understudy.env.Address;
import dev.understudy.env.ClusterAddress;
import dev.understudy.env.Environment;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Condition;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.routes.Directory;
import dev.understudy.protocol.routes.RouteMessage;
import dev.understudy.protocol.routes.RoutePage;
import dev.understudy.protocol.routes.Routes;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.protocol.wire.Switchboard;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Calls a cluster, in bytes. It retries each call until it is answered or its time is up, unless an
 * {@link Overload} has it refused. A write takes effect at most once. Calls that are open together
 * may take effect in any order, unless they are in one {@link Chain}.
 *
 * <p>Use it only on its environment's loop, and make calls only once it is ready.
 */
public final class Client {
  private final Environment env;
  private final ClientSettings settings;

  private final ClusterClock clock = new ClusterClock();

  private final List<Runnable> awaitingSchema = new ArrayList<>();
  private final KeptResults kept = new KeptResults();
  private final long identity;

  /** Ids that are handed out have an identity of their own, which never confirms anything. */
  private final long explicitIdentity;

  private long nextSerial = 1;
  private byte[] schema = new byte[0];
  private final Watches watches;
  private final Groups groups;
  private @Nullable Runnable whenReady;

  // These are replaced together when the cluster has handed over to a standby.
  private Switchboard switchboard;
  private Routes routes;
  private Directory directory;
  private Dispatcher dispatcher;

  /** That standby, until its routes are known. */
  private @Nullable Contact successor;

  /**
   * Starts a client, which keeps trying the managers until one answers.
   *
   * @param ready runs once calls can be made
   */
  public static Client start(
      Environment env, List<Address> managers, ClientSettings settings, Runnable ready) {
    if (managers.isEmpty()) {
      throw new IllegalArgumentException("a client needs the address of at least one manager");
    }
    Client client = new Client(env, managers, settings, ready);
    client.refreshSchema();
    return client;
  }

  private Client(Environment env, List<Address> managers, ClientSettings settings, Runnable ready) {
    this.env = env;
    this.settings = settings;
    whenReady = ready;
    identity = env.random().nextLong();
    explicitIdentity = env.random().nextLong();
    Contact first = new Contact(managers, settings.cluster());
    switchboard = first.switchboard;
    routes = first.routes;
    directory = first.directory;
    dispatcher = first.dispatcher;
    watches = new Watches(env, first.switchboard, routes, clock, this::readIn, this::refreshRoute);
    groups = new Groups(env, new PresentCluster());
  }

  public boolean isReady() {
    return whenReady == null;
  }

  /** What the client still waits for, or what last went wrong in reaching the managers. */
  public String whyNotReady() {
    return dispatcher.survey.hasStarted() ? "no node has answered" : directory.problem();
  }

  public int partitions() {
    return routes.partitions();
  }

  /** The enabled schema as last heard. The array is replaced when it changes: do not modify it. */
  public byte[] schema() {
    return schema;
  }

  /** The enabled feature level, as last heard. */
  public int level() {
    return switchboard.heardLevel();
  }

  /** The cluster's time, which it knows a message's travel late. */
  public long clusterMillis() {
    return clock.millis(env.nanos());
  }

  /**
   * Asks nodes for the time, and never fails. The asker soon gets a function from a recent reading
   * of the monotonic clock to the cluster's time then, which errs early.
   */
  public void askTime(Consumer<LongUnaryOperator> asker) {
    dispatcher.poll.ask(asker);
  }

  /** Asks for the schema again, which grows when a new version has reached every node. */
  public void refreshSchema() {
    directory.wantOverview();
  }

  /**
   * As {@link #refreshSchema()}, and runs the task once a manager that is up to date has answered.
   */
  public void refreshSchema(Runnable answered) {
    awaitingSchema.add(answered);
    refreshSchema();
  }

  /** Asks nodes for the time, the feature level and the managers, all of which can change. */
  public void checkTime() {
    dispatcher.survey.repeat();
  }

  /** Sets who hears, of each attempt that an overloaded node refuses, how many ns that took. */
  public void onOverload(LongConsumer listener) {
    dispatcher.overloadListener = listener;
  }

  /** Lets each call wait for all its time in an overload, for a caller that pushes back itself. */
  public void neverShed() {
    dispatcher.shedder.stop();
  }

  /** While calls wait longer than this for the loop, further ones should be refused. */
  public long patienceNanos() {
    return dispatcher.shedder.patienceNanos(env.nanos());
  }

  /** Replaces that of the settings, between the phases of a load. */
  public void setTimeoutNanos(long nanos) {
    dispatcher.shedder.setTimeoutNanos(nanos);
  }

  /** An id that can be written down, and retried from any process until it expires. */
  public RequestId newId() {
    checkReady();
    return new RequestId(explicitIdentity, nextSerial++, clock.millisBeyondHorizons(env.nanos()));
  }

  /**
   * Writes under a new id, which is returned for the record. The partition may forget its result
   * once the callback has run, so a caller that wants to retry by itself uses {@link #newId}.
   */
  public RequestId write(String key, byte[] command, Callback callback) {
    long now = env.nanos();
    RequestId id = nextId(now, now);
    submit(id, false, null, key, command, callback, now, now);
    return id;
  }

  /**
   * Writes under a given id. If that id has been applied, the answer is its first result. A refusal
   * speaks only of this call's attempts.
   */
  public void write(RequestId id, String key, byte[] command, Callback callback) {
    start(true, id, key, command, callback, env.nanos());
  }

  public void read(String key, byte[] command, Callback callback) {
    start(false, null, key, command, callback, env.nanos());
  }

  /**
   * Starts a call that has waited elsewhere since it was made, which counts toward its time-out.
   *
   * @param id null for a write under a new id; a read ignores it
   */
  public void start(
      boolean write,
      @Nullable RequestId id,
      String key,
      byte[] command,
      Callback callback,
      long madeNanos) {
    long now = env.nanos();
    RequestId used = !write ? null : id == null ? nextId(madeNanos, now) : id;
    submit(used, write && id != null, null, key, command, callback, madeNanos, now);
  }

  /** For the events of the service's keys. */
  public Watches watches() {
    checkReady();
    return watches;
  }

  /** For consumer groups. */
  public Groups groups() {
    checkReady();
    return groups;
  }

  private void readIn(int partition, byte[] command, Callback callback) {
    long now = env.nanos();
    submit(null, false, null, partition, null, command, callback, now, now);
  }

  private boolean refreshRoute(int partition) {
    return dispatcher.refreshRoute(partition);
  }

  public Chain newChain() {
    return new Chain(env.random().nextLong());
  }

  /**
   * As {@link #start}, for a call that takes effect only after the chain's earlier ones.
   *
   * @param condition it may name no predecessor until the {@link #level} is the second
   * @param id null for a new one. A read's result is remembered under it too.
   */
  public void startIn(
      Chain chain,
      Condition condition,
      boolean write,
      @Nullable RequestId id,
      String key,
      byte[] command,
      Callback callback,
      long madeNanos) {
    long now = env.nanos();
    Chain.Member member =
        chain.add(
            key, !write, level() < Levels.SECOND && condition.after() == null ? null : condition);
    submit(
        id == null ? nextId(madeNanos, now) : id,
        id != null,
        member,
        key,
        command,
        callback,
        madeNanos,
        now);
  }

  /** Gets the result of a call again, which is {@linkplain Callback#onResultKept kept}. */
  public void fetchResult(
      boolean write, RequestId id, String key, byte[] command, Callback callback) {
    if (write && level() < Levels.SECOND) {
      write(id, key, command, callback);
    } else {
      startIn(Chain.ofOne(), Condition.REPEAT, write, id, key, command, callback, env.nanos());
    }
  }

  private RequestId nextId(long madeNanos, long now) {
    return new RequestId(identity, nextSerial, clock.millisAt(madeNanos, now));
  }

  /** Ends the open calls, whose callbacks run before this returns, and closes the connections. */
  public void close() {
    if (successor != null) {
      successor.directory.close();
      successor = null;
    }
    watches.close();
    groups.close();
    directory.close();
    dispatcher.close();
    dispatcher.deferredOutcomes.deliver();
  }

  private void submit(
      @Nullable RequestId id,
      boolean explicit,
      Chain.@Nullable Member chained,
      String key,
      byte[] command,
      Callback callback,
      long madeNanos,
      long now) {
    checkReady();
    int partition = Partitioning.partitionOf(key, routes.partitions());
    submit(id, explicit, chained, partition, key, command, callback, madeNanos, now);
  }

  private void submit(
      @Nullable RequestId id,
      boolean explicit,
      Chain.@Nullable Member chained,
      int partition,
      @Nullable String key,
      byte[] command,
      Callback callback,
      long madeNanos,
      long now) {
    long serial = nextSerial++;
    int keyHash = Objects.hashCode(key);
    String objection = dispatcher.objection(command.length, chained, madeNanos, now);
    if (objection == null && dispatcher.shedder.refuses(partition, keyHash, now)) {
      objection = Shedder.REASON;
    }
    if (objection != null) {
      if (chained != null) {
        chained.onDone(Outcome.REFUSED);
      }
      dispatcher.deferredOutcomes.add(
          callback, Outcome.REFUSED, objection.getBytes(StandardCharsets.UTF_8));
      return;
    }
    Lane lane = dispatcher.lane(partition);
    Call call = new Call(serial, lane, command, callback, kept, madeNanos, now);
    call.key = key;
    call.keyHash = keyHash;
    call.id = id;
    call.explicit = explicit;
    call.chained = chained;
    dispatcher.start(call);
  }

  private void checkReady() {
    if (!isReady()) {
      throw new IllegalStateException("the client is not ready: " + whyNotReady());
    }
  }

  private void onMoved(String address) {
    if (successor == null) {
      successor = new Contact(Address.parseAll(address), 0);
      successor.directory.wantOverview();
      // Every cluster has that page, and calls wait for each round trip.
      successor.directory.wantPage(0);
    }
  }

  /** Calls keep their ids, which the successor knows, and their deadlines. */
  private void moveTo(Contact next) {
    if (next.equals(successor)) {
      env.reached("a client moves to a standby");
      successor = null;
      directory.close();
      Dispatcher old = dispatcher;
      switchboard = next.switchboard;
      routes = next.routes;
      directory = next.directory;
      dispatcher = next.dispatcher;
      if (!awaitingSchema.isEmpty()) {
        refreshSchema();
      }
      old.handOver(dispatcher);
      watches.moveTo(next.switchboard, routes);
      dispatcher.survey.start(() -> {});
    }
  }

  private final class PresentCluster implements ClusterAccess {
    @Override
    public Switchboard switchboard() {
      return switchboard;
    }

    @Override
    public Routes routes() {
      return routes;
    }

    @Override
    public void call(int partition, boolean isWrite, byte[] command, Callback callback) {
      long now = env.nanos();
      submit(
          isWrite ? nextId(now, now) : null,
          false,
          null,
          partition,
          null,
          command,
          callback,
          now,
          now);
    }
  }

  /** The way to one cluster. */
  private final class Contact implements Directory.Listener {
    final Routes routes = new Routes();
    final Switchboard switchboard;
    final Directory directory;
    final Dispatcher dispatcher;

    Contact(List<Address> managers, long cluster) {
      switchboard = new Switchboard(env, ClusterAddress.idOf(managers, cluster), Member.NOBODY);
      directory = new Directory(env, switchboard, managers, routes, this);
      dispatcher = new Dispatcher(env, switchboard, settings, routes, directory, clock);
      dispatcher.moveListener = Client.this::onMoved;
    }

    @Override
    public void onOverview(RouteMessage.Overview overview) {
      clock.onManagerTime(overview.wallMillis(), env.nanos());
      if (overview.schema().length > 0 && !Arrays.equals(schema, overview.schema())) {
        schema = overview.schema();
      }
      if (routes.partitions() == 0) {
        routes.setPartitions(overview.partitions());
        if (settings.loadAllRoutes()) {
          for (int page = 0; page < RoutePage.count(overview.partitions()); page++) {
            directory.wantPage(page);
          }
        } else {
          onPagesLoaded();
        }
      }
      List<Runnable> due = List.copyOf(awaitingSchema);
      awaitingSchema.clear();
      due.forEach(Runnable::run);
    }

    @Override
    public void onPagesLoaded() {
      if (equals(successor)) {
        env.atEndOfTurn(() -> moveTo(this));
      } else {
        dispatcher.survey.start(this::onTimeKnown);
      }
    }

    private void onTimeKnown() {
      Runnable ready = whenReady;
      whenReady = null;
      if (ready != null) {
        ready.run();
      }
    }

    @Override
    public boolean onFound(CallMessage.Located answer) {
      return dispatcher.onLocated(answer, true);
    }
  }
}
