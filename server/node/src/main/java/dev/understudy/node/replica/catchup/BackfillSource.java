package dev.understudy.node.replica.catchup;

import dev.understudy.log.PartitionLog;
import dev.understudy.log.SharedLogRange;
import dev.understudy.node.link.Link;
import dev.understudy.node.link.PeerMessage;
import dev.understudy.node.replica.protocol.CatchUps;
import dev.understudy.node.replica.protocol.Replica;
import dev.understudy.protocol.Entries;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A primary's side of a follower's {@link Backfill}, for one attachment. */
final class BackfillSource implements CatchUps.GapSource, CatchUpPacer.Sender {
  /** An answer is one message, and this leaves its frame room for the largest entry. */
  private static final int MOST_ANSWER_BYTES = 4 << 20;

  private static final long UNREAD_PAUSE_NANOS = 1_000_000_000L;

  private final CatchUpPacer pacer;
  private final Replica replica;
  private final PartitionLog log;
  private final Link link;
  private long nextIndex;
  private long throughIndex;
  private boolean closed;

  BackfillSource(CatchUpPacer pacer, Replica replica, Link link) {
    this.pacer = pacer;
    this.replica = replica;
    this.log = replica.log;
    this.link = link;
  }

  @Override
  public void onLacks(PeerMessage.Lacks question) {
    nextIndex = log.summary().commonIndex(question.shelf()) + 1;
    throughIndex = question.throughIndex();
    askForATurn();
  }

  private void askForATurn() {
    if (closed) {
      return;
    } else if (awaitsUnreadEntries()) {
      replica.node.parts.env().schedule(UNREAD_PAUSE_NANOS, this::askForATurn);
    } else if (hasWhatIsLacked()) {
      pacer.join(this, log.placeOf(nextIndex));
    } else {
      answer(List.of());
    }
  }

  private boolean hasWhatIsLacked() {
    return nextIndex > log.baseIndex() && nextIndex <= Math.min(throughIndex, log.lastIndex());
  }

  /** A node would take a copy instead. A log keeper cannot, so it waits for the error to pass. */
  private boolean awaitsUnreadEntries() {
    return link.remote().isLogKeeper() && hasWhatIsLacked() && nextIndex <= log.unreadIndex();
  }

  @Override
  public void readBatch(int maxBytes, @Nullable SharedLogRange sharedLogRange) {
    if (hasWhatIsLacked()) {
      log.readRuns(nextIndex, Math.min(maxBytes, MOST_ANSWER_BYTES), sharedLogRange, this::answer);
    } else {
      answer(List.of());
    }
  }

  private void answer(List<Entries> read) {
    if (closed) {
      return;
    } else if (read.isEmpty() && awaitsUnreadEntries()) {
      pacer.leave(this);
      askForATurn();
      return;
    }
    List<Entries> runs = new ArrayList<>(read.size());
    for (Entries run : read) {
      if (run.firstIndex() <= throughIndex) {
        runs.add(run.through(Math.min(run.lastIndex(), throughIndex)));
      }
    }
    pacer.onRead(this, runs);
    link.send(new PeerMessage.Missed(replica.partition, runs));
    if (runs.isEmpty() || runs.get(runs.size() - 1).lastIndex() == throughIndex) {
      pacer.leave(this);
    }
  }

  @Override
  public void close() {
    closed = true;
    pacer.leave(this);
  }

  @Override
  public Replica replica() {
    return replica;
  }

  @Override
  public Link link() {
    return link;
  }
}
