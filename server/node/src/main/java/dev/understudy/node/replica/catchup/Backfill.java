package dev.understudy.node.replica.catchup;

import dev.understudy.log.PartitionLog;
import dev.understudy.node.link.Link;
import dev.understudy.node.link.PeerMessage;
import dev.understudy.node.replica.protocol.CatchUps;
import dev.understudy.node.replica.protocol.Replica;
import dev.understudy.protocol.Entries;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the entries between a replica's shelved log and the one that takes new writes, and then
 * joins the two. That costs what was missed, where a full copy costs the whole state. It lasts for
 * one attachment, and the next goes on from what the shelf has by then.
 */
final class Backfill implements CatchUps.GapFill {
  private final Replica replica;
  private final Link link;
  private final long ticket;
  private Stage stage = Stage.STORING;

  private enum Stage {
    STORING,
    ASKING,
    OVER
  }

  Backfill(Replica replica, Link link, long ticket) {
    this.replica = replica;
    this.link = link;
    this.ticket = ticket;
  }

  @Override
  public void advance() {
    if (stage != Stage.STORING) {
      return;
    }
    PartitionLog shelf = usableShelf();
    long base = replica.log.baseIndex();
    if (shelf == null) {
      copyInstead();
    } else if (shelf.durableIndex() < shelf.lastIndex()) {
      return;
    } else if (shelf.lastIndex() < base || shelf.termAt(base) != replica.log.termAt(base)) {
      stage = Stage.ASKING;
      link.send(new PeerMessage.Lacks(replica.partition, ticket, shelf.summary(), base));
    } else if (replica.log.durableIndex() >= base) {
      stage = Stage.OVER;
      replica.node.parts.env().reached("a shelved log is joined to the new one");
      replica.state.joinShelved();
      replica.onReady();
    }
  }

  @Override
  public void onMissed(List<Entries> runs) {
    if (stage != Stage.ASKING) {
      return;
    }
    PartitionLog shelf = usableShelf();
    long common = runs.isEmpty() ? -1 : runs.get(0).firstIndex() - 1;
    if (shelf == null
        || common > shelf.lastIndex()
        || common < Math.max(shelf.committedIndex(), replica.state.shelvedIndex())) {
      copyInstead();
      return;
    }
    stage = Stage.STORING;
    shelf.truncateAfter(common);
    runs.forEach(shelf::append);
    shelf.uncacheThrough(shelf.lastIndex());
  }

  /** Null unless the shelved state could go on into the new log. */
  private @Nullable PartitionLog usableShelf() {
    long index = replica.state.shelvedIndex();
    return index < 0 || index > replica.log.baseIndex()
        ? null
        : replica.node.parts.log().shelved(replica.partition);
  }

  private void copyInstead() {
    stage = Stage.OVER;
    replica.aligner.ensureState();
  }
}
