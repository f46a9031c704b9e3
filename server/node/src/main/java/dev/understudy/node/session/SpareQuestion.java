package dev.understudy.node.session;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.log.UnreadableEnd;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import java.util.List;
import java.util.function.Consumer;

/** Asks the managers whether the cluster can do without the end of this node's log. */
public final class SpareQuestion implements Channel.Handler<ReportMessage> {
  private static final long PERIOD_NANOS = 1_000_000_000L;

  /** Its partitions may have yet to drop it. After that it stops, as a sign to the operator. */
  private static final int ROUNDS = 10;

  private final Environment env;
  private final Switchboard switchboard;
  private final int node;
  private final List<Address> managers;
  private final Consumer<Boolean> answer;
  private List<Channel<ReportMessage>> channels = List.of();
  private Timer next;

  private SpareQuestion(
      Environment env, long cluster, int node, List<Address> managers, Consumer<Boolean> answer) {
    this.env = env;
    this.node = node;
    this.managers = managers;
    this.answer = answer;
    switchboard = new Switchboard(env, cluster, new Member(node, 0, 0));
    next = env.schedule(0, () -> ask(ROUNDS));
  }

  /** It must be known that the managers have the third feature level. */
  public static UnreadableEnd of(Environment env, int node, List<Address> managers) {
    return (cluster, answer) -> new SpareQuestion(env, cluster, node, managers, answer);
  }

  /** Each round has new connections, so that no answer is older than a round. */
  private void ask(int roundsLeft) {
    channels.forEach(Channel::close);
    if (roundsLeft == 0) {
      answer.accept(false);
      return;
    }
    channels =
        managers.stream()
            .map(
                manager ->
                    switchboard.connect(manager, Hello.Purpose.REPORTS, ReportMessage.CODEC, this))
            .toList();
    channels.forEach(channel -> channel.send(new ReportMessage.AskIfSpare(node)));
    next = env.schedule(PERIOD_NANOS, () -> ask(roundsLeft - 1));
  }

  @Override
  public void onMessage(Channel<ReportMessage> channel, ReportMessage message) {
    if (message instanceof ReportMessage.Spare && channels.contains(channel)) {
      next.cancel();
      channels.forEach(Channel::close);
      channels = List.of();
      answer.accept(true);
    }
  }

  @Override
  public void onClosed(Channel<ReportMessage> channel, Channel.Ending ending, String reason) {}
}
