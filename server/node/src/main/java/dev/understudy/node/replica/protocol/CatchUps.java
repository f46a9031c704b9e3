package dev.understudy.node.replica.protocol;

import dev.understudy.node.link.Link;
import dev.understudy.node.link.PeerMessage;
import dev.understudy.protocol.Entries;
import java.util.List;

/** Brings old entries to those that lack them. It chooses when, and the protocol chooses which. */
public interface CatchUps {
  /** Returns whether a learner that no write waits for may be asked to follow now. */
  boolean tryOpen(Follower learner);

  void onOpeningEnded(Follower follower);

  /** A learner goes on from the log that it has. */
  void onReturning(Follower learner);

  /** It has become a member, or is gone. */
  void onReturnEnded(Follower follower);

  /** A peer that is busy with many partitions' backlogs is slow to acknowledge. */
  boolean isCrowded(Follower learner);

  boolean isTurnToJoin(Follower learner);

  /** Whether that peer has yet to catch up on some log that this node leads, or to rejoin. */
  boolean isBehind(Link peer);

  Feed feed(Follower follower);

  GapSource gapSource(Replica replica, Link link);

  GapFill gapFill(Replica replica, Link link, long ticket);

  /** The turns of this node's own states that are behind their logs. */
  LogReader.Turns replays();

  /** Sends a follower the entries that have left the memory, until it is live or detached. */
  interface Feed {
    /** Asks for a turn, once the follower has all that it was sent. */
    void queue();

    boolean isQueued();

    void hurryIfAwaited();

    /** The index after which entries should stay in memory. */
    long cacheAfterIndex();

    void close();
  }

  /** Fetches the entries between a replica's shelved log and the one that takes new writes. */
  interface GapFill {
    /** Takes the next step, once the shelf is durable. */
    void advance();

    void onMissed(List<Entries> runs);
  }

  /** A primary's side of that. */
  interface GapSource {
    void onLacks(PeerMessage.Lacks question);

    void close();
  }
}
