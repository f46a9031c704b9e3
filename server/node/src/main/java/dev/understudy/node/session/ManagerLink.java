package dev.understudy.node.session;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Suspicion;
import dev.understudy.protocol.report.RebuildMessage;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A connection to one manager, which is dialled again whenever it ends or stays silent. */
final class ManagerLink implements Channel.Handler<ReportMessage> {
  private static final long FIRST_PAUSE_NANOS = 50_000_000L;
  private static final long NEEDED_PAUSE_NANOS = 500_000_000L;
  private static final long SPARE_PAUSE_NANOS = 4_000_000_000L;
  private static final long DIAL_PATIENCE_NANOS = 1_500_000_000L;
  private static final long ANSWER_PATIENCE_NANOS = 3_000_000_000L;

  /** One retransmission fits in it. */
  private static final long UNACKNOWLEDGED_NANOS = 280_000_000L;

  final Address address;
  private final Environment env;
  private final Switchboard switchboard;
  private final Listener listener;
  private @Nullable Channel<ReportMessage> channel;

  /** Dials while there is no channel; otherwise gives up on an answer that is owed. */
  private @Nullable Timer timer;

  private long pauseNanos = FIRST_PAUSE_NANOS;
  private long dialledNanos;
  private long heardNanos;
  private long failedDials;
  private boolean lost;

  /** When the oldest message that may be unacknowledged was sent, or 0. */
  private long sentNanos;

  private int manager = NodeIds.NONE;
  private long cluster;
  private long epoch;
  private boolean rejected;
  private List<Suspicion> complained = List.of();
  private long complainedNanos;

  /** Hears from the links. */
  interface Listener {
    void onOpen(ManagerLink link);

    void onMessage(ManagerLink link, ReportMessage message);

    void onClosed(ManagerLink link);

    /** Whether a leader is known, so that this link can wait. */
    boolean hasLeader();

    boolean isRegistered();

    /** See {@link ManagerGroup#spreadNanos}. */
    long spreadNanos();

    /** See {@link ManagerGroup#lullNanos}. */
    long lullNanos();
  }

  ManagerLink(Environment env, Switchboard switchboard, Address address, Listener listener) {
    this.env = env;
    this.switchboard = switchboard;
    this.address = address;
    this.listener = listener;
  }

  void dial() {
    close();
    dialledNanos = env.nanos();
    channel = switchboard.connect(address, Hello.Purpose.REPORTS, ReportMessage.CODEC, this);
    // In a large fleet that is starting, a dial may only be queued, and another would queue behind.
    long limit = listener.isRegistered() ? 0 : 6 * listener.spreadNanos();
    timer =
        env.schedule(
            DIAL_PATIENCE_NANOS + Math.min(limit, 2 * failedDials++ * DIAL_PATIENCE_NANOS),
            this::onLost);
  }

  /** Cuts a long pause short, since this manager may be needed now. */
  void hurry() {
    if (channel == null && env.nanos() - dialledNanos >= NEEDED_PAUSE_NANOS) {
      dial();
    }
  }

  boolean isOpen() {
    return channel != null && channel.isOpen();
  }

  /** Whether the last greeting failed, as it does with a manager of another cluster. */
  boolean isRejected() {
    return rejected;
  }

  /** Whether it has failed, or the manager's machine takes nothing. A slow manager is in reach. */
  boolean isOutOfReach() {
    if (channel == null || !channel.isOpen()) {
      return lost;
    }
    return sentNanos != 0
        && Math.min(channel.unacknowledgedNanos(), env.nanos() - sentNanos) >= UNACKNOWLEDGED_NANOS;
  }

  /** When the manager last said anything, or 0. */
  long heardNanos() {
    return heardNanos;
  }

  /** The cluster that the manager was in at the last greeting, or 0. */
  long cluster() {
    return cluster;
  }

  /** That of the group which the manager is in. */
  long epoch() {
    return epoch;
  }

  /** The id that the manager last gave. */
  int manager() {
    return manager;
  }

  /** Drops the message unless the link is open: the listener repeats what matters on opening. */
  void send(ReportMessage message) {
    if (channel != null && channel.isOpen()) {
      if (sentNanos == 0 || isAcknowledgedLongAgo(channel)) {
        sentNanos = env.nanos();
      }
      channel.send(message);
    }
  }

  /** Sends those complaints that this manager understands, unless it has just had them. */
  void complain(List<Suspicion> suspicions) {
    // A follower keeps them too, and acts on them if it comes to lead.
    if (suspicions.equals(complained)
        && (suspicions.isEmpty() || env.nanos() - complainedNanos < listener.lullNanos())) {
      return;
    }
    complained = suspicions;
    complainedNanos = env.nanos();
    send(new ReportMessage.Complaints(suspicions));
  }

  /** Sends a message that every manager answers. */
  void ask(ReportMessage message) {
    send(message);
    if (isOpen() && timer == null) {
      timer = env.schedule(ANSWER_PATIENCE_NANOS + listener.spreadNanos() / 4, this::onLost);
    }
  }

  void close() {
    cancelTimer();
    if (channel != null) {
      channel.close();
      channel = null;
    }
  }

  @Override
  public void onOpen(Channel<ReportMessage> opened, Hello hello) {
    cancelTimer();
    manager = hello.sender().node();
    complained = List.of();
    cluster = hello.cluster();
    epoch = 0;
    rejected = false;
    failedDials = 0;
    listener.onOpen(this);
  }

  @Override
  public void onMessage(Channel<ReportMessage> from, ReportMessage message) {
    cancelTimer();
    heardNanos = env.nanos();
    pauseNanos = FIRST_PAUSE_NANOS;
    if (message instanceof RebuildMessage.Epoch told) {
      epoch = told.epoch();
    } else {
      listener.onMessage(this, message);
    }
  }

  @Override
  public void onClosed(Channel<ReportMessage> closed, Channel.Ending ending, String reason) {
    if (ending == Channel.Ending.REJECTED && !rejected) {
      rejected = true;
      env.log(Environment.Level.WARN, "cannot use the manager at " + address + ": " + reason);
    }
    onLost();
  }

  /** The kernel is asked only now and then, since that costs a system call. */
  private boolean isAcknowledgedLongAgo(Channel<ReportMessage> open) {
    return env.nanos() - sentNanos >= FIRST_PAUSE_NANOS && open.unacknowledgedNanos() == 0;
  }

  private void onLost() {
    lost = true;
    close();
    long limit = listener.hasLeader() ? SPARE_PAUSE_NANOS : NEEDED_PAUSE_NANOS;
    pauseNanos = Math.min(2 * pauseNanos, limit);
    timer =
        env.schedule(
            env.random().nextLong(pauseNanos / 2, pauseNanos + listener.spreadNanos()), this::dial);
    listener.onClosed(this);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
