package dev.understudy.node.calls;

import dev.understudy.node.link.NodeParts;
import dev.understudy.node.replica.Caller;
import dev.understudy.node.replica.Replicas;
import dev.understudy.node.replica.admission.ResultSizes;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.CallMessage.Request;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.KeyLoad;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Family;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.service.Service;
import dev.understudy.service.call.CallPeek;
import dev.understudy.service.consumers.GroupCommand;
import dev.understudy.service.events.EventQuery;
import dev.understudy.service.schema.Schema;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Takes clients' connections, checks their requests, and passes them to the right replica. */
public final class Calls {
  final NodeParts parts;
  final Replicas replicas;

  final Locator locator;
  final Warnings warnings;
  final Shares shares = new Shares();
  final HotKeys hotKeys;
  final FloodGate floodGate;
  final ResultSizes readSizes = new ResultSizes();

  /** The connections that wait for their clients to take answers. */
  final Set<ClientConnection> behind = new LinkedHashSet<>();

  @Nullable CallMeter meter;
  private final Relay relay;
  private final int partitions;
  private final byte[] ownSchema;
  private Service.Gate gate;

  public Calls(
      NodeParts parts,
      Replicas replicas,
      int partitions,
      byte[] ownSchema,
      Service.Gate gate,
      Function<byte[], String> keyOf) {
    this.ownSchema = ownSchema;
    this.parts = parts;
    this.replicas = replicas;
    this.partitions = partitions;
    this.gate = gate;
    hotKeys =
        new HotKeys(
            command -> CallPeek.isAboutEvents(command) ? EventQuery.NAME : keyOf.apply(command),
            parts.env().nanos());
    floodGate = new FloodGate(parts.env(), parts.clock());

    locator = new Locator(parts.clock(), replicas);
    warnings = new Warnings(locator);
    replicas.whenSuspecting(warnings::onSuspected);
    relay = new Relay(parts, replicas::onNotGreetedBy);
    parts
        .switchboard()
        .accept(
            Hello.Purpose.CALLS,
            Family.serving(
                CallMessage.CODEC,
                CallMessage.WriteRequest.class,
                CallMessage.ReadRequest.class,
                CallMessage.Traced.class,
                CallMessage.Locate.class,
                CallMessage.Ping.class,
                CallMessage.AskEarlierTime.class,
                CallMessage.AskBearings.class,
                CallMessage.AskForSuspects.class),
            () -> new ClientConnection(this));
  }

  public void setMeter(@Nullable CallMeter listener) {
    meter = listener;
  }

  public void setGate(Service.Gate newGate) {
    gate = newGate;
  }

  public void onRouteChanged(int number) {
    locator.onRouteChanged(number);
    Config config = replicas.host.configOf(number);
    if (config != null
        && config.stream() != null
        && config.term() == config.version()
        && config.primary().equals(replicas.host.self)
        && !config.released()
        && replicas.host.links.latePeers.areAny()) {
      warnings.onTakenOver(config);
    }
  }

  public void onTick() {
    locator.onTick();
    warnings.onTick();
    relay.onTick();
    shares.onHeld(replicas.heldWrites());
    shares.onTick(parts.state().queueNanos(), parts.env().nanos());
    replicas.gauge().onCallWait(Math.max(shares.waitNanos(), floodGate.waitNanos()));
    floodGate.onTick(
        replicas.gauge().busyPercent(),
        hotKeys.floodedPartitions().mapToLong(replicas::ownQueueNanos).max().orElse(0));
    hotKeys.onTick(parts.env().nanos());
    if (!behind.isEmpty()) {
      List<ClientConnection> due = List.copyOf(behind);
      behind.clear();
      due.forEach(ClientConnection::onTick);
    }
  }

  public List<KeyLoad> hotKeys() {
    return hotKeys.named();
  }

  /** Answers a request that is for no replica, if it is one. */
  boolean answersItself(Caller caller, Request request) {
    if (request instanceof CallMessage.ReadRequest read && Schema.isQuestion(read.command())) {
      caller.answer(request.tag(), Status.OK, ownSchema);
      return true;
    }
    String objection = objectionTo(request);
    if (objection != null) {
      caller.answer(request.tag(), Status.INVALID, objection.getBytes(StandardCharsets.UTF_8));
    }
    return objection != null;
  }

  void route(Caller caller, Request request) {
    if (!replicas.offer(caller, request)) {
      Config config = replicas.configOf(request.partition());
      if (config == null || !request.relay() || !relay.pass(caller, request, config.primary())) {
        caller.redirect(request.tag(), request.partition(), Status.NOT_PRIMARY);
      }
    }
  }

  private @Nullable String objectionTo(Request request) {
    byte[] command = commandOf(request);
    Write write = request instanceof CallMessage.WriteRequest sent ? sent.write() : null;
    if (command.length > Write.MAX_COMMAND_BYTES) {
      return "a request may have at most " + Write.MAX_COMMAND_BYTES + " bytes";
    } else if (GroupCommand.isIn(command)) {
      return objectionToGroupCommand(request, false);
    }
    return write == null && EventQuery.isIn(command)
        ? EventQuery.objection(command, request.partition(), partitions)
        : gate.objection(command, write != null && !write.onlyReads(), request.partition());
  }

  boolean hasLevel(int level) {
    return parts.switchboard().level() >= level;
  }

  @Nullable String objectionToGroupCommand(Request request, boolean isOperator) {
    return !hasLevel(Levels.THIRD)
        ? "consumer groups wait for feature level 3, which the cluster has not enabled"
        : GroupCommand.objection(
            commandOf(request), request instanceof CallMessage.WriteRequest, isOperator);
  }

  @Nullable String objectionToWrite(byte[] command, int partition) {
    return gate.objection(command, true, partition);
  }

  static byte[] commandOf(Request request) {
    return request instanceof CallMessage.WriteRequest write
        ? write.write().command()
        : ((CallMessage.ReadRequest) request).command();
  }
}
