package dev.understudy.node.replica.protocol;

import dev.understudy.log.PartitionLog;
import dev.understudy.node.link.PeerMessage;
import dev.understudy.node.link.PeerMessage.Opened;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.LogSummary;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Standing;
import dev.understudy.protocol.report.ReportMessage.Fetching;
import dev.understudy.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The start of a term (rules 4 and 5). It learns where the log ends from the members, and then
 * fetches what it lacks of that log from whoever has it.
 */
final class Takeover {
  /** For how many suspicion times a node that is needed may be out of reach. */
  private static final int PATIENCE_SUSPICIONS = 2;

  private static final long LATELY_NANOS = 2_000_000_000L;

  /** A log that has changed gives one empty answer, and one that cannot be read goes on so. */
  private static final int MOST_EMPTY_ANSWERS = 10;

  private final Primary primary;
  private final Replica replica;
  private final PartitionLog log;
  private final boolean yields;
  private @Nullable Fetch fetch;
  private long fetchCountsUntilNanos;

  /** By node, since entries last came. */
  private final Map<Integer, Integer> emptyAnswers = new HashMap<>(0);

  private long lackedEntries;

  /** Since when it has lacked what nobody in reach can give, on the awake clock. */
  private long lackingSince = Long.MAX_VALUE;

  /** Where a step has led. */
  sealed interface Outcome {
    /** It waits for an answer. */
    record Waiting() implements Outcome {}

    /** This node cannot complete its log, unless one that it did not hear can help. */
    record Stuck(List<Member> unheard) implements Outcome {}

    /** The log holds every committed write. That rests on a sure member, or on all the doubted. */
    record Complete(Standing evidence) implements Outcome {}
  }

  /** The best log among those that were heard, and what it is evidence of. */
  private record Verdict(LogSummary best, Standing evidence, int votes) {}

  /** Entries beyond the index may be of another history. */
  private record Fetch(Follower from, long throughIndex) {}

  Takeover(Primary primary) {
    this.primary = primary;
    this.replica = primary.replica;
    this.log = replica.log;
    // Only once, or the partition could be kept from having a primary.
    List<Member> members = replica.config().members();
    yields =
        !replica.hasYielded
            && members.size() > 1
            && members.get(members.size() - 1).equals(replica.node.self)
            && replica.node.parts.env().rarely("a new primary yields for no reason");
    replica.hasYielded |= yields;
  }

  /** Takes the next step. */
  Outcome advance() {
    if (yields) {
      // To name nobody would tell the managers that this copy can never take over.
      return new Outcome.Stuck(unheard());
    } else if (!replica.hasState()
        || (replica.isMember() && log.isDamaged())
        || replica.node.divergences.holdsForgottenHistory(replica.config())) {
      return new Outcome.Stuck(List.of());
    }
    if (fetch != null && !isAtHand(fetch.from)) {
      fetch = null;
    }
    if (fetch != null || replica.state.isErasing()) {
      return new Outcome.Waiting();
    }
    Verdict verdict = weighAnswers();
    if (verdict == null) {
      return awaitVoters();
    }
    Config config = replica.config();
    if (verdict.best.lastTerm() >= config.term()) {
      replica.node.alarm(replica.partition, "holds a term that the managers have not issued");
      return new Outcome.Stuck(List.of());
    } else if (!config.isFloorMetBy(verdict.best)) {
      replica.node.parts.env().reached("no log that was heard contains the floor");
      return new Outcome.Stuck(List.of());
    }

    Outcome outcome = fill(verdict);
    if (outcome instanceof Outcome.Complete
        && verdict.evidence == Standing.DOUBTED
        && verdict.votes == 1
        && config.solo() != Config.Solo.PLANNED) {
      replica.node.alarm(
          replica.partition,
          "goes on from one rebooted disk; if that is an old image, its later writes are lost");
    }
    return outcome;
  }

  /** Null until a sure member has answered, or every member and voucher has, from an intact log. */
  private @Nullable Verdict weighAnswers() {
    if (replica.standing() == Standing.SURE) {
      return new Verdict(log.summary(), Standing.SURE, 1);
    }
    List<Integer> vouchers = replica.config().evidence().vouchers();
    int self = replica.node.self.node();
    boolean votes = replica.isMember() || (vouchers.contains(self) && !isLost(self));
    BestLog heard = new BestLog(replica.config());
    if (votes) {
      heard.add(log.summary(), replica.isMember());
    }
    int members = replica.isMember() ? 1 : 0;
    int answers = votes ? 1 : 0;
    boolean sure = false;
    List<EntryId> lostEnds = new ArrayList<>(0);
    boolean missing = (votes && log.isDamaged()) || vouchers.stream().anyMatch(this::isLost);
    for (Follower follower : primary.followers) {
      boolean member = follower.role == Follower.Role.MEMBER;
      if (!isVoter(follower)) {
        continue;
      } else if (!follower.isFenced()) {
        missing = true;
        continue;
      }
      Opened answer = follower.opened();
      heard.add(answer.log(), member);
      sure |= member && answer.standing() == Standing.SURE;
      if (answer.endBeforeDamage() != null) {
        lostEnds.add(answer.endBeforeDamage());
      } else {
        missing |= answer.standing() == Standing.LOST;
      }
      answers++;
      members += member ? 1 : 0;
    }
    LogSummary best = heard.best();
    for (EntryId end : lostEnds) {
      missing |= best == null || best.endsBefore(end);
    }
    boolean enough = sure || (!missing && members > 0);
    return enough && best != null
        ? new Verdict(best, sure ? Standing.SURE : Standing.DOUBTED, answers)
        : null;
  }

  /** Brings this log a step nearer to the best one. */
  private Outcome fill(Verdict verdict) {
    LogSummary own = log.summary();
    LogSummary history = tracedBack(verdict.best, own);
    long common = own.commonIndex(history);
    if (common < 0 && own.lastIndex() < history.baseIndex()) {
      return awaitHolders();
    } else if (common < replica.keptIndex()) {
      replica.node.parts.env().reached("primary cannot reach the best log");
      return new Outcome.Stuck(List.of());
    } else if (common < own.lastIndex()
        && !replica.node.givenUp.mayDestroyAfter(common, replica.config())) {
      return new Outcome.Waiting();
    }
    replica.truncateAfter(common);
    if (common == history.lastIndex()) {
      return new Outcome.Complete(verdict.evidence);
    }
    for (Follower holder : primary.followers) {
      long through = isAtHand(holder) ? holder.opened().log().commonIndex(history) : -1;
      if (through > common
          && holder.opened().log().baseIndex() <= common
          && emptyAnswers.getOrDefault(holder.member.node(), 0) < MOST_EMPTY_ANSWERS) {
        replica.node.parts.env().reached("primary adopts a better log");
        fetch = new Fetch(holder, through);
        lackingSince = Long.MAX_VALUE;
        holder.link.send(new PeerMessage.Fetch(replica.partition, common + 1));
        return new Outcome.Waiting();
      }
    }
    return awaitHolders();
  }

  private LogSummary tracedBack(LogSummary best, LogSummary own) {
    if (own.commonIndex(best) >= 0) {
      return best;
    }
    List<LogSummary> heard = new ArrayList<>();
    for (Follower holder : primary.followers) {
      if (holder.isFenced()) {
        heard.add(holder.opened().log());
      }
    }
    LogSummary history = best.tracedBackTo(own, heard);
    if (history.baseIndex() < best.baseIndex()) {
      replica.node.parts.env().reached("a former bridges the gap to a member's base");
    }
    return history;
  }

  private static boolean isAtHand(Follower follower) {
    return follower.isFenced() && follower.link.isWell();
  }

  /** However slow a voter is, it is waited for. One that is out of reach may be in another's. */
  private Outcome awaitVoters() {
    for (Follower follower : primary.followers) {
      if (isVoter(follower) && !follower.isFenced() && follower.link.isWell()) {
        lackingSince = Long.MAX_VALUE;
      }
    }
    return awaitHolders();
  }

  private boolean isVoter(Follower follower) {
    int node = follower.member.node();
    return follower.role == Follower.Role.MEMBER
        || (replica.config().evidence().vouchers().contains(node) && !isLost(node));
  }

  /** Whatever such a node says now is not from the log with which it acknowledged. */
  private boolean isLost(int voucher) {
    Member former = replica.config().former(voucher);
    return former == null || former.isLost();
  }

  private List<Member> unheard() {
    List<Member> unheard = new ArrayList<>();
    for (Follower follower : primary.followers) {
      if (!isAtHand(follower)) {
        unheard.add(follower.member);
      }
    }
    return unheard;
  }

  /** The time limit only lets the managers try another node. */
  private Outcome awaitHolders() {
    List<Member> unheard = unheard();
    long awake = replica.node.parts.clock().awakeNanos();
    lackingSince = Math.min(lackingSince, awake);
    boolean patient =
        awake - lackingSince < PATIENCE_SUSPICIONS * replica.node.links.patienceNanos();
    return patient && !unheard.isEmpty() ? new Outcome.Waiting() : new Outcome.Stuck(unheard);
  }

  void onFetched(Follower from, List<Entry> entries) {
    if (fetch == null || fetch.from != from) {
      return;
    }
    long through = fetch.throughIndex;
    fetch = null;
    if (entries.isEmpty() || entries.get(0).index() != log.lastIndex() + 1) {
      // Its log has changed since it described it, or cannot be read.
      emptyAnswers.merge(from.member.node(), 1, Integer::sum);
      primary.onDetached(from);
    } else if (replica.node.isLogFull()
        && entries.get(entries.size() - 1).weightBytes() >= Encoder.SHARED_BYTES) {
      // Every partition of a dead node may bring such an entry at once. It is fetched again.
      primary.onDetached(from);
    } else {
      entries.stream().filter(entry -> entry.index() <= through).forEach(log::append);
      emptyAnswers.clear();
      fetchCountsUntilNanos = replica.node.parts.env().nanos() + LATELY_NANOS;
      lackedEntries = through - log.lastIndex();
    }
  }

  /** Null unless it has just been given entries. */
  @Nullable Fetching fetching() {
    return replica.node.parts.env().nanos() < fetchCountsUntilNanos
        ? new Fetching(replica.partition, lackedEntries)
        : null;
  }

  /** A fetch ends with the attachment that carried it. */
  void onDetached(Follower follower) {
    if (fetch != null && fetch.from == follower) {
      fetch = null;
    }
  }
}
