package dev.understudy.client;

import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import org.jspecify.annotations.Nullable;

/** The connection to one node, which is dialled when needed, and what is known of its health. */
final class Link implements Channel.Handler<CallMessage> {
  /** How long a node may say nothing before a ping, and how long it then has to answer. */
  private static final long QUIET_NANOS = 100_000_000;

  /** TCP retries ever more rarely, so after an outage a new connection is the quicker way back. */
  private static final long FIRST_PATIENCE_NANOS = 2_000_000_000L;

  private static final long LONGEST_PATIENCE_NANOS = 32_000_000_000L;
  private static final long REDIAL_NANOS = 50_000_000;

  /** Hears from links. */
  interface Listener {
    void onMessage(Link link, CallMessage message);

    /** The attempts on the link will get no answer. If undelivered, none of them arrived. */
    void onLost(Link link, boolean undelivered, String reason);
  }

  final int node;
  final Outbox outbox = new Outbox();
  int openCalls;

  private final Links links;
  private @Nullable Channel<CallMessage> channel;
  private long heardNanos;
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

  Link(Links links, int node) {
    this.links = links;
    this.node = node;
  }

  /** Dials if that is due, and returns whether a message sent now could arrive. */
  boolean connect(long now) {
    if (channel == null && now >= nextDialNanos && links.redials.isDue(ticket, now)) {
      channel = links.dial(this);
      askedNanos = channel == null ? 0 : now;
    }
    return channel != null;
  }

  /**
   * Whether calls should be sent. After a failure they wait for the greeting, which keeps them from
   * being copied again and again, and their outcome from becoming unknown.
   */
  boolean takesCalls(long now) {
    return connect(now) && failedNanos == 0;
  }

  /** Whether it is connected, and owes no sign of life. */
  boolean isWell() {
    return channel != null && askedNanos == 0 && failedNanos == 0;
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
      channel.send(message);
    }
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

  boolean isCutOff() {
    return cutOff;
  }

  boolean wasHeardSince(long nanos) {
    return heardNanos > nanos;
  }

  boolean isDrained() {
    return channel == null || channel.backlogBytes() == 0;
  }

  /** Finds out whether a quiet node is still there, and gives up on a connection that is not. */
  void probe(long now) {
    if (channel == null) {
      return;
    }
    if (!cutOff && unreachableNanos(now) > 0 && now - checkedNanos >= QUIET_NANOS) {
      checkedNanos = now;
      cutOff = channel.unacknowledgedNanos() >= QUIET_NANOS;
    }
    if (askedNanos == 0 && now - heardNanos >= links.pace.stretch(QUIET_NANOS)) {
      askedNanos = now;
      channel.send(new CallMessage.Ping());
    } else if (askedNanos != 0 && now - askedNanos >= links.pace.beyondUsual(patience(channel))) {
      // The ping may be stuck behind large calls on a slow link, which must get through in the end.
      if (channel.isOpen()) {
        patienceNanos = Math.min(LONGEST_PATIENCE_NANOS, 2 * patienceNanos);
      }
      lose(askedNanos, false, "it is silent");
    }
  }

  private long patience(Channel<CallMessage> current) {
    return current.isOpen() ? patienceNanos : FIRST_PATIENCE_NANOS;
  }

  void close() {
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
    nextDialNanos = now + Math.min(10 * REDIAL_NANOS, REDIAL_NANOS + (now - failedNanos) / 10);
    ticket = links.redials.takeTicket(now);
    links.listener.onLost(this, undelivered, NodeIds.processName(node) + ": " + reason);
    outbox.clear();
  }

  private void heard() {
    heardNanos = links.recentNanos;
    askedNanos = 0;
    failedNanos = 0;
    cutOff = false;
  }

  @Override
  public void onOpen(Channel<CallMessage> from, Hello hello) {
    if (failedNanos != 0) {
      links.redials.onSuccess();
    }
    heard();
  }

  @Override
  public void onMessage(Channel<CallMessage> from, CallMessage message) {
    heard();
    if (message instanceof CallMessage.Response) {
      patienceNanos = FIRST_PATIENCE_NANOS;
    }
    links.listener.onMessage(this, message);
  }

  @Override
  public void onClosed(Channel<CallMessage> from, Channel.Ending ending, String reason) {
    lose(links.env.nanos(), ending != Channel.Ending.BROKEN, reason);
  }
}
