package dev.understudy.node.replica.catchup;

import dev.understudy.log.PartitionLog;
import dev.understudy.log.SharedLogRange;
import dev.understudy.node.link.Link;
import dev.understudy.node.replica.protocol.CatchUps;
import dev.understudy.node.replica.protocol.Follower;
import dev.understudy.node.replica.protocol.Replica;
import dev.understudy.protocol.Entries;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends a follower the entries that have left the memory, a batch for each of its turns on the
 * link. It ends when the follower goes live or is detached.
 */
final class CatchUp implements CatchUps.Feed, CatchUpPacer.Sender {
  private final Follower follower;
  private final CatchUpPacer pacer;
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

  CatchUp(CatchUpPacer pacer, Follower follower) {
    this.pacer = pacer;
    this.follower = follower;
    this.replica = follower.primary.replica;
    this.log = replica.log;
  }

  @Override
  public boolean isQueued() {
    return stage == Stage.QUEUED;
  }

  @Override
  public long cacheAfterIndex() {
    return cacheAfterIndex;
  }

  @Override
  public void queue() {
    if (stage == Stage.AWAITING_ACKS) {
      stage = Stage.QUEUED;
      pacer.join(this, log.placeOf(follower.nextIndex()));
      hurryIfAwaited();
    }
  }

  @Override
  public void hurryIfAwaited() {
    if (stage == Stage.QUEUED && follower.holdsCallsUp()) {
      pacer.hurry(this);
    }
  }

  @Override
  public void readBatch(int maxBytes, @Nullable SharedLogRange sharedLogRange) {
    stage = Stage.READING;
    follower.noteProgress();
    if (follower.nextIndex() <= log.baseIndex()) {
      replica.node.parts.env().reached("log trimmed during catch-up");
      follower.primary.onDetached(follower);
    } else if (!follower.sendCachedTail()) {
      // What is appended during the read stays in memory, or a busy log could never be overtaken.
      if (sharedLogRange == null || sharedLogRange.endPlace() >= log.endPlace()) {
        cacheAfterIndex = log.lastIndex();
      }
      int bytes = replica.node.parts.env().rarely("tiny catch-up batch") ? 1 : maxBytes;
      log.readRuns(follower.nextIndex(), bytes, sharedLogRange, this::onRead);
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
    pacer.onRead(this, runs);
    runs.forEach(follower::send);
    follower.sendCachedTail();
    cacheAfterIndex = Long.MAX_VALUE;
  }

  @Override
  public void close() {
    stage = Stage.OVER;
    pacer.leave(this);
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
