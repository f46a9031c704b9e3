package dev.understudy.node.replica.health;

import dev.understudy.node.link.PeerMessage.Fitness;
import dev.understudy.node.replica.Caller;
import dev.understudy.node.replica.Follower;
import dev.understudy.node.replica.Primary;
import dev.understudy.node.replica.Replica;
import dev.understudy.protocol.CallMessage;
import dev.understudy.state.Stop;
import java.nio.charset.StandardCharsets;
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

  /** Answers a request that cannot be taken, and returns whether it was one. */
  public boolean turnsAway(Caller caller, CallMessage.Request request) {
    if (reached == null) {
      return false;
    }
    String reason = "partition %d has stopped: %s".formatted(replica.partition, reached.reason());
    caller.answer(
        request.tag(), CallMessage.Status.INVALID, reason.getBytes(StandardCharsets.UTF_8));
    return true;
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
    } else if (Stop.isWhole(stop)) {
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
