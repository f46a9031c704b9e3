package dev.understudy.node.replica.protocol;

import dev.understudy.node.link.Link;
import dev.understudy.node.link.Links;
import dev.understudy.node.link.PeerMessage;
import dev.understudy.node.link.PeerMessage.Configure;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import java.util.List;

/** Takes what happens on the links to the replicas that it concerns. */
final class PeerRouter implements Links.Listener {
  private final ReplicaHost node;

  PeerRouter(ReplicaHost node) {
    this.node = node;
  }

  @Override
  public void expect(List<PeerMessage> messages) {
    node.readAhead.expect(messages);
  }

  @Override
  public void onMessage(Link link, PeerMessage.ToReplica message) {
    if (message instanceof PeerMessage.Open open) {
      onOpen(link, open);
      return;
    } else if (message instanceof Configure news) {
      if (!node.pushedConfigs.putOff(link.peer(), news)) {
        node.assignments.onRelayed(news);
      }
      return;
    } else if (message instanceof PeerMessage.Resigned resigned) {
      node.pushedConfigs.onResigned(resigned.partition(), resigned.term());
      return;
    } else if (!(message instanceof PeerMessage.Commit || message instanceof PeerMessage.Ack)) {
      node.pushedConfigs.takeIfPutOff(message.partition());
    }
    Replica replica = node.assignments.replica(message.partition());
    if (replica == null) {
      return;
    }
    Primary primary = replica.primary();
    Backup backup = replica.backup();
    if (backup != null && backup.link == link) {
      backup.onMessage(message);
    } else if (primary != null && message instanceof PeerMessage.ToPrimary answer) {
      primary.onMessage(link, answer);
    }
  }

  private void onOpen(Link link, PeerMessage.Open open) {
    endEarlierAttachment(link, open.partition());
    if (!node.assignments.onRelayed(open.news())) {
      link.send(new PeerMessage.Withdraw(open.partition(), open.ticket()));
      return;
    }
    Replica replica = node.assignments.replica(open.partition());
    if (replica != null) {
      replica.onOpen(link, open);
      return;
    }
    Config last = node.configOf(node.numberOf(open.news().config().partitions().first()));
    if (last != null) {
      link.send(node.newsOf(last));
    }
    link.send(new PeerMessage.Withdraw(open.partition(), open.ticket()));
  }

  /** Entries may follow the request, and must reach no attachment if it is refused. */
  private void endEarlierAttachment(Link link, int partition) {
    Replica replica = node.assignments.replica(partition);
    Backup backup = replica == null ? null : replica.backup();
    if (replica != null && backup != null && backup.link == link) {
      replica.stopFollowing();
    }
  }

  @Override
  public void onEnded(Member life) {
    for (Replica replica : node.assignments.replicas()) {
      Primary primary = replica.primary();
      if (primary != null) {
        primary.grace.onEnded(life);
      }
    }
  }

  @Override
  public void onLatePeers() {
    node.latePrimaries.review();
  }

  @Override
  public void onSuspected(int peer) {
    node.onSuspected.accept(peer);
  }

  @Override
  public void onUp(Link link) {
    for (Replica replica : node.assignments.replicas()) {
      Primary primary = replica.primary();
      Follower follower = primary == null ? null : primary.followers.on(link);
      replica.tellIfReplaced(link);
      if (follower != null) {
        follower.open();
      }
    }
  }

  @Override
  public void onDown(Link link) {
    for (Replica replica : node.assignments.replicas()) {
      Primary primary = replica.primary();
      Follower follower = primary == null ? null : primary.followers.on(link);
      Backup backup = replica.backup();
      if (primary != null && follower != null) {
        primary.onDetached(follower);
      } else if (backup != null && backup.link == link) {
        replica.stopFollowing();
      }
    }
  }
}
