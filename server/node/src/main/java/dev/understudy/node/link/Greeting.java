package dev.understudy.node.link;

import dev.understudy.protocol.NodeAddress;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;

/**
 * Tries whether a node answers on a new connection. The other side gives a connection to its link
 * only once a heartbeat has come on it, so this disturbs none.
 */
public final class Greeting implements Channel.Handler<PeerMessage> {
  private final int node;
  private final Runnable onAnswer;
  private final Runnable onTurnedAway;

  private Greeting(int node, Runnable onAnswer, Runnable onTurnedAway) {
    this.onTurnedAway = onTurnedAway;
    this.node = node;
    this.onAnswer = onAnswer;
  }

  /** The caller closes the result when it has waited long enough. */
  public static Channel<PeerMessage> send(
      Switchboard switchboard, NodeAddress target, Runnable onAnswer) {
    return send(switchboard, target, onAnswer, () -> {});
  }

  /** The last callback runs if nothing listens there, or no node that has registered. */
  public static Channel<PeerMessage> send(
      Switchboard switchboard, NodeAddress target, Runnable onAnswer, Runnable onTurnedAway) {
    return switchboard.connect(
        target.address(),
        Hello.Purpose.REPLICATION,
        PeerMessage.CODEC,
        new Greeting(target.node(), onAnswer, onTurnedAway));
  }

  @Override
  public void onOpen(Channel<PeerMessage> channel, Hello hello) {
    if (hello.sender().node() == node) {
      onAnswer.run();
    }
    channel.close();
  }

  @Override
  public void onMessage(Channel<PeerMessage> channel, PeerMessage message) {}

  @Override
  public void onClosed(Channel<PeerMessage> channel, Channel.Ending ending, String reason) {
    if (ending == Channel.Ending.REFUSED
        || reason.equals(Switchboard.notServing(Hello.Purpose.REPLICATION))) {
      onTurnedAway.run();
    }
  }
}
