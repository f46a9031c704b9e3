package dev.understudy.node.session;

import dev.understudy.env.Environment;
import dev.understudy.node.link.Greeting;
import dev.understudy.node.link.PeerMessage;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Switchboard;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds out for the managers which nodes this one reaches. Each is greeted on a new connection,
 * where nothing waits behind writes.
 */
final class Surveyor {
  /** A greeting that a lost packet has delayed counts for a later answer. */
  private static final long DIAL_PATIENCE_NANOS = 3 * ReportMessage.Survey.ANSWER_NANOS;

  private static final long LATE_NANOS = 50_000_000L;

  private final Environment env;
  private final Switchboard switchboard;
  private final Set<Integer> reached = new TreeSet<>();
  private final Set<Integer> late = new TreeSet<>();

  Surveyor(Environment env, Switchboard switchboard) {
    this.env = env;
    this.switchboard = switchboard;
  }

  void survey(ManagerLink asker, List<NodeAddress> targets) {
    targets.forEach(this::greet);
    env.schedule(
        ReportMessage.Survey.ANSWER_NANOS,
        () -> {
          List<Integer> missed =
              targets.stream()
                  .map(NodeAddress::node)
                  .filter(node -> !reached.contains(node))
                  .toList();
          asker.send(new ReportMessage.Surveyed(List.copyOf(reached), List.copyOf(late), missed));
          late.clear();
          reached.clear();
        });
  }

  private void greet(NodeAddress target) {
    long dialledNanos = env.nanos();
    Channel<PeerMessage> channel =
        Greeting.send(
            switchboard,
            target,
            () -> {
              reached.add(target.node());
              if (env.nanos() - dialledNanos > LATE_NANOS) {
                late.add(target.node());
              }
            });
    env.schedule(DIAL_PATIENCE_NANOS, channel::close);
  }
}
