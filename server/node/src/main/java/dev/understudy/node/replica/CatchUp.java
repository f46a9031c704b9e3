package dev.understudy.node.replica;

import dev.understudy.log.PartitionLog;
import dev.understudy.log.Stretch;
import dev.understudy.node.link.Link;
import dev.understudy.protocol.Entries;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends a follower the entries that have left the memory, a batch for each of its turns on the
 * link. It ends when the follower goes live or is detached.
 */
final class CatchUp implements CatchUps.Sender {
  private final Follower follower;
  private final Replica replica;
  private final PartitionLog log;
  private Stage stage = Stage.AWAITING_ACKS;
  private long cacheAfterIndex = Long.MAX_VALUE;

  private enum Stage {
    AWAITING_ACKS,
    QUEUED,
    READING,
    OVER
  }

  CatchUp(Follower follower) {
    this.follower = follower;
    this.replica = follower.primary.replica;
    this.log = replica.log;
  }

  boolean isQueued() {
    return stage == Stage.QUEUED;
  }

  /** The index after which entries should stay in memory. */
  long cacheAfterIndex() {
    return cacheAfterIndex;
  }

  /** Asks for a turn, once the follower has all that it was sent. */
  void queue() {
    if (stage == Stage.AWAITING_ACKS) {
      stage = Stage.QUEUED;
      replica.node.catchUps.join(this, log.placeOf(follower.nextIndex()));
      hurryIfAwaited();
    }
  }

  void hurryIfAwaited() {
    if (stage == Stage.QUEUED && follower.holdsCallsUp()) {
      replica.node.catchUps.hurry(this);
    }
  }

  @Override
  public void readBatch(int maxBytes, @Nullable Stretch stretch) {
    stage = Stage.READING;
    follower.noteProgress();
    if (follower.nextIndex() <= log.baseIndex()) {
      replica.node.parts.env().reached("log trimmed during catch-up");
      follower.primary.onDetached(follower);
    } else if (!follower.sendCachedTail()) {
      // What is appended during the read stays in memory, or a busy log could never be overtaken.
      if (stretch == null || stretch.endPlace() >= log.endPlace()) {
        cacheAfterIndex = log.lastIndex();
      }
      int bytes = replica.node.parts.env().rarely("tiny catch-up batch") ? 1 : maxBytes;
      log.readRuns(follower.nextIndex(), bytes, stretch, this::onRead);
    }
  }

  private void onRead(List<Entries> runs) {
    if (stage == Stage.OVER) {
      return;
    }
    stage = Stage.AWAITING_ACKS;
    if (runs.isEmpty()) {
      follower.primary.onDetached(follower);
      return;
    }
    replica.node.catchUps.onRead(this, runs);
    runs.forEach(follower::send);
    follower.sendCachedTail();
    cacheAfterIndex = Long.MAX_VALUE;
  }

  void close() {
    stage = Stage.OVER;
    replica.node.catchUps.leave(this);
  }

  @Override
  public Link link() {
    return follower.link;
  }

  @Override
  public Replica replica() {
    return replica;
  }
}
