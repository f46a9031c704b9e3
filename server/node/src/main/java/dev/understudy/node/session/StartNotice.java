package dev.understudy.node.session;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Tells the managers of a node that is slow to open its disk, so that no partition goes on alone
 * just before it could have had this machine.
 */
public final class StartNotice implements Channel.Handler<ReportMessage> {
  private static final long PERIOD_NANOS = ReportMessage.Starting.LAPSE_NANOS * 2 / 3;

  private final Environment env;
  private final Switchboard switchboard;
  private final int node;
  private final List<Address> managers;
  private final BooleanSupplier isOpen;
  private List<Channel<ReportMessage>> channels = List.of();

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
    channels.forEach(Channel::close);
    if (!isOpen.getAsBoolean()) {
      channels =
          managers.stream()
              .map(
                  manager ->
                      switchboard.connect(
                          manager, Hello.Purpose.REPORTS, ReportMessage.CODEC, this))
              .toList();
      channels.forEach(channel -> channel.send(new ReportMessage.Starting(node)));
      schedule();
    }
  }

  @Override
  public void onMessage(Channel<ReportMessage> channel, ReportMessage message) {}

  @Override
  public void onClosed(Channel<ReportMessage> channel, Channel.Ending ending, String reason) {}
}
