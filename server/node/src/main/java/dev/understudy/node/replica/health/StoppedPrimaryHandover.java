package dev.understudy.node.replica.health;

import dev.understudy.node.link.PeerMessage.Fitness;
import dev.understudy.node.replica.protocol.Follower;
import dev.understudy.node.replica.protocol.Primary;
import dev.understudy.node.replica.protocol.Replica;
import dev.understudy.state.Stop;
import org.jspecify.annotations.Nullable;

/** A primary whose state has stopped hands over. If nobody can take over, it tells callers why. */
public final class StoppedPrimaryHandover {
  private final Primary primary;
  private final Replica replica;

  /** The stop that no member is known to have got past. */
  private @Nullable Stop reached;

  public StoppedPrimaryHandover(Primary primary) {
    this.primary = primary;
    this.replica = primary.replica;
  }

  public boolean isReached() {
    return reached != null;
  }

  /** Not so if the other partitions of a stream are served. */
  public boolean blocksAll() {
    return reached != null && reached.onlyPartitions() == 0;
  }

  /** What callers are told in place of an answer, if anything. */
  public @Nullable Stop reached() {
    return reached;
  }

  /** Takes the step that is due, and returns whether more may follow. */
  public boolean advance() {
    Stop stop = primary.isServing() ? replica.state.stop() : null;
    reached = null;
    if (stop == null) {
      return false;
    }
    Follower whole = wholeMember();
    if (whole != null) {
      replica.node.parts.env().reached("a stopped primary hands over");
      primary.release(whole.member);
    } else if (Stop.isWhole(stop) && !primary.awaitsUnreadEntries()) {
      reached = stop;
    }
    return true;
  }

  @Nullable Follower wholeMember() {
    for (Follower follower : primary.followers) {
      if (follower.role == Follower.Role.MEMBER && follower.fitness() == Fitness.WHOLE) {
        return follower;
      }
    }
    return null;
  }

  /** An operator accepts that answers may change. */
  void resume() {
    if (reached != null && primary.isServing() && replica.state.resume()) {
      replica.node.alarm(replica.partition, "is resumed by an operator after: " + reached.reason());
      replica.onReady();
    }
  }
}
