package dev.understudy.manager.decide;

import dev.understudy.manager.state.Outcomes;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.operations.Event;
import java.util.HashSet;
import java.util.Set;

/** Sums up for the history what a batch does about failures. */
final class FailoverTally {
  private final Agenda agenda;
  private final Set<Integer> reportedUnavailable = new HashSet<>();

  FailoverTally(Agenda agenda) {
    this.agenda = agenda;
  }

  void note(Round round) {
    int appointed = 0;
    int dropped = 0;
    int standIns = 0;
    int alone = 0;
    int leaderless = 0;
    for (Config config : round.shared()) {
      appointed += config.term() == Outcomes.THIS_VERSION ? 1 : 0;
      dropped += config.formers().isEmpty() ? 0 : 1;
    }
    for (Draft draft : round.drafts.values()) {
      Config before = draft.base;
      int count = before.partitionCount();
      boolean vacant = draft.primary().equals(Member.NOBODY);
      appointed += draft.hasNewTerm() && !vacant && before.successor() == NodeIds.NONE ? count : 0;
      dropped +=
          PartitionFacts.any(before.members(), member -> !draft.isMember(member.node()))
              ? count
              : 0;
      standIns +=
          draft.completeMembers().size() < draft.members().size() && before.filling().isEmpty()
              ? count
              : 0;
      alone +=
          (draft.solo == Config.Solo.TAKEN
                      || draft.completeMembers().size() < draft.members().size())
                  && draft.config().savesOneCopy()
                  && !before.savesOneCopy()
              ? count
              : 0;
      if (!draft.members().isEmpty()) {
        reportedUnavailable.remove(draft.partition);
      } else if (vacant && reportedUnavailable.add(draft.partition)) {
        leaderless += count;
      }
    }
    if (appointed + dropped + standIns > 0) {
      String reason =
          appointed
              + " partitions get a new primary, "
              + dropped
              + " drop a member and "
              + standIns
              + " take a stand-in";
      agenda.note(Event.Kind.RECONFIGURED, NodeIds.NONE, reason);
    }
    if (alone > 0) {
      String reason = alone + " partitions now have their state on ONE disk: no other node has it";
      agenda.note(Event.Kind.ONE_COPY, NodeIds.NONE, reason);
    }
    if (leaderless > 0) {
      String reason = leaderless + " partitions are unavailable: no member has an intact copy";
      agenda.note(Event.Kind.ALARM, NodeIds.NONE, reason);
    }
  }
}
