package dev.understudy.manager.serve;

import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.LogSummary;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.report.ReportMessage.Holding;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * How far a history reaches from one node's state, through every log that answered, whatever the
 * role of its holder.
 *
 * @param ownEnd where the host's state and its own log end
 * @param logSource the host, or a node without the state whose log ends with the kept entry
 * @param cutsTail whether the host's last entries make way for those of a later term
 */
record RecoverableReach(
    Member host, EntryId ownEnd, Member logSource, EntryId kept, boolean cutsTail) {
  /** An empty start ends at entry 0 of term 0. */
  static final Comparator<EntryId> BY_END =
      Comparator.comparingLong(EntryId::term).thenComparingLong(EntryId::index);

  static RecoverableReach from(Member host, Map<Member, Holding> holdings) {
    Holding own = holdings.get(host);
    EntryId end = own == null ? EntryId.START : endOf(own);
    RecoverableReach best = new RecoverableReach(host, end, host, end, false);
    if (own == null || end.index() == 0) {
      return best;
    }
    for (Map.Entry<Member, Holding> other : holdings.entrySet()) {
      LogSummary log = other.getValue().log();
      // A log that goes on from its holder's state needs no other host.
      if (log == null || other.getKey().equals(host) || hasStateInLog(other.getValue())) {
        continue;
      }
      EntryId last = new EntryId(log.lastTerm(), log.lastIndex());
      if (BY_END.compare(last, best.kept) > 0) {
        LogSummary ownLog = logThroughEnd(own);
        List<LogSummary> all =
            holdings.values().stream().map(Holding::log).filter(Objects::nonNull).toList();
        long common = ownLog.commonIndex(log.tracedBackTo(ownLog, all));
        if (common >= other.getValue().unreadIndex() && common >= end.index() - own.revocable()) {
          best = new RecoverableReach(host, end, other.getKey(), last, common < end.index());
        }
      }
    }
    return best;
  }

  static EntryId endOf(Holding held) {
    return held.usable() ? new EntryId(held.lastTerm(), held.lastIndex()) : EntryId.START;
  }

  private static boolean hasStateInLog(Holding held) {
    LogSummary log = held.log();
    return held.usable()
        && log != null
        && log.baseIndex() <= held.lastIndex()
        && log.contains(endOf(held));
  }

  /** Of a state that is shelved, or ahead of its log, only the end is known. */
  private static LogSummary logThroughEnd(Holding held) {
    return hasStateInLog(held)
        ? Objects.requireNonNull(held.log())
        : new LogSummary(
            List.of(new LogSummary.Run(held.lastIndex(), held.lastTerm())), held.lastIndex());
  }
}
