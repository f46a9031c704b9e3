package dev.understudy.manager.decide;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** When the last member is gone, lets a former member take over with the stand-in's log. */
final class Heirs {
  /** A last member that keeps coming and going must not interrupt every takeover. */
  private static final long TAKEOVER_NANOS = 3_000_000_000L;

  private final Standing standing;
  private final Map<Integer, Long> appointedNanos = new HashMap<>();

  Heirs(Standing standing) {
    this.standing = standing;
  }

  /** Whether an heir is taking over and should go on. One that should not is dismissed. */
  boolean keepsHeir(Draft draft) {
    if (draft.hasHeir()) {
      long since = appointedNanos.computeIfAbsent(draft.partition, unused -> standing.agenda.now());
      Member last = draft.members.get(0);
      boolean lastIsBack =
          !Draft.isLost(last)
              && standing.view(last).health().isAlive()
              && standing.hasPassed(since + TAKEOVER_NANOS, draft)
              && standing.isTrusted(last, draft);
      if (!lastIsBack
          && standing.isVerified(draft.primary())
          && isFit(draft.primary(), draft)
          && (hasUsableStandIn(draft) || !draft.heirsAreCurrent)
          && standing.isTrusted(Objects.requireNonNull(draft.standIn).member(), draft)) {
        return true;
      }
      draft.vacate();
    }
    appointedNanos.remove(draft.partition);
    if (standing.isLed(draft)) {
      standing.failedHeirs.forget(draft);
    }
    return false;
  }

  void appoint(Draft draft) {
    if (draft.heirsAreCurrent && !hasUsableStandIn(draft)) {
      fallBackOnHeir(draft);
    }
    Config.StandIn standIn = draft.standIn;
    if (standIn == null
        || !hasUsableStandIn(draft)
        || !standing.confirm(standIn.member(), draft)
        || !standing.isTrusted(standIn.member(), draft)) {
      return;
    }
    List<Member> candidates = new ArrayList<>(draft.formers);
    if (standIn.cover() == Config.Cover.READY) {
      // Once it has the state, its log may no longer reach back to any former's.
      candidates.removeIf(standIn.member()::sameDisk);
      candidates.add(standIn.member());
    }
    List<Member> able =
        Standing.those(
            candidates,
            former ->
                (standIn.cover() == Config.Cover.READY || draft.heirs.contains(former.node()))
                    && isFit(former, draft)
                    && !standing.failedHeirs.wouldFailAgain(draft, standing.view(former))
                    && standing.hasPassed(
                        standing.cuts.untilNanos(former.node(), standIn.member().node()), draft)
                    && standing.mayLead(draft, former.node())
                    && standing.confirm(former, draft)
                    && standing.isTrusted(former, draft));
    if (!able.isEmpty()) {
      standing.agenda.reached("manager: an heir is appointed");
      able = Standing.prefer(able, former -> draft.heirs.contains(former.node()));
      able = Standing.prefer(able, former -> draft.isIntactFormer(former.node()));
      Member heir = standing.choosePrimary(draft, able);
      draft.removeLearner(heir.node());
      draft.appoint(heir, false);
      standing.failedHeirs.onAppointed(draft);
    }
  }

  private boolean hasUsableStandIn(Draft draft) {
    Config.StandIn standIn = draft.standIn;
    return standIn != null
        && standIn.cover() != Config.Cover.PENDING
        && !Draft.isLost(standIn.member())
        && standing.view(standIn.member()).health().isAlive();
  }

  /** Nothing has committed since the heirs left, so each one's log is as good as a stand-in's. */
  private void fallBackOnHeir(Draft draft) {
    for (Member former : draft.formers) {
      if (draft.heirs.contains(former.node())
          && !Draft.isLost(former)
          && standing.view(former).health().isAlive()
          && standing.confirm(former, draft)
          && standing.isTrusted(former, draft)) {
        standing.agenda.reached("manager: an heir replaces a stand-in that was never ready");
        // The last member may still be running, and would serve beside a ready stand-in.
        draft.vacate();
        draft.dismissStandIn();
        draft.standIn = new Config.StandIn(former, Config.Cover.READY);
        draft.removeLearner(former.node());
        return;
      }
    }
  }

  private boolean isFit(Member heir, Draft draft) {
    return draft.standIn != null
        && !Draft.isLost(draft.standIn.member())
        && draft.mayInherit(heir.node())
        && standing.view(heir).health().isAlive();
  }
}
