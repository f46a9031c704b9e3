package dev.understudy.workload.load;

import dev.understudy.api.ServiceException;
import dev.understudy.client.Callback;
import dev.understudy.client.Client;
import dev.understudy.client.Outcome;
import dev.understudy.client.RequestId;
import dev.understudy.client.Watches;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.call.DroppedResults;
import dev.understudy.service.schema.Signature;
import dev.understudy.workload.history.Bodies;
import dev.understudy.workload.history.Request;
import dev.understudy.workload.history.RequestLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Sends one client's requests, and records and measures each of them exactly once. */
final class Caller {
  private static final Outcome[] OUTCOMES = Outcome.values();
  private static final byte[] NOTHING = {};

  final RequestLog log;
  final Meter meter;
  final Draw draw;

  /** Null unless the workload is an application. */
  @Nullable Actors actors;

  long keysReadBack;

  private final Load load;
  private final int number;
  private final Client client;
  private final LongSupplier clock;
  private final long origin;
  private final Encoder packed = new Encoder(128);
  private @Nullable RequestId firstId;
  private @Nullable Open newest;
  private ObjLongConsumer<Outcome> listener = (outcome, now) -> {};
  private int open;
  private long openBytes;

  /** Records a request in a form of its own. */
  interface Recorder {
    /** The body is empty unless the request was answered. */
    void onEnded(Outcome outcome, byte[] body, long now);
  }

  /** A request without an answer, in a list of all such. */
  private final class Open implements Callback {
    final String key;
    final Signature method;
    final int commandBytes;
    final int user;
    final boolean fills;
    final long intended;
    final long start;

    /** The request's part of its record, packed while the processor still had it in its cache. */
    byte[] begun = NOTHING;

    /** Null if it gets the usual record. */
    @Nullable Recorder recorder;

    @Nullable Runnable onAnswered;

    /** The actor that waits for it, which counts as open in its place. */
    @Nullable Callback actor;

    boolean outlastsPhases;

    @Nullable Open older;
    @Nullable Open newer;
    boolean ended;

    Open(Call call, int user, boolean fills, long intended, long start) {
      this.method = call.method;
      this.key = call.key;
      commandBytes = call.command.length;
      this.user = user;
      this.fills = fills;
      this.intended = intended;
      this.start = start;
    }

    @Override
    public void onDone(Outcome outcome, byte[] body) {
      if (!ended) {
        long now = clock.getAsLong();
        end(this, outcome, body, now);
        if (actor != null) {
          actor.onDone(outcome, body);
        }
        if (!outlastsPhases) {
          listener.accept(outcome, now);
        }
      }
    }
  }

  Caller(Load load, int number, Client client, LongSupplier clock, Draw draw, Load.OnLoop shared) {
    log = new RequestLog(shared.chunks(), this::unpack);
    meter = shared.meter();
    this.load = load;
    this.number = number;
    this.client = client;
    this.clock = clock;
    this.draw = draw;
    origin = clock.getAsLong();
    client.onOverload(nanos -> meter.onOverload(nanos, clock.getAsLong()));
  }

  /** Sets who hears of each request's end, and of its time. */
  void listen(ObjLongConsumer<Outcome> next) {
    listener = next;
  }

  int open() {
    return actors == null ? open : open + actors.open();
  }

  Watches watches() {
    return client.watches();
  }

  long now() {
    return clock.getAsLong();
  }

  void onActionEnded() {
    listener.accept(Outcome.OK, now());
  }

  long openBytes() {
    return openBytes;
  }

  void send(String operation, int user, long intended) {
    if (actors != null) {
      actors.act(operation, user, intended);
      return;
    }
    send(
        load.workload.call(operation, draw.of(user)),
        user,
        operation.equals(load.filler),
        intended);
  }

  void send(Call call, int user, boolean fills, long intended) {
    send(call, new Open(call, user, fills, intended, clock.getAsLong()));
  }

  void sendFor(Callback actor, boolean outlastsPhases, Call call, int user, long intended) {
    Open request = new Open(call, user, false, intended, now());
    request.actor = actor;
    request.outlastsPhases = outlastsPhases;
    send(call, request);
  }

  private void send(Call call, Open request) {
    RequestId id = start(call, request);
    request.begun = packRequest(call, request.start, id);
  }

  /**
   * Sends the calls that show what one key holds at the end, and counts it once all are answered.
   */
  void readBack(List<Call> wanted, int user) {
    List<Call> calls = wanted.stream().filter(load::mayReadBack).toList();
    int[] missing = {calls.size()};
    keysReadBack += calls.isEmpty() ? 1 : 0;
    for (Call call : calls) {
      Open request = new Open(call, user, false, Long.MIN_VALUE, clock.getAsLong());
      request.onAnswered = () -> keysReadBack += --missing[0] == 0 ? 1 : 0;
      send(call, request);
    }
  }

  /** Sends a write that is not measured, and that someone else records. */
  RequestId write(Call call, int user, Recorder recorder) {
    Open request = new Open(call, user, false, Long.MIN_VALUE, clock.getAsLong());
    request.recorder = recorder;
    return Objects.requireNonNull(start(call, request));
  }

  /** Returns a write's id. */
  private @Nullable RequestId start(Call call, Open request) {
    request.older = newest;
    if (newest != null) {
      newest.newer = request;
    }
    newest = request;
    open += request.actor == null ? 1 : 0;
    openBytes += call.command.length;
    if (call.method.write()) {
      load.written.add(request.user);
      return client.write(call.key, call.command, request);
    }
    client.read(call.key, call.command, request);
    return null;
  }

  /** Counts a request that was due, but for which there never was room. */
  void skip(String operation, int user, long intended, long now) {
    meter.onEnded(
        actors != null || load.workload.call(operation, draw.of(user)).method.write(),
        Outcome.UNKNOWN,
        intended,
        now);
  }

  /**
   * Ends a phase. Its open requests are recorded as of unknown outcome, with their waits so far.
   */
  void giveUp(long now) {
    listener = (outcome, at) -> {};
    if (actors != null) {
      actors.giveUp(now);
    }
    endOpen(now, false);
  }

  /** Ends what a client that died left open. Its waits end with its last request. */
  void abandon() {
    if (actors != null) {
      actors.close();
    }
    if (newest != null) {
      endOpen(newest.start, true);
    }
  }

  private void endOpen(long now, boolean all) {
    for (Open request = newest; request != null; ) {
      Open older = request.older;
      if (all || !request.outlastsPhases) {
        end(request, Outcome.UNKNOWN, NOTHING, Math.max(now, request.start));
      }
      request = older;
    }
  }

  private void end(Open request, Outcome told, byte[] body, long now) {
    // It changed nothing, and must not count as a write that was saved.
    boolean metABadDisk =
        (request.method.write() && DroppedResults.isForSpace(body))
            || DroppedResults.isForLostRows(body);
    Outcome outcome = metABadDisk ? Outcome.REFUSED : told;
    if (DroppedResults.isForLostRows(body)) {
      load.keysWithLostRows.add(request.key);
    }
    request.ended = true;
    if (request.older != null) {
      request.older.newer = request.newer;
    }
    if (request.newer != null) {
      request.newer.older = request.older;
    } else {
      newest = request.older;
    }
    request.older = null;
    request.newer = null;
    open -= request.actor == null ? 1 : 0;
    openBytes -= request.commandBytes;
    meter.onEnded(request.method.write(), outcome, request.intended, now);
    if (request.fills && outcome == Outcome.OK) {
      draw.remember(request.user, request.method, body);
    }
    if (request.onAnswered != null && outcome == Outcome.OK) {
      request.onAnswered.run();
    }
    byte[] answer = outcome == Outcome.OK ? body : NOTHING;
    if (request.recorder != null) {
      request.recorder.onEnded(outcome, answer, now);
      return;
    }
    packed.clear();
    packed.putByte(outcome.ordinal()).putVar(now - request.start);
    Bodies.pack(answer, packed);
    log.add(request.begun, packed, 1);
  }

  private byte[] packRequest(Call call, long start, @Nullable RequestId id) {
    RequestLog.begin(call.key, packed).putVar(start - origin);
    if (call.fillerBytes > 0) {
      Bodies.packEndingInFiller(call.command, call.fillerBytes, packed);
    } else {
      Bodies.pack(call.command, packed);
    }
    if (id != null) {
      packId(id, packed);
    }
    return packed.toBytes();
  }

  void packId(RequestId id, Encoder out) {
    firstId = firstId == null ? id : firstId;
    out.putVar(id.client() ^ firstId.client())
        .putVar(id.sequence())
        .putSigned(id.issuedMillis() - firstId.issuedMillis());
  }

  private Request unpack(String key, int position, byte[] array, Decoder in) {
    long start = origin + in.getVar();
    byte[] command = Bodies.unpack(array, in);
    Signature method = load.methodOf(command);
    String id =
        method.write()
            ? unpackId(in).toString()
            : "read-" + number + "-" + start + "-" + in.position();
    Outcome outcome = OUTCOMES[in.getByte()];
    long end = start + in.getVar();
    byte[] body = Bodies.unpack(array, in);
    List<@Nullable Object> arguments = new ArrayList<>(method.plainArguments(command));
    arguments.remove(method.keyPosition());
    return request(id, method, key, arguments, start, end, outcome, body);
  }

  /** One of this client's requests, with its answer as it came. */
  Request request(
      String id,
      Signature method,
      String key,
      List<@Nullable Object> arguments,
      long start,
      long end,
      Outcome outcome,
      byte[] body) {
    try {
      return new Request(
          number,
          id,
          method.name(),
          key,
          arguments,
          start,
          end,
          outcome,
          outcome == Outcome.OK ? method.plainResult(body) : null,
          null);
    } catch (ServiceException | MalformedException thrown) {
      if (thrown instanceof ServiceException failure
          && failure.wasDropped()
          && load.scenario.settings().flag("misbehaving", false)) {
        return new Request(
            number, id, method.name(), key, arguments, start, end, Outcome.REFUSED, null, null);
      }
      return new Request(
          number,
          id,
          method.name(),
          key,
          arguments,
          start,
          end,
          outcome,
          null,
          String.valueOf(thrown.getMessage()));
    }
  }

  RequestId unpackId(Decoder in) {
    RequestId first = Objects.requireNonNull(firstId);
    return new RequestId(
        in.getVar() ^ first.client(), in.getVar(), in.getSigned() + first.issuedMillis());
  }
}
