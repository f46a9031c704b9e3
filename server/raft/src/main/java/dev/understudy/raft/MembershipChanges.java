package dev.understudy.raft;

import dev.understudy.env.Address;

/** The leader's membership changes. Each adds or removes at most one voter. */
final class MembershipChanges {
  static final String BUSY = "another change of managers is under way; try again";
  static final String HANDING_OVER = "that manager leads and is handing over; ask its successor";

  private final RaftReplica replica;
  private final Leader leader;

  MembershipChanges(RaftReplica replica, Leader leader) {
    this.replica = replica;
    this.leader = leader;
  }

  String add(int id, Address address) {
    Membership membership = replica.log.membership();
    for (Seat seat : membership.seats()) {
      if (seat.id() == id && seat.address().equals(address)) {
        return "";
      } else if (seat.id() == id || seat.address().equals(address)) {
        return "manager " + seat.id() + " is at " + seat.address() + "; remove it first";
      }
    }
    if (id < 0) {
      return "a manager's number cannot be negative";
    } else if (membership.seats().size() >= RaftOptions.MAX_MANAGERS) {
      return "a cluster has at most " + RaftOptions.MAX_MANAGERS + " managers";
    } else if (!leader.mayChangeMembership()) {
      return BUSY;
    }
    leader.changeMembership(
        membership.with(new Seat(id, address, 0, false)),
        "adding manager " + id + " at " + address);
    return "";
  }

  String remove(int id) {
    Membership remaining = replica.log.membership().without(id);
    if (replica.log.membership().seat(id) == null) {
      return "";
    } else if (!remaining.isMajority(leader::isWorking)) {
      return "without manager " + id + ", no majority of the managers would be working";
    } else if (!leader.mayChangeMembership()) {
      return BUSY;
    } else if (id == replica.id()) {
      leader.handOver(Raft.ANY);
      return HANDING_OVER;
    }
    leader.changeMembership(remaining, "removing manager " + id);
    return "";
  }

  /** Why the leader will not write that manager off, or nothing. */
  String objectionToWritingOff(Seat seat) {
    if (leader.isWorking(seat) || seat.id() == replica.id()) {
      return "manager:" + seat.id() + " is working; use remove-manager to be rid of it";
    }
    return replica.log.membership().without(seat.id()).isMajority(leader::isWorking)
        ? ""
        : "without manager:" + seat.id() + ", no majority of the managers would be working";
  }

  /** Follows a manager whose disk is written off or new, or promotes one that has caught up. */
  void maintain() {
    if (!leader.mayChangeMembership()) {
      return;
    }
    Membership membership = replica.log.membership();
    for (EntryStream feed : leader.feeds()) {
      Seat seat = feed.seat();
      if (replica.writtenOff().contains(seat.disk())) {
        leader.changeMembership(
            membership.with(new Seat(seat.id(), seat.address(), 0, false)),
            "manager " + seat.id() + " is written off, and is a learner until it is back");
        return;
      } else if (feed.claimedDisk() != seat.disk()) {
        leader.changeMembership(
            membership.with(new Seat(seat.id(), seat.address(), feed.claimedDisk(), false)),
            "manager " + seat.id() + " has a new disk, and is a learner until it has caught up");
        return;
      } else if (!seat.voter() && hasCaughtUp(feed)) {
        replica.env.reached("raft: learner promoted");
        leader.changeMembership(
            membership.with(seat.promoted()), "manager " + seat.id() + " has caught up, and votes");
        return;
      }
    }
  }

  /** It must hold the entry that seated it, and with it the disk id of that seat. */
  private boolean hasCaughtUp(EntryStream feed) {
    RaftLog log = replica.log;
    return feed.isWorking()
        && feed.matchIndex() >= Math.max(log.membershipIndex(), log.baseIndex())
        && log.weightBetween(feed.matchIndex(), log.commitIndex()) < replica.limits.windowBytes();
  }
}
