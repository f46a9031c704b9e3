package dev.understudy.node.replica;

import dev.understudy.log.PartitionLog;
import dev.understudy.node.link.PeerMessage;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.LogSummary;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.wire.Hello;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The start of a term (R5): once every member and the stand-in is fenced, makes this log the best
 * of theirs. Only then is it sure to hold every committed write.
 */
final class Takeover {
  private static final long LEARNER_PATIENCE_NANOS = 500_000_000L;

  private final Primary primary;
  private final Replica replica;
  private final PartitionLog log;
  private final boolean yields;
  private @Nullable Follower source;

  /** Admitting an heir proves nothing of its disk, and only then are other formers attached. */
  private boolean inheritedInDoubt;

  private boolean wasHeir;
  private long startNanos;

  Takeover(Primary primary) {
    this.primary = primary;
    this.replica = primary.replica;
    this.log = replica.log;
    startNanos = replica.node.parts.env().nanos();
    // Only one of the members, or they could pass the role round for ever.
    List<Member> members = replica.config().members();
    yields =
        members.size() > 1
            && members.get(members.size() - 1).equals(replica.node.self)
            && replica.node.parts.env().rarely("a new primary yields for no reason");
  }

  /** Takes the next step. Returns whether the log is complete. */
  boolean advance() {
    if (yields) {
      primary.giveUp(null);
      return false;
    }
    if (source != null || replica.state.isErasing()) {
      return false;
    }
    LogSummary own = log.summary();
    boolean inDoubt = haveAllRestarted() || (!primary.isHeir() && inheritedInDoubt);
    if (primary.isHeir()) {
      inheritedInDoubt = inDoubt;
    } else if (wasHeir) {
      // The learners that came with the admission get their time too.
      startNanos = replica.node.parts.env().nanos();
    }
    wasHeir = primary.isHeir();
    for (Follower follower : primary.followers) {
      if (follower.isRequired()) {
        if (!follower.isFenced()) {
          return false;
        }
        if (primary.isHeir()) {
          if (follower.opened().damaged()) {
            // Nothing else holds the latest writes, and the managers may not have heard yet.
            replica.node.parts.env().reached("heir finds the stand-in damaged");
            primary.giveUp(null);
            return false;
          }
          // The last member may have been reading on a lease from the stand-in alone.
          replica.oweGraceUntil(replica.node.parts.env().nanos() + follower.opened().graceNanos());
        }
      } else if (inDoubt && !follower.isFenced() && isEarly()) {
        return false;
      }
    }
    // A learner's log may start where only the best of the others reaches, so it comes after.
    Follower holder = holderOfBetter(own, this::isCountedOn);
    if (holder == null) {
      holder = holderOfBetter(own, each -> isHeard(each, inDoubt) && !mayHaveStrayed(each, own));
    }
    LogSummary best = holder == null ? own : holder.opened().log();
    if (best.lastTerm() >= replica.config().term()) {
      replica.node.alarm(replica.partition, "holds a term that the managers have not issued");
      primary.giveUp(null);
    } else if (holder != null) {
      if (inDoubt) {
        show(Math.min(holder.opened().commitIndex(), best.lastIndex()));
      }
      adopt(holder, own.commonIndex(best));
    } else if (log.lastIndex() < replica.shownCommitIndex()) {
      // The only replica that had those entries has gone before it could hand them over.
      primary.giveUp(null);
      confessLoss();
    } else {
      return true;
    }
    return false;
  }

  /** Whoever leads next must not go on below that point either, though its holder may be gone. */
  private void show(long commitIndex) {
    PeerMessage.Shown news =
        new PeerMessage.Shown(replica.partition, replica.config().term(), commitIndex);
    replica.onShown(news);
    for (Follower follower : primary.followers) {
      if (follower.role == Follower.Role.MEMBER
          && follower.opened().log().lastIndex() < commitIndex
          && follower.link.understands(Hello.SHOWN_COMMITS)) {
        follower.link.send(news);
      }
    }
  }

  private @Nullable Follower holderOfBetter(LogSummary own, Predicate<Follower> counts) {
    LogSummary best = own;
    Follower holder = null;
    for (Follower follower : primary.followers) {
      if (counts.test(follower)
          && !isGivenUp(follower)
          && follower.opened().log().isBetterThan(best)) {
        best = follower.opened().log();
        holder = follower;
      }
    }
    return holder;
  }

  /** If so, each of their disks may be an old image, which a learner's log would show (R6). */
  private boolean haveAllRestarted() {
    for (Follower follower : primary.followers) {
      boolean complete =
          follower.role == Follower.Role.MEMBER
              || (follower.role == Follower.Role.STAND_IN && !primary.awaitsStandIn());
      if (complete && follower.member.equals(follower.link.remote())) {
        return false;
      }
    }
    return !primary.isVerified();
  }

  private boolean isEarly() {
    return replica.node.parts.env().nanos() - startNanos < LEARNER_PATIENCE_NANOS;
  }

  private static boolean isHeard(Follower follower, boolean inDoubt) {
    return follower.isFenced() && (inDoubt || follower.isRequired());
  }

  /** A stand-in that is still pending may be an old image that has strayed. */
  private boolean isCountedOn(Follower follower) {
    Config.StandIn standIn = replica.config().standIn();
    return (follower.role == Follower.Role.STAND_IN && standIn != null)
        ? standIn.cover() != Config.Cover.PENDING
        : follower.isRequired();
  }

  /**
   * An old image may have opened a term before it was found out. Its log then looks the best,
   * though it lacks committed entries and has seen no commit since it left this one.
   */
  private boolean mayHaveStrayed(Follower follower, LogSummary own) {
    long commonIndex = own.commonIndex(follower.opened().log());
    return commonIndex < own.lastIndex()
        && follower.opened().commitIndex() <= Math.max(commonIndex, replica.keptIndex())
        && replica.config().formers().stream()
            .anyMatch(former -> former.sameDisk(follower.member) && former.boot() == Member.LOST);
  }

  /** What another replica holds from before an operator accepted a loss has been given up. */
  private boolean isGivenUp(Follower follower) {
    return follower.opened().log().lastTerm() < replica.config().forcedAt();
  }

  private void adopt(Follower holder, long commonIndex) {
    if (commonIndex < replica.keptIndex()) {
      replica.node.parts.env().reached("primary cannot reach the best log");
      primary.giveUp(holder);
      if (log.lastIndex() < holder.opened().log().baseIndex()) {
        confessLoss();
      }
      return;
    }
    replica.node.parts.env().reached("primary adopts a better log");
    if (commonIndex < log.lastIndex()) {
      log.truncateAfter(commonIndex);
    }
    source = holder;
    holder.link.send(new PeerMessage.Fetch(replica.partition, commonIndex + 1));
  }

  /** A member that lacks committed entries has been rolled back. An heir may do better. */
  private void confessLoss() {
    if (!primary.isHeir()) {
      replica.node.parts.env().reached("a member finds that it lacks committed entries");
      log.setDamaged(true);
      replica.reportDamage();
    }
  }

  void onFetched(Follower from, List<Entry> entries) {
    if (source != from) {
      return;
    }
    source = null;
    if (entries.isEmpty() || entries.get(0).index() != log.lastIndex() + 1) {
      primary.giveUp(from);
    } else {
      entries.forEach(log::append);
    }
  }

  /** Forgets a fetch that will never be answered. */
  void recheckSource() {
    if (source != null && !source.isFenced()) {
      source = null;
    }
  }
}
