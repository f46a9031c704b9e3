package dev.understudy.node.replica.protocol;

import dev.understudy.log.PartitionLog;
import dev.understudy.node.link.PeerMessage.Alignment;
import dev.understudy.node.link.PeerMessage.Opened;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Room;

/** The rules for where a follower's log goes on from. Its {@link LogAligner} carries them out. */
final class Alignments {
  /** What to do with a replica that has answered the fence. */
  sealed interface Choice {
    /** It gets the entries after that index. */
    record Follows(Alignment how, long index) implements Choice {}

    /** It holds committed writes that this history lacks. */
    record Conflicts() implements Choice {}

    /**
     * It is a member that lacks committed entries, so it is lost and returns as a learner. Or it is
     * a log keeper that cannot catch up.
     */
    record Lost() implements Choice {}

    /** It may not set its state aside yet. */
    record Waits() implements Choice {}
  }

  private Alignments() {}

  static Choice choose(Follower follower, Opened theirs) {
    Replica replica = follower.primary.replica;
    PartitionLog log = replica.log;
    Config config = replica.config();
    long common = log.summary().commonIndex(theirs.log());
    boolean conflicts =
        theirs.commitIndex() > Math.max(common, 0) && theirs.commitIndex() >= log.baseIndex();
    boolean connects = !conflicts && common >= 0;
    if ((conflicts && config.forcedAt() <= theirs.log().lastTerm())
        || config.hasForgotten(follower.member.node(), theirs.log().lastTerm())
        || config.hasLostWritesOf(theirs.log(), theirs.commitIndex())) {
      return new Choice.Conflicts();
    } else if (common < replica.commitIndex() && lacksRoomToCatchUp(follower)) {
      replica.node.parts.env().reached("a learner with a full disk takes a copy");
      return new Choice.Follows(Alignment.RESET, replica.commitIndex());
    } else if (follower.member.isLogKeeper() && follower.role != Follower.Role.MEMBER) {
      return chooseForLogKeeper(follower, theirs, connects ? common : -1);
    } else if (connects
        && !shouldSkip(follower, common + 1)
        && (theirs.log().lastIndex() > 0
            || hasBeenMember(follower)
            || replica.commitIndex() == 0)) {
      return new Choice.Follows(Alignment.CONTINUE, common);
    } else if (follower.role == Follower.Role.MEMBER) {
      return new Choice.Lost();
    } else if (mayHoldSecondCopy(follower)
        && (config.dismissed().isEmpty() || config.countsOnLogOf(follower.member.node()))
        && !config.hasLogKeeper()) {
      replica.node.parts.env().reached("a former keeps its state until a second member has one");
      return new Choice.Waits();
    }
    // Every member, also one that is about to be replaced, has the log up to this base.
    return new Choice.Follows(connects ? Alignment.SKIP : Alignment.RESET, replica.commitIndex());
  }

  /**
   * A log keeper's entries from when it was a member may be their only second copy, so it catches
   * up or stays out (rule 7). Any other starts at the commit point, and may have joined since.
   */
  private static Choice chooseForLogKeeper(Follower keeper, Opened theirs, long commonIndex) {
    Replica replica = keeper.primary.replica;
    Member former = replica.config().former(keeper.member.node());
    boolean hasEntries = theirs.log().lastIndex() > theirs.log().baseIndex();
    boolean mustKeepThem = hasEntries && former != null && !former.isLost();
    if (commonIndex >= replica.commitIndex() || (mustKeepThem && commonIndex >= 0)) {
      return new Choice.Follows(Alignment.CONTINUE, commonIndex);
    }
    return mustKeepThem
        ? new Choice.Lost()
        : new Choice.Follows(Alignment.RESET, replica.commitIndex());
  }

  /** Such a learner is named for the deletes that it has missed, but much may come before them. */
  private static boolean lacksRoomToCatchUp(Follower follower) {
    Room room = follower.link.room();
    return (room == Room.CRAMPED || room == Room.FULL)
        && !follower.isAwaited()
        && !mayHoldSecondCopy(follower);
  }

  /** Whether new writes go ahead of the committed entries from that index on (rule 6). */
  static boolean shouldSkip(Follower follower, long index) {
    Replica replica = follower.primary.replica;
    if (follower.isRequired()
        || !follower.isAwaited()
        || follower.member.isLogKeeper()
        || index > replica.commitIndex()) {
      return false;
    }
    return follower.skipsBacklog()
        || (follower.isOnAnotherMachine()
            && !replica.config().alone()
            && !mayHoldSecondCopy(follower)
            && replica.node.parts.env().rarely("a stand-in skips a short backlog"));
  }

  /** See {@link Config#countsOnFormer}. */
  static boolean mayHoldSecondCopy(Follower follower) {
    return follower.primary.replica.config().countsOnFormer(follower.member.node());
  }

  private static boolean hasBeenMember(Follower follower) {
    return follower.role == Follower.Role.MEMBER
        || follower.primary.replica.config().formers().stream().anyMatch(follower.member::sameDisk);
  }
}
