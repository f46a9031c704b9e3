package dev.understudy.node.calls;

import dev.understudy.node.link.NodeParts;
import dev.understudy.node.replica.Caller;
import dev.understudy.node.replica.Replicas;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.CallMessage.Request;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.service.Glance;
import dev.understudy.service.Schema;
import dev.understudy.service.Service;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Takes clients' connections, checks their requests, and passes them to the right replica. */
public final class Calls {
  private static final long CROWD_PERIOD_NANOS = 16_000_000_000L;

  /** A client that does not read its answers is not read from either. */
  private static final long MAX_BACKLOG_BYTES = 8 << 20;

  /** Beyond this a large read is refused. With the largest it stays within the limit above. */
  private static final long READS_BACKLOG_BYTES = 3 << 20;

  private static final int BACKLOG_CHECK_BYTES = 64 << 10;

  /** What a request takes on the wire, beyond its command. */
  private static final int REQUEST_BYTES = 32;

  private static final byte[] EMPTY = {};

  private final NodeParts parts;
  private final Replicas replicas;
  private final Locator locator;
  private final Relay relay;
  private final byte[] ownSchema;
  private final List<ClientConnection> muted = new ArrayList<>();
  private @Nullable CallMeter meter;
  private Service.Gate gate;

  public Calls(NodeParts parts, Replicas replicas, byte[] ownSchema, Service.Gate gate) {
    this.ownSchema = ownSchema;
    this.parts = parts;
    this.replicas = replicas;
    this.gate = gate;
    locator = new Locator(parts.clock(), replicas);
    relay = new Relay(parts, replicas::onNotGreetedBy);
    parts.switchboard().accept(Hello.Purpose.CALLS, CallMessage.CODEC, ClientConnection::new);
  }

  public void setMeter(@Nullable CallMeter listener) {
    meter = listener;
  }

  public void setGate(Service.Gate newGate) {
    gate = newGate;
  }

  public void onRouteChanged(int partition) {
    locator.onRouteChanged(partition);
  }

  public void onTick() {
    locator.onTick();
    relay.onTick();
    muted.removeIf(ClientConnection::tryUnmute);
  }

  private void onRequest(Caller caller, Request request) {
    if (request instanceof CallMessage.ReadRequest read && Schema.isQuestion(read.command())) {
      caller.answer(request.tag(), Status.OK, ownSchema);
      return;
    }
    String objection = objectionTo(request);
    if (objection != null) {
      caller.answer(request.tag(), Status.INVALID, objection.getBytes(StandardCharsets.UTF_8));
    } else if (!replicas.offer(caller, request)) {
      Config config = replicas.configOf(request.partition());
      if (config == null || !request.relay() || !relay.pass(caller, request, config.primary())) {
        caller.redirect(request.tag(), request.partition(), Status.NOT_PRIMARY);
      }
    }
  }

  private @Nullable String objectionTo(Request request) {
    byte[] command = commandOf(request);
    Write write = request instanceof CallMessage.WriteRequest sent ? sent.write() : null;
    if (write != null && write.place() != null && !gate.takesChains()) {
      return "only a service on a store takes calls in a chain";
    }
    return command.length > Write.MAX_COMMAND_BYTES
        ? "a request may have at most " + Write.MAX_COMMAND_BYTES + " bytes"
        : gate.objection(command, write != null && !write.onlyReads(), request.partition());
  }

  static byte[] commandOf(Request request) {
    return request instanceof CallMessage.WriteRequest write
        ? write.write().command()
        : ((CallMessage.ReadRequest) request).command();
  }

  /** Times one request. */
  private final class Metered implements Caller {
    private final Caller client;
    private final int method;
    private final CallMeter listener;
    private final long cameNanos = parts.env().nanos();

    Metered(Caller client, Request request, CallMeter listener) {
      this.client = client;
      this.listener = listener;
      method = Glance.methodOf(commandOf(request));
    }

    @Override
    public void answer(long tag, Status status, byte[] body) {
      listener.onAnswered(method, status, body, parts.env().nanos() - cameNanos);
      client.answer(tag, status, body);
    }

    @Override
    public void redirect(long tag, int partition, Status status) {
      listener.onAnswered(method, status, EMPTY, parts.env().nanos() - cameNanos);
      client.redirect(tag, partition, status);
    }
  }

  private final class ClientConnection implements Channel.Handler<CallMessage>, Caller {
    private @Nullable Channel<CallMessage> channel;
    private int toldPartition;
    private long toldVersion;
    private int uncheckedBytes;
    private boolean isMuted;
    private boolean isOverdue;
    private int shareLeftBytes;

    @Override
    public void onOpen(Channel<CallMessage> opened, Hello hello) {
      channel = opened;
      // An earlier client would repeat at once all that was refused.
      if (hello.revision() >= Hello.CROWDED_REFUSALS) {
        opened.onOverdue(this::onOverdue);
      }
      if (hello.revision() >= Hello.ANSWERS_IN_PIECES) {
        opened.sendPieces();
      }
    }

    private void onOverdue(int shareBytes) {
      isOverdue = true;
      shareLeftBytes = shareBytes;
      parts.env().atEndOfTurn(() -> isOverdue = false);
    }

    /** The first request is taken whatever its size, so that large ones get through too. */
    private boolean hasRoomFor(Request request) {
      if (!isOverdue) {
        // Only in passing, since a lasting crowd would leave each client a few calls at a time.
        boolean mayPretend =
            parts.clock().turnNanos() % CROWD_PERIOD_NANOS < CROWD_PERIOD_NANOS / 16;
        return !(mayPretend && parts.env().rarely("a request is refused as one of a crowd"));
      } else if (shareLeftBytes <= 0) {
        return false;
      }
      shareLeftBytes -= REQUEST_BYTES + commandOf(request).length;
      return true;
    }

    @Override
    public void expect(List<CallMessage> messages) {
      int[] partitions = new int[messages.size()];
      int count = 0;
      for (CallMessage message : messages) {
        if (message instanceof CallMessage.WriteRequest write) {
          partitions[count++] = write.partition();
        }
      }
      replicas.expect(partitions, count);
    }

    @Override
    public void onMessage(Channel<CallMessage> from, CallMessage message) {
      if (message instanceof Request request) {
        if (hasRoomFor(request)) {
          Caller caller = meter == null ? this : new Metered(this, request, meter);
          onRequest(
              request instanceof CallMessage.ReadRequest ? new Reader(caller) : caller, request);
        } else {
          if (meter != null) {
            meter.onAnswered(Glance.methodOf(commandOf(request)), Status.OVERLOADED, EMPTY, 0);
          }
          replicas.countRefusal();
          send(CallMessage.Response.crowded(request.tag()));
        }
      } else if (message instanceof CallMessage.Locate locate) {
        locator.locate(locate, this::send);
      } else if (message instanceof CallMessage.Ping) {
        send(new CallMessage.Pong(parts.clock().wallMillis()));
      } else {
        from.close();
      }
    }

    @Override
    public void onClosed(Channel<CallMessage> closed, Channel.Ending ending, String reason) {}

    @Override
    public void answer(long tag, Status status, byte[] body) {
      uncheckedBytes += body.length;
      send(new CallMessage.Response(tag, status, body));
    }

    @Override
    public void redirect(long tag, int partition, Status status) {
      Config config = replicas.configOf(partition);
      if (config != null && (partition != toldPartition || config.version() != toldVersion)) {
        toldPartition = partition;
        toldVersion = config.version();
        send(locator.located(partition));
      }
      answer(tag, status, EMPTY);
    }

    private void send(CallMessage message) {
      Channel<CallMessage> to = Objects.requireNonNull(channel);
      to.send(message);
      uncheckedBytes += 32;
      if (uncheckedBytes >= BACKLOG_CHECK_BYTES) {
        uncheckedBytes = 0;
        long backlogBytes = to.backlogBytes();
        if (backlogBytes > 8 * MAX_BACKLOG_BYTES) {
          // Requests already taken can have large answers. The client will ask again.
          to.close();
        } else if (backlogBytes > MAX_BACKLOG_BYTES && !isMuted) {
          isMuted = true;
          to.setReading(false);
          muted.add(this);
        }
      }
    }

    /** Keeps large results from piling up ahead of the client's calls to other partitions. */
    private final class Reader implements Caller {
      private final Caller client;

      Reader(Caller client) {
        this.client = client;
      }

      @Override
      public void answer(long tag, Status status, byte[] body) {
        if (body.length > BACKLOG_CHECK_BYTES
            && Objects.requireNonNull(channel).backlogBytes() > READS_BACKLOG_BYTES) {
          parts.env().reached("a large read finds its connection behind");
          client.refuseForNow(tag);
        } else {
          client.answer(tag, status, body);
        }
      }

      @Override
      public void redirect(long tag, int partition, Status status) {
        client.redirect(tag, partition, status);
      }
    }

    boolean tryUnmute() {
      Channel<CallMessage> to = Objects.requireNonNull(channel);
      isMuted = to.backlogBytes() > MAX_BACKLOG_BYTES / 2;
      if (!isMuted) {
        to.setReading(true);
      }
      return !isMuted;
    }
  }
}
