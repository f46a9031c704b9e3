package dev.understudy.node.calls;

import dev.understudy.env.Address;
import dev.understudy.node.link.NodeParts;
import dev.understudy.node.replica.Caller;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.CallMessage.ReadRequest;
import dev.understudy.protocol.CallMessage.Request;
import dev.understudy.protocol.CallMessage.WriteRequest;
import dev.understudy.protocol.ConnectionClock;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.TraceContext;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.protocol.wire.Upload;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;

/**
 * Passes requests on for clients that cannot reach a primary, as an ordinary client of it. If the
 * primary is out of this node's reach too, it tries a tunnel through each manager in turn.
 */
final class Relay {
  private static final int MAX_OPEN_REQUESTS = 16_384;
  private static final long MAX_BACKLOG_BYTES = 8 << 20;
  private static final long PATIENCE_NANOS = 1_500_000_000L;

  private static final int DIRECT = -1;

  private final NodeParts parts;
  private final IntConsumer onNotGreeted;
  private final Map<Integer, Hop> byPrimary = new TreeMap<>();

  /** By primary, when its next round of the managers may begin. */
  private final Map<Integer, Long> nextRoundAt = new HashMap<>();

  private record Passed(Caller caller, long tag, int partition) {}

  /** The listener is given each primary that did not even greet the relay. */
  Relay(NodeParts parts, IntConsumer onNotGreeted) {
    this.parts = parts;
    this.onNotGreeted = onNotGreeted;
  }

  /** Returns false if there is no other node to pass the request to. */
  boolean pass(Caller caller, Request request, Member primary) {
    int node = primary.node();
    Address address = parts.managers().addressOf(node);
    if (address == null || node == parts.log().self().node()) {
      return false;
    }
    parts.env().reached("request relayed");
    byPrimary.computeIfAbsent(node, unused -> new Hop(node, address, DIRECT)).pass(caller, request);
    return true;
  }

  void onTick() {
    if (!byPrimary.isEmpty()) {
      for (Hop hop : List.copyOf(byPrimary.values())) {
        long now = parts.clock().awakeNanos();
        hop.activeAt = hop.upload.goesOn(hop.channel, now) ? now : hop.activeAt;
        long quietNanos = now - hop.activeAt;
        if (quietNanos > PATIENCE_NANOS) {
          hop.end();
        } else if (quietNanos > PATIENCE_NANOS / 3) {
          hop.ping();
        }
      }
    }
  }

  private final class Hop implements Channel.Handler<CallMessage> {
    private final int node;

    /** The place of a manager in their list, or {@link #DIRECT}. */
    private final int way;

    private final Channel<CallMessage> channel;
    private final Map<Long, Passed> open = new LinkedHashMap<>();
    private final Upload upload = new Upload();
    private final ConnectionClock clock = new ConnectionClock();
    private long lastTag;
    private long activeAt;
    private boolean pinged;
    private boolean greeted;

    Hop(int node, Address address, int way) {
      this.node = node;
      this.way = way;
      Hello.Purpose purpose = way == DIRECT ? Hello.Purpose.CALLS : Hello.Purpose.TUNNEL;
      channel = parts.switchboard().connect(address, purpose, CallMessage.CODEC, this);
      activeAt = parts.clock().awakeNanos();
      if (way != DIRECT) {
        channel.send(new CallMessage.Through(node));
      }
      channel.receivePieces();
      clock.set(0, parts.env().nanos());
    }

    /**
     * A firewall refuses too, so an error leads on as silence does. Errors come at once and most
     * are from dead nodes, so a round of the managers waits as long as silence would have.
     */
    private void tryNextWay() {
      long now = parts.clock().awakeNanos();
      if (way == DIRECT) {
        if (now < nextRoundAt.getOrDefault(node, Long.MIN_VALUE)) {
          return;
        }
        nextRoundAt.put(node, now + PATIENCE_NANOS);
      }
      List<Address> managers = parts.managers().addresses();
      if (way + 1 < managers.size()) {
        byPrimary.put(node, new Hop(node, managers.get(way + 1), way + 1));
      }
    }

    void pass(Caller caller, Request request) {
      if (way != DIRECT && !greeted) {
        // Most silent primaries are dead, and the managers must not get their calls.
        caller.redirect(request.tag(), request.partition(), CallMessage.Status.NOT_PRIMARY);
        return;
      } else if (open.size() >= MAX_OPEN_REQUESTS || channel.backlogBytes() > MAX_BACKLOG_BYTES) {
        caller.refuseForNow(request.tag());
        return;
      }
      if (open.isEmpty()) {
        activeAt = parts.clock().awakeNanos();
      }
      int partition = request.partition();
      open.put(++lastTag, new Passed(caller, request.tag(), partition));
      long deadline = clock.millisAt(caller.deadlineNanos());
      TraceContext trace = caller.trace();
      if (trace != null && parts.switchboard().level() >= Levels.THIRD) {
        channel.send(new CallMessage.Traced(trace));
      }
      channel.send(
          request instanceof WriteRequest write
              ? new WriteRequest(lastTag, partition, false, deadline, write.write())
              : new ReadRequest(lastTag, partition, false, deadline, Calls.commandOf(request)));
      int bytes = Calls.commandOf(request).length;
      if (bytes >= Upload.LARGE_BYTES) {
        upload.onSent(bytes, parts.clock().awakeNanos());
        // Its answer shows that the bytes have arrived.
        sendPing();
      }
    }

    /** A call may take far longer than the patience, so it is the primary that must answer. */
    void ping() {
      if (!pinged && !open.isEmpty()) {
        sendPing();
      }
    }

    private void sendPing() {
      pinged = true;
      upload.onPing();
      channel.send(new CallMessage.Ping());
    }

    @Override
    public void onOpen(Channel<CallMessage> opened, Hello hello) {
      if (way == DIRECT) {
        onGreeted(hello.sender().node());
      }
    }

    private void onGreeted(int by) {
      greeted = by == node;
      clock.set(0, parts.env().nanos());
      if (!greeted) {
        end();
      }
    }

    @Override
    public void onPiece() {
      activeAt = parts.clock().awakeNanos();
    }

    @Override
    public void onMessage(Channel<CallMessage> from, CallMessage message) {
      activeAt = parts.clock().awakeNanos();
      pinged = false;
      if (message instanceof CallMessage.Response response) {
        Passed passed = open.remove(response.tag());
        if (passed != null) {
          passed.caller().answer(passed.tag(), response.status(), response.body());
        }
      } else if (message instanceof CallMessage.Through opened) {
        parts.env().reached("requests are relayed through a manager");
        onGreeted(opened.node());
      } else if (message instanceof CallMessage.Pong) {
        upload.onPong(activeAt);
      } else if (message instanceof CallMessage.Age age) {
        clock.set(age.millis(), parts.env().nanos());
      }
    }

    @Override
    public void onClosed(Channel<CallMessage> closed, Channel.Ending ending, String reason) {
      end();
    }

    void end() {
      channel.close();
      byPrimary.remove(node);
      if (!greeted && way == DIRECT) {
        onNotGreeted.accept(node);
      }
      for (Passed passed : open.values()) {
        passed.caller().redirect(passed.tag(), passed.partition(), CallMessage.Status.UNCERTAIN);
      }
      if (!greeted && parts.switchboard().level() >= Levels.THIRD) {
        tryNextWay();
      }
    }
  }
}
