package dev.understudy.node.replica.protocol;

import dev.understudy.log.PartitionLog;
import dev.understudy.node.link.PeerMessage;
import dev.understudy.protocol.Entry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the entries that a primary's disk does not give from its followers, each in turn. Beside
 * a log keeper no other state exists that it could take instead.
 */
final class UnreadFetch {
  private static final long PAUSE_NANOS = 500_000_000L;

  /** Each follower has had a turn by then, and one that is only starting another. */
  private static final int HOPEFUL_TURNS = 6;

  private final Primary primary;
  private final PartitionLog log;
  private @Nullable Follower asked;
  private boolean isStoring;
  private long dueNanos;

  /** The turns since entries last came. */
  private int turns;

  UnreadFetch(Primary primary) {
    this.primary = primary;
    log = primary.replica.log;
  }

  void onTick(long nowNanos) {
    if (isStoring
        || nowNanos < dueNanos
        || (asked != null && asked.isFenced() && asked.link.isWell())) {
      return;
    }
    dueNanos = nowNanos + PAUSE_NANOS;
    List<Follower> holders = primary.followers.holding(log.firstUnreadIndex());
    asked = null;
    turns++;
    if (!holders.isEmpty()) {
      ask(holders.get(turns % holders.size()));
    }
  }

  boolean isInVain() {
    return turns > HOPEFUL_TURNS;
  }

  private void ask(Follower holder) {
    if (log.unreadIndex() != 0 && primary.isLeading() && holder.isFenced()) {
      asked = holder;
      holder.link.send(new PeerMessage.Fetch(primary.replica.partition, log.firstUnreadIndex()));
    }
  }

  void onFetched(Follower from, List<Entry> entries) {
    if (from == asked) {
      asked = null;
      isStoring = log.replaceUnread(entries, () -> onStored(from));
    }
  }

  private void onStored(Follower from) {
    primary.replica.node.parts.env().reached("unread entries are fetched from a follower");
    isStoring = false;
    turns = 0;
    ask(from);
  }

  /** Its answer ends with the attachment that would carry it. */
  void onDetached(Follower follower) {
    asked = asked == follower ? null : asked;
  }
}
