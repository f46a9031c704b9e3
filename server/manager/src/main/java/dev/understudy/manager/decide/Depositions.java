package dev.understudy.manager.decide;

import dev.understudy.manager.state.Health;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.report.ReportMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Replaces the primaries of streams that two other holders find late. That is no verdict on the
 * node, which stays a holder and asks for primaries again once it keeps up.
 */
final class Depositions {
  /** The history is short, and one cause brings a request from each peer. */
  private static final long NOTE_EVERY_NANOS = 3_000_000_000L;

  private final PartitionFacts facts;
  private final PartitionHolds holds;
  private final Map<Integer, Long> quietUntilNanos = new HashMap<>();

  Depositions(PartitionFacts facts, PartitionHolds holds) {
    this.facts = facts;
    this.holds = holds;
  }

  void carryOut(Member asking, ReportMessage.Depose request, Round round) {
    for (int stream : request.streams()) {
      if (!isCurrent(stream, asking, request) || round.drafts.containsKey(stream)) {
        continue;
      }
      Draft draft = round.draft(stream);
      List<Member> able =
          PartitionFacts.those(
              draft.members(),
              each ->
                  (each.equals(asking) || each.node() == request.second()) && isAble(each, draft));
      if (!able.isEmpty()) {
        facts.agenda.reached("manager: a late primary is deposed");
        note(draft.primary());
        draft.appoint(facts.choosePrimary(draft, able), false);
        // The next choice must see this one.
        facts.state.place(draft.config(), draft.notes());
      }
    }
  }

  private boolean isCurrent(int stream, Member asking, ReportMessage.Depose request) {
    if (!facts.state.hasConfig(stream) || holds.isHeld(stream)) {
      return false;
    }
    Config config = facts.state.config(stream);
    return config.stream() != null
        && config.primary().node() == request.primary()
        && config.members().contains(config.primary())
        && config.members().contains(asking)
        && !PartitionFacts.any(config.members(), each -> facts.fleet.isAhead(facts.view(each)));
  }

  private boolean isAble(Member member, Draft draft) {
    return !member.equals(draft.primary())
        && facts.isSound(draft, member)
        && facts.view(member).health() == Health.UP
        && !draft.dismissed.contains(member.node())
        && facts.takesConnections(member)
        && facts.canRun(draft, member.node())
        && facts.mayLead(draft, member.node())
        && !facts.fleet.isMute(facts.view(member));
  }

  private void note(Member primary) {
    if (facts.agenda.now() >= quietUntilNanos.getOrDefault(primary.node(), Long.MIN_VALUE)) {
      quietUntilNanos.put(primary.node(), facts.agenda.now() + NOTE_EVERY_NANOS);
      facts.agenda.note(
          Event.Kind.RECONFIGURED,
          primary.node(),
          facts.view(primary).name() + " loses its primaries, since its peers find it late");
    }
  }
}
