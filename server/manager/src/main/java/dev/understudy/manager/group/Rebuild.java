package dev.understudy.manager.group;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.manager.link.NodeLink;
import dev.understudy.protocol.operations.OperatorMessage.NotLeader;
import dev.understudy.protocol.operations.OperatorMessage.Progress;
import dev.understudy.protocol.operations.OperatorMessage.Refused;
import dev.understudy.protocol.operations.OperatorMessage.Reply;
import dev.understudy.protocol.report.RebuildMessage;
import dev.understudy.protocol.report.RebuildMessage.Enlisted;
import dev.understudy.raft.Raft;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to make a new group of managers from what the nodes store. Nothing changes until
 * every node has answered once. Then each stores the new epoch and answers again, so that the old
 * group can decide nothing that these answers miss.
 */
final class Rebuild {
  private static final long TICK_NANOS = 100_000_000L;

  /** Time for every node that runs to reach a manager that has just started, and to answer. */
  private static final long ANSWER_NANOS = 3_000_000_000L;

  /** Leaves room for terms that only absent managers and clients have heard of. */
  private static final int TERM_GAP = 1000;

  /** A node gives a silent leader up in 3 s, and one without a majority steps down in 5 s. */
  private static final long OBEYED_NANOS = 6_000_000_000L;

  private static final String LED = "the managers have a leader, and need no rebuilding";
  private static final String IN_DOUBT = "some members' copies are gone";

  private static final String UNLIKE =
      "the nodes run different services or settings, and none stores which the cluster had;"
          + " start them all as the cluster was created";

  final Cause cause;

  /** The ids of the commands that have asked for it. */
  final Set<Long> orders = new TreeSet<>();

  private final Coordinator self;
  private final Environment env;
  private final Raft raft;
  private final NewSeats newSeats;
  private final BooleanSupplier groupHasFailed;
  private final Set<Long> released;
  private final ManagerPoll managerPoll;
  private final long oldEpoch;

  private Phase phase = Phase.SURVEY;
  private Reply reply = progress("asking the managers");
  private @Nullable NodeCensus census;
  private @Nullable NewGroup founded;
  private long roundNanos;
  private long obeyedSinceNanos = Long.MAX_VALUE;
  private long longestSurveyNanos = ANSWER_NANOS;

  /** False until it is known that no other manager should. */
  private boolean coordinates;

  private boolean wasLeaderless;
  private boolean endedBesideALeader;
  private long emptyCluster;
  private long epoch;

  /** Why it runs. */
  enum Cause {
    DRY_RUN,
    ORDER,
    /**
     * Rebooted managers wait for an absent one, or the nodes refuse them, and no node has
     * registered since it started. So nothing serves, and the nodes can say all that a manager
     * could.
     */
    UNASKED,
    /** Nodes that have run on refuse the leader, for a rebuild that nobody carries on. */
    BROKEN_OFF,

    /** No wait can mend the group: its founder has gone too soon, or it has forgotten decisions. */
    UNAVOIDABLE;

    boolean isAsked() {
      return this == DRY_RUN || this == ORDER;
    }
  }

  private enum Phase {
    SURVEY,
    FENCE,
    FOUNDED,
    ENDED
  }

  Rebuild(
      Coordinator self,
      List<Address> managers,
      Cause cause,
      BooleanSupplier groupHasFailed,
      Set<Long> released,
      long emptyCluster) {
    this.emptyCluster = emptyCluster;
    this.released = released;
    this.groupHasFailed = groupHasFailed;
    this.self = self;
    this.env = self.env();
    this.raft = self.raft();

    this.cause = cause;
    this.managerPoll = new ManagerPoll(env, managers);
    this.newSeats = new NewSeats(self, managerPoll, managers, cause.isAsked());
    this.oldEpoch = raft.epoch();
    this.roundNanos = env.nanos();
    tick();
  }

  /** How far it has come, or how it ended. */
  Reply reply() {
    return reply;
  }

  boolean hasEnded() {
    return phase == Phase.ENDED;
  }

  /** Two that went on would outbid each other's epochs for ever. */
  boolean givesWayTo(boolean otherIsOrdered, boolean otherIsFirst) {
    return (phase == Phase.SURVEY || phase == Phase.FENCE)
        && switch (cause) {
          case DRY_RUN -> false;
          case ORDER -> otherIsOrdered && otherIsFirst;
          case UNASKED, BROKEN_OFF, UNAVOIDABLE -> otherIsOrdered || phase == Phase.SURVEY;
        };
  }

  /** Whether operators should be told of it, in place of what the group itself waits for. */
  boolean isOrdered() {
    return !hasEnded() && cause == Cause.ORDER;
  }

  /** The nodes' answers, while they are being gathered. */
  @Nullable NodeCensus census() {
    return phase == Phase.SURVEY || phase == Phase.FENCE ? census : null;
  }

  /** Whether the nodes that have not answered have had the time to. */
  boolean isOverdue() {
    return env.nanos() - roundNanos >= ANSWER_NANOS;
  }

  void end(Reply last) {
    release();
    phase = Phase.ENDED;
    reply = last;
    endedBesideALeader = raft.leader() != null;
    managerPoll.close();
  }

  /** A refusal waits to be fetched, and meanwhile the leader that it rests on may go. */
  boolean isRefusalStale() {
    return reply instanceof Refused && endedBesideALeader && raft.leader() == null;
  }

  /** Frees the nodes that were promised to an epoch which will not come. */
  private void release() {
    if (phase == Phase.FENCE && epoch != 0) {
      released.add(epoch);
      self.links().all().forEach(link -> link.send(new RebuildMessage.Release(epoch)));
    }
  }

  private void tick() {
    if (hasEnded()) {
      return;
    }
    env.schedule(TICK_NANOS, this::tick);
    boolean ordered = isOrdered() && coordinates;
    managerPoll.call(new RebuildMessage.Enlist(self.address(), ordered, emptyCluster));
    if (raft.epoch() != oldEpoch
        && raft.epoch() != 0
        && (phase != Phase.FOUNDED || raft.epoch() > epoch)) {
      end(new Refused("another manager has rebuilt the group meanwhile"));
    } else if (founded != null) {
      Reply last = founded.awaitVoters(managerPoll.answers(), groupHasFailed);
      if (last != null) {
        end(last);
      }
    } else if (phase == Phase.FENCE && census != null) {
      fence(census);
    } else if (managerPoll.isComplete() && areManagersReady(managerPoll.answers())) {
      survey();
    }
  }

  private boolean areManagersReady(List<Enlisted> present) {
    Enlisted led = present.stream().filter(Enlisted::led).findFirst().orElse(null);
    List<Enlisted> joined = present.stream().filter(each -> each.cluster() != 0).toList();
    newSeats.learnFrom(joined);
    if (joined.stream().map(Enlisted::cluster).distinct().count() > 1) {
      end(new Refused("these managers belong to different clusters; list only this one's"));
    } else if (present.stream().map(Enlisted::id).distinct().count()
        < present.stream().map(Enlisted::address).distinct().count()) {
      end(new Refused("two of these managers have the same number"));
    } else if (led != null && (!cause.isAsked() || !present.stream().allMatch(Enlisted::empty))) {
      end(new Refused(LED));
    } else if (!newSeats.includeThisManager()) {
      end(new Refused("this manager has been removed"));
    } else if (led != null && cause == Cause.DRY_RUN) {
      end(
          done(
              "would leave the cluster that these managers have created, which has no data,"
                  + " and rebuild the one whose nodes call them"));
    } else if (led != null && joined.isEmpty()) {
      reply = progress("waiting for the managers to finish creating a cluster");
    } else if (led != null || joined.stream().anyMatch(each -> each.cluster() == emptyCluster)) {
      coordinates = true;
      emptyCluster = joined.get(0).cluster();
      roundNanos = env.nanos();
      reply = progress("leaving a cluster that has no data");
    } else if (raft.cluster() == 0 && !joined.isEmpty()) {
      // The nodes are sure to know that one's address, and it remembers them.
      end(new NotLeader(joined.get(0).address()));
    } else {
      coordinates = true;
      return true;
    }
    return false;
  }

  private void survey() {
    long[] clusters =
        raft.cluster() != 0
            ? new long[] {raft.cluster()}
            : self.links().all().stream()
                .mapToLong(NodeLink::cluster)
                .filter(cluster -> cluster != 0 && cluster != emptyCluster)
                .distinct()
                .toArray();
    if (clusters.length > 1
        || (census != null && LongStream.of(clusters).anyMatch(this::isOther))) {
      end(new Refused("nodes of several clusters call these managers; stop the strangers"));
      return;
    } else if (census == null && clusters.length == 1) {
      census = new NodeCensus(env, clusters[0], emptyCluster, self.state().get(), managerPoll);
    }
    if (census != null
        && !managerPoll.fetchMemory(census.cluster, census.rememberedVersion(), census::remember)) {
      return;
    }
    boolean answered = hasEveryAnswer();
    if (census != null && census.hasLedNode()) {
      awaitDisobedience(census);
      return;
    }
    boolean complete = answered && groupHasFailed.getAsBoolean();
    if (cause == Cause.UNASKED && census != null && census.hasRegisteredNode()) {
      end(new Refused("some nodes have run on"));
    } else if (complete && leavesDoubtUnasked()) {
      end(new Refused(IN_DOUBT));
    } else if (complete && census != null && !census.knowsTheSchema()) {
      end(new Refused(UNLIKE));
    } else if (cause == Cause.DRY_RUN && (complete || isOverdue())) {
      end(done(RebuildAdvice.dryRun(managerPoll.answers(), census)));
    } else if (complete && census != null && env.nanos() - roundNanos > longestSurveyNanos) {
      // Nodes that answered long ago may be gone, and the rest would be fenced in vain.
      longestSurveyNanos *= 2;
      beginRound(census, 0);
    } else if (complete && census != null) {
      phase = Phase.FENCE;
      wasLeaderless = raft.leader() == null && !self.state().get().doubts().areConfirmed();
      beginRound(census, nextEpoch(census));
    }
  }

  /** The leader may be one that only this manager cannot reach. */
  private void awaitDisobedience(NodeCensus asked) {
    obeyedSinceNanos = Math.min(obeyedSinceNanos, env.nanos());
    reply = progress("some nodes still obey a leader");
    if (env.nanos() - obeyedSinceNanos >= OBEYED_NANOS) {
      end(new Refused(LED + "; the nodes obey it, though this manager cannot reach it"));
    } else if (env.nanos() - roundNanos >= ANSWER_NANOS / 6) {
      beginRound(asked, 0);
    }
  }

  /** The absent manager can say what the nodes cannot, so it is better waited for. */
  private boolean leavesDoubtUnasked() {
    return (cause == Cause.UNASKED || cause == Cause.BROKEN_OFF)
        && census != null
        && census.leavesAvoidableDoubt();
  }

  private boolean isOther(long cluster) {
    return census != null && census.cluster != cluster;
  }

  private void fence(NodeCensus asked) {
    if (wasLeaderless && raft.leader() != null) {
      end(new Refused(LED));
    } else if (!cause.isAsked() && isOverdue()) {
      end(new Refused("a node has stopped answering"));
    } else if (asked.highestTerm() >= epoch && !cause.isAsked()) {
      // Two that had each begun to fence would outbid each other for ever.
      end(new Refused("another manager has begun a later rebuild"));
    } else if (asked.highestTerm() >= epoch) {
      release();
      beginRound(asked, nextEpoch(asked));
    } else if (hasEveryAnswer() && leavesDoubtUnasked()) {
      end(new Refused(IN_DOUBT));
    } else if (hasEveryAnswer() && !asked.knowsTheSchema()) {
      end(new Refused(UNLIKE));
    } else if (hasEveryAnswer()) {
      phase = Phase.FOUNDED;
      reply = progress("the other managers are joining");
      founded = new NewGroup(self, newSeats, asked, epoch, roundNanos, orders);
    }
  }

  /** The number keeps two coordinators from choosing the same epoch. */
  private long nextEpoch(NodeCensus asked) {
    long managersTerm = managerPoll.answers().stream().mapToLong(Enlisted::term).max().orElse(0);
    long highest = Math.max(Math.max(raft.term(), managersTerm), asked.highestTerm());
    highest = Math.max(highest, released.stream().max(Long::compare).orElse(0L));
    return (highest / TERM_GAP + 2) * TERM_GAP + self.id() % TERM_GAP;
  }

  private void beginRound(NodeCensus asked, long roundEpoch) {
    epoch = roundEpoch;
    roundNanos = env.nanos();
    asked.beginRound(roundEpoch);
    asked.ask(self.links().all());
  }

  private boolean hasEveryAnswer() {
    if (census == null) {
      reply = progress(RebuildAdvice.waitingFor(List.of()));
      return false;
    }
    census.ask(self.links().all());
    List<Integer> awaited = census.awaitedMachines();
    boolean all = census.knowsTheCluster() && awaited.isEmpty();
    reply = progress(all || !isOverdue() ? "asking the nodes" : RebuildAdvice.waitingFor(awaited));
    return all;
  }

  static Reply progress(String text) {
    return new Progress(false, 1, text);
  }

  static Reply done(String text) {
    return new Progress(true, 0, text);
  }
}
