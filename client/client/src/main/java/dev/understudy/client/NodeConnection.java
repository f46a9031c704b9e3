package dev.understudy.client;

import dev.understudy.env.Address;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.ConnectionClock;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.TraceContext;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.protocol.wire.Upload;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The connection to one node, which is dialled when needed, and what is known of its health. */
final class NodeConnection implements Channel.Handler<CallMessage> {
  /** How long a node may say nothing before a ping, and how long it then has to answer. */
  private static final long QUIET_NANOS = 100_000_000;

  /** TCP retries ever more rarely, so after an outage a new connection is the quicker way back. */
  private static final long FIRST_PATIENCE_NANOS = 2_000_000_000L;

  private static final long LONGEST_PATIENCE_NANOS = 32_000_000_000L;
  private static final long REDIAL_NANOS = 50_000_000;

  /** The share of its patience, as a divisor, after which a second connection races the first. */
  private static final int RACE_AFTER = 8;

  /** So many open calls put the race off by another such share. */
  private static final int CALLS_PER_SHARE = 4;

  /** A node that wakes from a pause greets a new connection and answers an old one together. */
  private static final long HEAD_START_NANOS = 20_000_000;

  /** Two hops of the largest result at 8 Mbit/s. */
  private static final long RELAYED_DOWNLOAD_NANOS = 8_000_000_000L;

  /** Hears from links. */
  interface Listener {
    void onMessage(NodeConnection link, CallMessage message);

    /** Comes before each attempt. If it is false, the call has left its lane. */
    boolean isWorthSending(Call call, long now);

    /** The attempts on the link will get no answer. If undelivered, none of them arrived. */
    void onLost(NodeConnection link, boolean undelivered, String reason);
  }

  final int node;
  final SendQueue outbox = new SendQueue();
  final long madeNanos;
  int openCalls;

  /** When it must give its place to another node at the latest, or 0 while its turn lasts. */
  long leavesNanos;

  /** A link whose calls have queued for it is not closed as idle before they have found it. */
  long keptUntilNanos = Long.MIN_VALUE;

  private final NodeConnections links;
  private final ConnectionClock clock = new ConnectionClock();
  private @Nullable Channel<CallMessage> channel;
  private @Nullable Address address;

  /**
   * A second connection, dialled while the first is silent. If that only sits out TCP's back-off,
   * this one is greeted first and takes over. Until then nothing is given up.
   */
  private @Nullable Rival rival;

  private Upload upload = new Upload();
  private long rivalNanos;
  private long heardNanos;
  private long largeAnswerNanos;
  private long nextDialNanos;
  private long ticket;
  private long patienceNanos = FIRST_PATIENCE_NANOS;

  /** When the unanswered greeting or ping was sent, or 0. */
  private long askedNanos;

  /** When the node last failed to answer, if it has said nothing since; otherwise 0. */
  private long failedNanos;

  /** Whether the node's machine has not even acknowledged the ping, and when that was checked. */
  private boolean cutOff;

  private long checkedNanos;

  /** Whether another node has complained of it since it was last heard. */
  private boolean suspected;

  private boolean firstDial;
  private int builtLevel;

  /** The most slack that the first dial has been given, as the last of a crowd waits longest. */
  private long slackNanos;

  NodeConnection(NodeConnections links, int node) {
    this.links = links;
    this.node = node;
    madeNanos = links.recentNanos;
  }

  boolean isLeaving() {
    return leavesNanos != 0;
  }

  /** Dials if that is due, and returns whether a message sent now could arrive. */
  boolean connect(long now) {
    if (channel == null && now >= nextDialNanos && links.redials.isDue(ticket, now)) {
      address = links.addressOf(node);
      channel = address == null ? null : links.dial(address, this);
      askedNanos = channel == null ? 0 : now;
      clock.set(0, now);
      setFirstDial(channel != null && heardNanos == 0 && failedNanos == 0);
    }
    return channel != null;
  }

  private void setFirstDial(boolean now) {
    links.firstDials += Boolean.compare(now, firstDial);
    firstDial = now;
    slackNanos = 0;
  }

  /**
   * Whether calls should be sent. After a failure they wait for the greeting, which keeps them from
   * being copied again and again, and their outcome from becoming unknown.
   */
  boolean takesCalls(long now) {
    return !isLeaving() && connect(now) && failedNanos == 0;
  }

  /** Whether it is connected, and owes no sign of life. */
  boolean isWell() {
    return channel != null && !suspected && askedNanos == 0 && failedNanos == 0 && !isLeaving();
  }

  /** Whether calls wait for room in the window, and the node keeps making some. */
  boolean worksOffBacklog(long now) {
    return outbox.hasBacklog && isWell() && now - heardNanos < QUIET_NANOS;
  }

  boolean isIdle() {
    return openCalls == 0 && outbox.isEmpty();
  }

  void send(CallMessage message) {
    if (channel != null) {
      if (message instanceof CallMessage.Ping) {
        upload.onPing();
      }
      channel.send(message);
    }
  }

  void askEarlierTime() {
    send(builtLevel >= Levels.SECOND ? new CallMessage.AskEarlierTime() : new CallMessage.Ping());
  }

  void askBearings() {
    if (builtLevel >= Levels.SECOND) {
      send(new CallMessage.AskBearings());
    }
  }

  boolean isWorthSending(Call call, long now) {
    return links.listener.isWorthSending(call, now);
  }

  void send(Call call, boolean relayed, long now) {
    if (call.command.length >= Upload.LARGE_BYTES) {
      upload.onSent(call.command.length, now);
    }
    TraceContext trace = call.callback.trace();
    if (trace != null && Math.max(builtLevel, links.enabledLevel()) >= Levels.THIRD) {
      send(new CallMessage.Traced(trace));
    }
    // A relay passes it on to a node whose build is not known here.
    boolean saysWhenMade =
        call.isRedated && Math.max(relayed ? 0 : builtLevel, links.enabledLevel()) >= Levels.FOURTH;
    long deadline = clock.millisAt(call.deadlineNanos);
    send(call.request(relayed, deadline, saysWhenMade ? links.clusterClock : null, now));
  }

  /** For how long the node has owed an answer beyond the usual, or 0. */
  long unreachableNanos(long now) {
    if (failedNanos != 0) {
      return now - failedNanos + 1;
    }
    return askedNanos == 0
        ? 0
        : Math.max(0, now - askedNanos - links.pace.beyondUsual(QUIET_NANOS));
  }

  void onSuspected() {
    suspected = true;
  }

  boolean isSuspected() {
    return suspected;
  }

  boolean isCutOff() {
    return cutOff;
  }

  boolean wasHeardSince(long nanos) {
    return heardNanos > nanos;
  }

  /**
   * Whether the call's answer may be late only because of large messages. A relay may have lost a
   * call, so what may be another call's size is no lasting excuse there.
   */
  boolean mayBeBehindLargeMessages(Call call, boolean relayed, long now) {
    if (relayed) {
      boolean arriving = now - largeAnswerNanos < FIRST_PATIENCE_NANOS;
      return (arriving && now - call.sentNanos < RELAYED_DOWNLOAD_NANOS)
          || (call.command.length >= Upload.LARGE_BYTES && upload.mayDelay(call.sentNanos, now));
    }
    return now - largeAnswerNanos < FIRST_PATIENCE_NANOS || upload.mayDelay(call.sentNanos, now);
  }

  boolean isDrained() {
    return channel == null || channel.backlogBytes() == 0;
  }

  /** Finds out whether a quiet node is still there, and gives up on a connection that is not. */
  void probe(long now) {
    if (channel == null) {
      return;
    }
    if (askedNanos != 0 && !Objects.equals(address, links.addressOf(node))) {
      lose(askedNanos, false, "it has moved");
      return;
    }
    if (firstDial) {
      slackNanos = Math.max(slackNanos, links.firstDialSlackNanos());
      if (now - askedNanos < slackNanos) {
        return;
      }
    }
    if (askedNanos != 0 && upload.goesOn(channel, now)) {
      askedNanos = now;
    }
    if (!cutOff && unreachableNanos(now) > 0 && now - checkedNanos >= QUIET_NANOS) {
      checkedNanos = now;
      cutOff = channel.unacknowledgedNanos() >= QUIET_NANOS;
    }
    if (askedNanos == 0 && now - heardNanos >= links.pace.stretch(QUIET_NANOS)) {
      askedNanos = now;
      send(new CallMessage.Ping());
    } else if (askedNanos != 0 && now - askedNanos >= links.pace.beyondUsual(patience(channel))) {
      abandon();
    } else if (askedNanos != 0) {
      race(channel, now);
    }
  }

  private void race(Channel<CallMessage> current, long now) {
    if (rival != null && rival.greeting != null) {
      if (now - rival.greetedNanos >= HEAD_START_NANOS) {
        adopt(rival, rival.greeting);
      }
      return;
    }
    // The winner must carry every open call again, so the more there are, the later it pays.
    int shares = Math.min(RACE_AFTER / 2, 1 + openCalls / CALLS_PER_SHARE);
    long after =
        links.pace.beyondUsual(links.pace.stretch(patience(current) / RACE_AFTER * shares));
    if (now - Math.max(askedNanos, rivalNanos) < after || !links.redials.isDue(ticket, now)) {
      return;
    }
    rivalNanos = now;
    boolean stillUploads =
        current.isOpen() && !isDrained() && current.unacknowledgedNanos() < QUIET_NANOS;
    if (!stillUploads) {
      dropRival();
      ticket = links.redials.takeTicket(now);
      rival = new Rival(Objects.requireNonNull(address));
    }
  }

  private void adopt(Rival winner, Hello greeting) {
    links.env.reached("a client's new connection overtakes a silent one");
    rival = null;
    abandon();
    channel = winner.dialled;
    onOpen(winner.dialled, greeting);
  }

  private void abandon() {
    // The ping may be stuck behind large calls on a slow link, which must get through in the end.
    if (channel != null && channel.isOpen()) {
      patienceNanos = Math.min(LONGEST_PATIENCE_NANOS, 2 * patienceNanos);
    }
    lose(askedNanos, false, "it is silent");
  }

  private void dropRival() {
    if (rival != null) {
      rival.dialled.close();
      rival = null;
    }
  }

  private long patience(Channel<CallMessage> current) {
    return current.isOpen() ? patienceNanos : FIRST_PATIENCE_NANOS;
  }

  void close() {
    setFirstDial(false);
    dropRival();
    if (channel != null) {
      channel.close();
      channel = null;
    }
  }

  private void lose(long sinceNanos, boolean undelivered, String reason) {
    close();
    long now = links.env.nanos();
    if (failedNanos == 0) {
      failedNanos = sinceNanos;
    }
    askedNanos = 0;
    upload = new Upload();
    nextDialNanos = now + Math.min(10 * REDIAL_NANOS, REDIAL_NANOS + (now - failedNanos) / 10);
    ticket = links.redials.takeTicket(now);
    links.listener.onLost(this, undelivered, NodeIds.processName(node) + ": " + reason);
    outbox.clear();
  }

  private void heard() {
    setFirstDial(false);
    dropRival();
    heardNanos = links.recentNanos;
    askedNanos = 0;
    failedNanos = 0;
    cutOff = false;
    suspected = false;
  }

  @Override
  public void onOpen(Channel<CallMessage> from, Hello hello) {
    if (hello.sender().node() != node) {
      links.env.reached("client finds another node at an address");
      lose(links.env.nanos(), false, "another process has its address");
      return;
    }
    if (failedNanos != 0) {
      links.redials.onSuccess();
    }
    builtLevel = hello.levels().built();
    clock.set(0, links.env.nanos());
    heard();
  }

  @Override
  public void onMessage(Channel<CallMessage> from, CallMessage message) {
    heard();
    if (message instanceof CallMessage.Response response) {
      largeAnswerNanos =
          response.body().length >= Upload.LARGE_BYTES ? heardNanos : largeAnswerNanos;
      patienceNanos = FIRST_PATIENCE_NANOS;
    } else if (message instanceof CallMessage.Pong) {
      upload.onPong(heardNanos);
    } else if (message instanceof CallMessage.Share share) {
      outbox.onShare(share.calls());
    } else if (message instanceof CallMessage.Age age) {
      clock.set(age.millis(), links.env.nanos());
    }
    links.listener.onMessage(this, message);
  }

  @Override
  public void onPiece() {
    heard();
    largeAnswerNanos = heardNanos;
  }

  @Override
  public void onClosed(Channel<CallMessage> from, Channel.Ending ending, String reason) {
    lose(links.env.nanos(), ending != Channel.Ending.BROKEN && !from.wasAccepted(), reason);
  }

  /** Hears from a rival connection, which becomes the link's own when it is greeted. */
  private final class Rival implements Channel.Handler<CallMessage> {
    final Channel<CallMessage> dialled;
    @Nullable Hello greeting;
    long greetedNanos;

    Rival(Address to) {
      dialled = links.dial(to, this);
    }

    @Override
    public void onOpen(Channel<CallMessage> from, Hello hello) {
      greeting = hello;
      greetedNanos = links.env.nanos();
    }

    @Override
    public void onMessage(Channel<CallMessage> from, CallMessage message) {
      NodeConnection.this.onMessage(from, message);
    }

    @Override
    public void onPiece() {
      NodeConnection.this.onPiece();
    }

    @Override
    public void onClosed(Channel<CallMessage> from, Channel.Ending ending, String reason) {
      if (this == rival) {
        rival = null;
      } else {
        NodeConnection.this.onClosed(from, ending, reason);
      }
    }
  }
}
