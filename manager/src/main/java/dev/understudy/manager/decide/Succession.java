package dev.understudy.manager.decide;

import dev.understudy.manager.health.NodeView;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import java.util.List;

/** Drops the members that are down, lost or cut off, and appoints a primary where none can act. */
final class Succession {
  private final Standing standing;
  private final Heirs heirs;

  Succession(Standing standing) {
    this.standing = standing;
    this.heirs = new Heirs(standing);
  }

  void review(Draft draft) {
    if (heirs.keepsHeir(draft)) {
      return;
    }
    List<Member> gone = Standing.those(draft.members, each -> isGone(each, draft));
    int primary = draft.primary().node();
    if (standing.holdsOffice(draft) && Draft.on(primary, gone) == null) {
      gone.addAll(losersOfCuts(draft, gone));
    }
    boolean vacant = !standing.holdsOffice(draft) || Draft.on(primary, gone) != null;
    List<Member> staying = Standing.those(draft.members, each -> !gone.contains(each));
    if (staying.isEmpty()) {
      heirs.appoint(draft);
    } else if (vacant || !gone.isEmpty()) {
      goOn(draft, staying, gone, vacant);
    }
    Member own = Draft.on(draft.primary().node(), draft.members);
    if (own != null && Draft.isLost(own)) {
      draft.vacate();
    } else if (standing.holdsOffice(draft) && !draft.hasNewTerm()) {
      replaceIfUninformed(draft);
    }
  }

  private boolean isGone(Member member, Draft draft) {
    return Draft.isLost(member)
        || standing.silence.isGone(standing.view(member), draft.partition, draft.members);
  }

  /**
   * One end of each cut has to go. It is the backup, whose drop needs no wait for leases, unless
   * the primary is the one that several cuts have in common.
   */
  private List<Member> losersOfCuts(Draft draft, List<Member> gone) {
    int primary = draft.primary().node();
    List<Member> cutOff =
        Standing.those(
            draft.members,
            each -> !gone.contains(each) && standing.isCutFromPrimary(draft, each.node()));
    if (cutOff.isEmpty()) {
      return cutOff;
    }
    boolean blamed =
        cutOff.size() > 1
            || standing.cuts.count(primary) > 2 * standing.cuts.count(cutOff.get(0).node());
    boolean replaceable =
        draft.members.stream()
            .anyMatch(
                each ->
                    each.node() != primary
                        && !gone.contains(each)
                        && standing.isVerified(each)
                        && !standing.fleet.isMute(standing.view(each)));
    return blamed && replaceable
        ? Standing.those(draft.members, each -> each.node() == primary)
        : cutOff;
  }

  private void goOn(Draft draft, List<Member> staying, List<Member> gone, boolean vacant) {
    // If all have merely restarted, nobody has to show that it outlived another.
    boolean restart = gone.isEmpty() && !draft.primary().equals(Member.NOBODY);
    List<Member> present =
        restart && standing.areAllBack(staying)
            ? staying
            : Standing.those(staying, each -> standing.confirm(each, draft));
    if (!Standing.any(present, standing::isVerified)
        && !mayGoOnUnverified(draft, staying, present, gone)) {
      return;
    }
    if (vacant) {
      List<Member> able = Standing.those(present, each -> standing.mayLead(draft, each.node()));
      if (able.isEmpty()) {
        return;
      }
      // The other way round is what a verified member's back-off leads to.
      boolean restartedFirst = standing.agenda.rarely("manager: a restarted member is preferred");
      able = Standing.prefer(able, each -> standing.isVerified(each) != restartedFirst);
      if (!standing.isVerified(able.get(0))) {
        // After a restart of everything, this keeps the primaries as evenly spread as they were.
        able = Standing.prefer(able, each -> each.node() == draft.primary().node());
      }
      gone.forEach(draft::drop);
      draft.appoint(standing.choosePrimary(draft, able), false);
    } else {
      gone.forEach(draft::drop);
    }
  }

  /** Whether the members that have all restarted can vouch for a complete log among them. */
  private boolean mayGoOnUnverified(
      Draft draft, List<Member> staying, List<Member> present, List<Member> gone) {
    if (present.isEmpty()) {
      return false;
    }
    for (Member member : staying) {
      NodeView view = standing.view(member);
      if (!present.contains(member)
          && !standing.hasPassed(standing.fleet.muteAtNanos(view), draft)) {
        return false;
      }
    }
    // A new primary compares its log with that of every member, and stalls if one is missing.
    boolean comparable = staying.size() > 1 && !Standing.any(gone, each -> !Draft.isLost(each));
    Config.StandIn standIn = draft.standIn;
    boolean covered =
        standIn != null
            && standIn.cover() == Config.Cover.READY
            && standing.isVerified(standIn.member())
            && standing.view(standIn.member()).health().isAlive();
    if (comparable || covered) {
      return true;
    }
    boolean trusted = present.stream().anyMatch(each -> standing.isTrusted(each, draft));
    if (trusted) {
      standing.agenda.reached("manager: a restarted log is trusted on its marks");
    }
    return trusted;
  }

  private void replaceIfUninformed(Draft draft) {
    if (!standing.silence.hasMissed(standing.view(draft.primary()), draft.base)) {
      return;
    }
    List<Member> able =
        Standing.those(
            draft.members,
            each ->
                standing.isVerified(each)
                    && standing.view(each).health().isAlive()
                    && !standing.fleet.isMute(standing.view(each))
                    && standing.mayLead(draft, each.node())
                    && standing.confirm(each, draft));
    if (!able.isEmpty()) {
      standing.agenda.reached("manager: a primary that cannot be told is replaced");
      draft.appoint(standing.choosePrimary(draft, able), false);
    }
  }
}
