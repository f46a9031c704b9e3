package dev.understudy.node.calls;

import dev.understudy.node.link.NodeParts;
import dev.understudy.node.replica.Caller;
import dev.understudy.node.replica.protocol.SyncTimes;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.CallMessage.Request;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.ConnectionClock;
import dev.understudy.protocol.TraceContext;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.service.call.CallPeek;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One client's connection. It passes on the requests that have time and room, and answers. */
final class ClientConnection implements Channel.Handler<CallMessage> {
  private static final long CROWD_PERIOD_NANOS = 16_000_000_000L;

  /** A client that does not read its answers is not read from either. */
  private static final long MAX_BACKLOG_BYTES = 8 << 20;

  private static final int BACKLOG_CHECK_BYTES = 64 << 10;

  /** A call costs 1, and 1 more for so many bytes, as at the worker. */
  private static final int CHEAP_CALL_BYTES = 2048;

  /** How often a client that sends deadlines is told the connection's time, as clocks drift. */
  private static final long AGE_NANOS = 1_000_000_000;

  private static final byte[] EMPTY = {};

  private final Calls calls;
  private final NodeParts parts;
  private final ConnectionClock clock = new ConnectionClock();
  private final LargeReads largeReads = new LargeReads(() -> channel().backlogBytes());

  /** A lambda that a failover first made would cost the compiled code around it. */
  private final Locator.Asker asker = new Locator.Asker(this::send);

  private @Nullable Channel<CallMessage> channel;
  private long toldAgeNanos;
  private int uncheckedBytes;
  private int openCalls;
  private boolean isMuted;
  private boolean takesNews;
  private boolean knowsHolds;
  private @Nullable TraceContext nextTrace;
  private int toldShare = CallMessage.Share.MOST_CALLS;

  ClientConnection(Calls calls) {
    this.calls = calls;
    parts = calls.parts;
  }

  private Channel<CallMessage> channel() {
    return Objects.requireNonNull(channel);
  }

  @Override
  public void onOpen(Channel<CallMessage> opened, Hello hello) {
    channel = opened;
    asker.knowsStreams = hello.levels().built() >= Levels.THIRD;
    knowsHolds = hello.levels().built() >= Levels.FOURTH;
    toldAgeNanos = parts.clock().turnNanos();
    clock.set(0, toldAgeNanos);
    opened.onOverdue(millis -> calls.shares.onSocketWait(millis * 1_000_000L));
    opened.sendPieces();
  }

  private boolean exceedsShare() {
    // Only in passing, since a lasting crowd would leave each client a few calls at a time.
    boolean mayPretend = parts.clock().turnNanos() % CROWD_PERIOD_NANOS < CROWD_PERIOD_NANOS / 16;
    if (mayPretend && parts.env().rarely("a request is refused as one of a crowd")) {
      calls.shares.makeLeast();
      return true;
    }
    return calls.shares.isExceededBy(openCalls);
  }

  @Override
  public void expect(List<CallMessage> messages) {
    if (calls.replicas.readAhead.isUseless()) {
      return;
    }
    int[] partitions = new int[messages.size()];
    int count = 0;
    for (CallMessage message : messages) {
      if (message instanceof Request request) {
        partitions[count++] = request.partition();
      }
    }
    calls.replicas.readAhead.expect(partitions, count);
  }

  @Override
  public void onMessage(Channel<CallMessage> from, CallMessage message) {
    if (message instanceof Request request) {
      onRequest(request);
    } else if (message instanceof CallMessage.Traced traced) {
      nextTrace = traced.context();
    } else if (message instanceof CallMessage.Locate locate) {
      calls.locator.locate(locate, asker);
    } else if (message instanceof CallMessage.Ping) {
      send(new CallMessage.Pong(parts.clock().wallMillis()));
    } else if (message instanceof CallMessage.AskEarlierTime) {
      send(new CallMessage.EarlierTime(parts.clock().millisForReaders()));
    } else if (message instanceof CallMessage.AskBearings) {
      send(new CallMessage.Bearings(parts.switchboard().level(), parts.managers().addresses()));
    } else if (message instanceof CallMessage.AskForSuspects) {
      takesNews = true;
      calls.warnings.add(asker);
    } else {
      close();
    }
  }

  private void onRequest(Request request) {
    parts.env().onCall();
    Attempt attempt = new Attempt(request);
    if (exceedsShare()) {
      calls.replicas.countRefusal();
      attempt.refuseAsCrowded(request.tag());
    } else if (attempt.willBeLate()) {
      attempt.refuse();
    } else if (!calls.answersItself(attempt, request)) {
      attempt.pace();
    }
  }

  @Override
  public void onClosed(Channel<CallMessage> closed, Channel.Ending ending, String reason) {
    close();
  }

  private void close() {
    channel().close();
    largeReads.clear();
    while (openCalls > 0) {
      onCallEnded(false);
    }
    calls.warnings.remove(asker);
  }

  /** Those of a closed connection have been counted as ended, since some never will. */
  private void onCallEnded(boolean served) {
    if (openCalls > 0) {
      calls.shares.onEnded(--openCalls, served);
    }
  }

  private void send(CallMessage message) {
    Channel<CallMessage> to = channel();
    to.send(message);
    uncheckedBytes += 32;
    if (uncheckedBytes >= BACKLOG_CHECK_BYTES) {
      uncheckedBytes = 0;
      long backlogBytes = to.backlogBytes();
      if (backlogBytes > 8 * MAX_BACKLOG_BYTES) {
        // Requests already taken can have large answers. The client will ask again.
        close();
      } else if (backlogBytes > MAX_BACKLOG_BYTES && !isMuted) {
        isMuted = true;
        to.setReading(false);
        calls.behind.add(this);
      }
    }
  }

  /** Goes on as far as the client has taken its answers. */
  void onTick() {
    if (isMuted && channel().backlogBytes() <= MAX_BACKLOG_BYTES / 2) {
      isMuted = false;
      channel().setReading(true);
    }
    largeReads.onTick();
    if (isMuted || largeReads.anyWait()) {
      calls.behind.add(this);
    }
  }

  /** One request, from when it is read until it is answered. */
  private final class Attempt implements Caller {
    private final @Nullable CallMeter meter = calls.meter;
    private final long cameNanos = meter == null ? 0 : parts.env().nanos();
    private final long deadlineNanos;
    private final Request request;
    private final int method;
    private final @Nullable TraceContext trace = nextTrace;
    private long runningNanos;
    private long diskNanos;
    private long ranNanos;
    private @Nullable SyncTimes syncs;
    private long logIndex;

    /** The room that is kept for its result. */
    private int keptBytes;

    Attempt(Request request) {
      deadlineNanos = clock.nanosAt(request.deadline());
      this.request = request;
      method = CallPeek.methodOf(Calls.commandOf(request));
      if (trace != null) {
        nextTrace = null;
      }
      calls.shares.onOpened(++openCalls);
    }

    private boolean reads() {
      return request instanceof CallMessage.ReadRequest;
    }

    @Override
    public @Nullable TraceContext trace() {
      return trace;
    }

    @Override
    public void onTimed(long running, long disk, long ended) {
      runningNanos = running;
      diskNanos = disk;
      ranNanos = ended;
    }

    @Override
    public void onCommitted(SyncTimes ofItsPrimary, long index) {
      syncs = ofItsPrimary;
      logIndex = index;
    }

    private void measure(CallMeter by, Status status, byte[] body) {
      long now = parts.env().nanos();
      by.onAnswered(method, status, body, now - cameNanos);
      if (trace != null || now - cameNanos >= by.slowNanos()) {
        by.explain(
            new CallTimes(
                request,
                trace,
                status,
                cameNanos,
                runningNanos,
                diskNanos,
                ranNanos == 0 ? now : ranNanos,
                syncs == null ? List.of() : syncs.of(logIndex),
                now));
      }
    }

    @Override
    public boolean isOneOfMany() {
      return openCalls > CallMessage.Share.LEAST_CALLS;
    }

    @Override
    public boolean isLight() {
      return calls.shares.isLight(openCalls);
    }

    @Override
    public long deadlineNanos() {
      return deadlineNanos;
    }

    boolean isLate() {
      return parts.clock().turnNanos() > deadlineNanos;
    }

    boolean willBeLate() {
      long waitNanos = isOneOfMany() ? calls.shares.waitNanos() : 0;
      return parts.clock().turnNanos() + waitNanos > deadlineNanos;
    }

    void refuse() {
      calls.replicas.countRefusal();
      refuseForNow(request.tag());
    }

    /** Starts it, or has it wait if its key floods the node. */
    void pace() {
      byte[] command = Calls.commandOf(request);
      int cost = 1 + (command.length + expectedBytes()) / CHEAP_CALL_BYTES;
      FloodGate gate = calls.floodGate;
      if (!calls.hotKeys.floods(request.partition(), command)) {
        gate.onOtherCall();
        start();
      } else if (gate.isOpen()) {
        start();
      } else if (gate.isFull()) {
        refuse();
        return;
      } else {
        gate.add(new Deferred(command.length, cost, this::start));
      }
      if (calls.hotKeys.onCall(request.partition(), command, cost)) {
        gate.releaseAll();
      }
    }

    private int expectedBytes() {
      return reads() ? calls.readSizes.expectedBytes(method) : 0;
    }

    private void start() {
      int expectedBytes = expectedBytes();
      if (expectedBytes <= LargeReads.LARGE_BYTES) {
        calls.route(this, request);
        return;
      }
      calls.behind.add(ClientConnection.this);
      Runnable route =
          () -> {
            keptBytes = expectedBytes;
            calls.route(this, request);
          };
      if (!largeReads.offer(
          request.partition(),
          new Deferred(Calls.commandOf(request).length, expectedBytes, route))) {
        refuse();
      }
    }

    @Override
    public void answer(long tag, Status status, byte[] body) {
      if (reads() && status == Status.OK) {
        calls.readSizes.onResult(method, body.length);
        if (largeReads.mustDrop(body.length, keptBytes)) {
          parts.env().reached("a large read finds its connection behind");
          refuseForNow(tag);
          return;
        }
      }
      if (meter != null) {
        measure(meter, status, body);
      }
      onCallEnded(status == Status.OK);
      tellShareIfNew();
      tellAgeIfDue();
      uncheckedBytes += body.length;
      send(new CallMessage.Response(tag, status, body));
      if (keptBytes > 0) {
        largeReads.onEnded(request.partition(), keptBytes);
      }
    }

    /** A relay takes no news, and would pass on only the answer. */
    @Override
    public boolean tryAskToHold(long tag, int millis) {
      boolean holds = knowsHolds && takesNews;
      if (holds) {
        send(new CallMessage.Hold(tag, millis));
      }
      return holds;
    }

    private void tellShareIfNew() {
      if (toldShare != calls.shares.calls() && takesNews) {
        toldShare = calls.shares.calls();
        send(new CallMessage.Share(toldShare));
      }
    }

    /** A call may seem late only because the client's reading is old, or was slow to come. */
    private void tellAgeIfDue() {
      if (deadlineNanos != Long.MAX_VALUE
          && parts.clock().turnNanos() - toldAgeNanos > (isLate() ? 0 : AGE_NANOS)) {
        toldAgeNanos = parts.clock().turnNanos();
        send(new CallMessage.Age(clock.millisAt(toldAgeNanos)));
      }
    }

    @Override
    public void redirect(long tag, int partition, Status status) {
      calls.locator.tellIfNew(partition, asker);
      answer(tag, status, EMPTY);
    }
  }
}
