package dev.understudy.protocol;

import dev.understudy.env.Address;
import dev.understudy.protocol.wire.AboutPartition;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Family;
import dev.understudy.protocol.wire.Records;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What clients and nodes say to each other. A tag is the client's, and comes back unchanged. */
public sealed interface CallMessage {
  /**
   * A client sends an unanswered call again by then. A connection loses nothing, but a relay may.
   */
  long RESEND_NANOS = 3_000_000_000L;

  /** The outcome of one attempt. */
  enum Status {
    /** The body is the service's result. */
    OK,
    /**
     * This attempt had no effect, as the node is not the primary. A {@link Located} came first if
     * it knows better.
     */
    NOT_PRIMARY,
    /** This attempt had no effect. Try again after a pause, or see {@link Response#crowded}. */
    OVERLOADED,
    /** This attempt had no effect and none will. The body says why, in UTF-8. */
    INVALID,
    /** The primary lost its role, so this attempt may or may not take effect. Try again. */
    UNCERTAIN,
    /**
     * The id is too old to be checked. It was not applied now, but may have been earlier. The body
     * is the time of issue that a new id must exceed, in 8 bytes. See also {@link Condition#early}.
     */
    EXPIRED;

    private static final Status[] ALL = values();
  }

  /** A read or a write. With {@code relay}, a node that is not the primary passes it on. */
  sealed interface Request extends CallMessage, AboutPartition {
    long tag();

    boolean relay();

    /**
     * The time on the {@link ConnectionClock} after which it must not begin to run, or {@link
     * ConnectionClock#NEVER}.
     */
    long deadline();
  }

  record WriteRequest(long tag, int partition, boolean relay, long deadline, Write write)
      implements Request {
    public WriteRequest(long tag, int partition, boolean relay, Write write) {
      this(tag, partition, relay, ConnectionClock.NEVER, write);
    }

    private void encode(Encoder out) {
      Place place = write.place();
      write.encode(RequestHead.encode(this, write, out));
      if (write.isRedated()) {
        out.putLong(write.madeMillis());
      }
      if (place != null) {
        place.encode(out);
      }
    }

    private static WriteRequest decode(Decoder in) {
      RequestHead head = RequestHead.decode(in);
      Write dated = Write.decode(in);
      Write write = head.redated() ? dated.madeAt(in.getLong()) : dated;
      return new WriteRequest(
          head.tag(),
          head.partition(),
          head.relay(),
          head.deadline(),
          head.chained() ? write.at(Place.decode(in, head.conditional())) : write);
    }
  }

  record ReadRequest(long tag, int partition, boolean relay, long deadline, byte[] command)
      implements Request {
    public ReadRequest(long tag, int partition, boolean relay, byte[] command) {
      this(tag, partition, relay, ConnectionClock.NEVER, command);
    }

    private static ReadRequest decode(Decoder in) {
      RequestHead head = RequestHead.decode(in);
      return new ReadRequest(
          head.tag(), head.partition(), head.relay(), head.deadline(), in.getBytes());
    }

    @Override
    public String toString() {
      return "ReadRequest[tag=" + tag + ", partition=" + partition + "]";
    }
  }

  record Response(long tag, Status status, byte[] body) implements CallMessage {
    private static final byte[] CROWDED = {1};

    /** Refuses a call beyond its connection's {@link Share}. Its partition is not at fault. */
    public static Response crowded(long tag) {
      return new Response(tag, Status.OVERLOADED, CROWDED);
    }

    public boolean isCrowded() {
      return status == Status.OVERLOADED && body.length == 1;
    }

    /** The address of the cluster that serves the partition from now on, if it has moved. */
    public @Nullable String movedTo() {
      return status == Status.OVERLOADED && body.length > 1
          ? new String(body, StandardCharsets.UTF_8)
          : null;
    }

    @Override
    public String toString() {
      return "Response[tag=" + tag + ", " + status + ", " + body.length + " bytes]";
    }
  }

  /**
   * Asks a replica for a route newer than that version. It answers with {@link Located} as soon as
   * it has one, or after a second with what it has.
   */
  record Locate(int partition, long knownVersion) implements CallMessage, AboutPartition {}

  /** The route is null if the node knows nothing of the partition. */
  record Located(int partition, @Nullable Route route, List<NodeAddress> addresses)
      implements CallMessage, AboutPartition {}

  /**
   * Takes the place of a {@link Located} for a partition in a stream, since the route is that of
   * all these. It is only for a client whose greeting shows a build of the third feature level.
   */
  record StreamLocated(Route route, List<NodeAddress> addresses, PartitionRanges partitions)
      implements CallMessage {
    public StreamLocated(Config stream, List<NodeAddress> addresses) {
      this(stream.route(), addresses, stream.partitions());
    }
  }

  /** Asks for each {@link Suspected} and {@link Share}, which earlier clients cannot read. */
  record AskForSuspects() implements CallMessage {}

  /** The sender complains of that node, so routes to it may soon change. It is only a hint. */
  record Suspected(int node) implements CallMessage {}

  /** Asks for a {@link Pong}, which tells a slow node from a silent one. */
  record Ping() implements CallMessage {}

  record Pong(long clusterWallMillis) implements CallMessage {}

  /** Only for a node whose greeting shows a build of the second feature level. */
  record AskBearings() implements CallMessage {}

  /** Asks for an {@link EarlierTime}. It is for the same nodes as {@link AskBearings}. */
  record AskEarlierTime() implements CallMessage {}

  /** Under split clocks, readers start from this, while ids need the later time of a pong. */
  record EarlierTime(long wallMillis) implements CallMessage {}

  /** Begins a tunnel to that node. The manager repeats it once the node has greeted. */
  record Through(int node) implements CallMessage {}

  /** What a client learned at its start, and may have changed since. */
  record Bearings(int level, List<Address> managers) implements CallMessage {}

  /** The node's reading of the {@link ConnectionClock}, for a client that sends deadlines. */
  record Age(long millis) implements CallMessage {}

  /** How many calls the connection should have at the node from now on. It comes with an answer. */
  record Share(int calls) implements CallMessage {
    /** A node takes so many calls of each connection however long its queue is. */
    public static final int LEAST_CALLS = 4;

    /** What a connection begins with. */
    public static final int MOST_CALLS = 16_384;
  }

  /**
   * Comes just before the answer to an erasure, which the client must keep from its caller for so
   * long. It is only for one that asks for news, and has a build of the fourth feature level.
   */
  record Hold(long tag, int millis) implements CallMessage {}

  /** Comes just before a sampled request, and only to a build of the third feature level. */
  record Traced(TraceContext context) implements CallMessage {}

  Codec<CallMessage> CODEC =
      new Family<CallMessage>()
          .frozen(0, WriteRequest.class, WriteRequest::encode, WriteRequest::decode)
          .frozen(
              1,
              Response.class,
              (m, out) -> out.putVar(m.tag).putByte(m.status.ordinal()).putBytes(m.body),
              in ->
                  new Response(
                      in.getVar(), Records.choose(Status.ALL, in.getByte()), in.getBytes()))
          .frozen(
              2,
              ReadRequest.class,
              (m, out) -> RequestHead.encode(m, null, out).putBytes(m.command),
              ReadRequest::decode)
          .frozen(3, Locate.class, LocateCodecs::encodeLocate, LocateCodecs::decodeLocate)
          .frozen(4, Located.class, LocateCodecs::encodeLocated, LocateCodecs::decodeLocated)
          .frozen(5, Ping.class, (m, out) -> {}, in -> new Ping())
          .frozen(
              6,
              Pong.class,
              (m, out) -> out.putLong(m.clusterWallMillis),
              in -> new Pong(in.getLong()))
          .with(7, Age.class)
          .with(40, Share.class)
          .with(41, Traced.class)
          .with(42, Hold.class)
          .with(60, Through.class)
          .with(80, Suspected.class)
          .with(81, AskForSuspects.class)
          .with(
              82,
              StreamLocated.class,
              LocateCodecs::encodeStreamLocated,
              LocateCodecs::decodeStreamLocated)
          .with(90, AskBearings.class)
          .with(91, Bearings.class)
          .frozen(92, AskEarlierTime.class, (m, out) -> {}, in -> new AskEarlierTime())
          .frozen(
              93,
              EarlierTime.class,
              (m, out) -> out.putLong(m.wallMillis),
              in -> new EarlierTime(in.getLong()));
}
