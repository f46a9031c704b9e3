package dev.understudy.node.session;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.log.UnreadEnd;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Tells the managers of a node that is slow to open its disk, so that no partition goes on alone
 * just before it could have had this machine. If its log cannot be read, it asks them instead
 * whether that may be given up.
 */
public final class StartNotice implements Channel.Handler<ReportMessage>, UnreadEnd {
  private static final long PERIOD_NANOS = ReportMessage.Starting.LAPSE_NANOS * 2 / 3;
  private static final long FRESH_NANOS = 2 * PERIOD_NANOS;

  /** A disk may take long to fail each read. */
  private static final long WANTED_NANOS = 30 * PERIOD_NANOS;

  private final Environment env;
  private final Switchboard switchboard;
  private final int node;
  private final List<Address> managers;
  private final BooleanSupplier isOpen;
  private long wantedUntilNanos;
  private long spareUntilNanos;

  public StartNotice(Environment env, int node, List<Address> managers, BooleanSupplier isOpen) {
    this.env = env;
    // Only the disk can tell the node's cluster and life.
    this.switchboard = new Switchboard(env, 0, new Member(node, 0, 0));
    this.node = node;
    this.managers = managers;
    this.isOpen = isOpen;
  }

  public void schedule() {
    env.schedule(PERIOD_NANOS, this::give);
  }

  private void give() {
    if (!isOpen.getAsBoolean()) {
      boolean asks = env.nanos() < wantedUntilNanos;
      for (Address manager : managers) {
        Channel<ReportMessage> channel =
            switchboard.connect(manager, Hello.Purpose.REPORTS, ReportMessage.CODEC, this);
        channel.send(asks ? new ReportMessage.AskIfSpare(node) : new ReportMessage.Starting(node));
        env.schedule(asks ? FRESH_NANOS : PERIOD_NANOS, channel::close);
      }
      schedule();
    }
  }

  @Override
  public boolean mayBeGivenUp(long cluster) {
    switchboard.identify(cluster, new Member(node, 0, 0));
    wantedUntilNanos = env.nanos() + WANTED_NANOS;
    return env.nanos() < spareUntilNanos;
  }

  @Override
  public void onMessage(Channel<ReportMessage> channel, ReportMessage message) {
    if (message instanceof ReportMessage.Spare) {
      spareUntilNanos = env.nanos() + FRESH_NANOS;
    }
  }

  @Override
  public void onClosed(Channel<ReportMessage> channel, Channel.Ending ending, String reason) {}
}
