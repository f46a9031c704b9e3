package dev.understudy.node.session;

import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.protocol.Proposal;
import dev.understudy.protocol.Suspicion;
import dev.understudy.protocol.report.ReportMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The complaints and proposals that wait for a decision, and are repeated until they get one. The
 * way of a complaint makes no lambda, since the JVM would build each class with writes waiting.
 */
final class PendingRequests {
  private static final long FIRST_REPEAT_NANOS = 100_000_000L;
  private static final long LAST_REPEAT_NANOS = ReportMessage.Complaints.LAPSE_NANOS / 3;

  /** Time for the leadership to move, if a node that reaches more managers asks for that. */
  private static final long UNBACKED_NANOS = 5_000_000_000L;

  private final Environment env;
  private final ManagerGroup group;
  private final Supplier<ReportMessage.Ping> ping;
  private final Runnable onUnsettled;
  private final Predicate<Long> isBacked;
  private final Runnable repeat = this::repeat;
  private final Map<Integer, Pending> proposals = new TreeMap<>();
  private List<Suspicion> suspicions = List.of();

  /** The suspects of whose silence the leader is not told yet, each with the time of the news. */
  private final Map<Integer, Long> withheld = new TreeMap<>();

  /** The streams whose proposals leave a member out, and which the leader is not told of yet. */
  private final Set<Integer> leavingOut = new TreeSet<>();

  private @Nullable Timer timer;
  private long admissionsRepeatedNanos;
  private long repeatNanos = FIRST_REPEAT_NANOS;

  /** Whether a write waits for a proposal. */
  enum Urgency {
    URGENT,
    ROUTINE
  }

  private record Pending(Proposal proposal, Urgency urgency, long sinceNanos) {}

  /** The last argument is told when something has to be repeated. */
  PendingRequests(
      Environment env,
      ManagerGroup group,
      Supplier<ReportMessage.Ping> ping,
      Runnable onUnsettled) {
    this.ping = ping;
    this.env = env;
    this.group = group;
    this.onUnsettled = onUnsettled;
    isBacked = since -> group.hearsMajoritySince(since) || env.nanos() - since >= UNBACKED_NANOS;
  }

  void suspect(List<Suspicion> replacement, boolean isNews) {
    if (!replacement.equals(suspicions)) {
      List<Integer> known = silentAmong(suspicions);
      List<Integer> silent = silentAmong(replacement);
      suspicions = List.copyOf(replacement);
      withheld.keySet().retainAll(silent);
      for (int suspect : silent) {
        if (!known.contains(suspect)) {
          withheld.put(suspect, env.nanos());
        }
      }
      releaseBacked();
      if (isNews || group.lullNanos() < FIRST_REPEAT_NANOS) {
        complain(group.allUrgently());
      } else {
        // The leader of a large fleet is still telling the other nodes.
        env.schedule(group.lullNanos(), () -> complain(group.allUrgently()));
      }
      repeatSoon();
    }
  }

  private static List<Integer> silentAmong(List<Suspicion> all) {
    List<Integer> silent = new ArrayList<>();
    for (Suspicion suspicion : all) {
      if (suspicion.mayBeACut()) {
        silent.add(suspicion.suspect());
      }
    }
    return silent;
  }

  /** It has had the complaints whole as a follower. */
  void onNewLeader(ManagerLink link) {
    withheld.clear();
    sendTo(link);
  }

  /** A follower has answered a complaint. */
  void onNoted() {
    if (releaseBacked()) {
      complain(group.leaderOrAll());
    }
  }

  /**
   * A node that reaches the leader but no majority may be on the small side of a split. On its word
   * the leader would drop the members that its successor can reach, and that cannot be undone.
   */
  private boolean releaseBacked() {
    return withheld.values().removeIf(isBacked);
  }

  private void complain(List<ManagerLink> links) {
    for (ManagerLink link : links) {
      List<Suspicion> told = new ArrayList<>();
      for (Suspicion suspicion : suspicions) {
        if (!isWithheld(suspicion.suspect(), link)) {
          told.add(suspicion);
        }
      }
      link.complain(told);
    }
  }

  private void send(ManagerLink link, Proposal proposal) {
    boolean isUnbacked =
        proposal.kind() == Proposal.Kind.DROP
            ? proposal.subjects().stream().anyMatch(each -> isWithheld(each.node(), link))
            : group.isLeader(link) && leavingOut.contains(proposal.partition());
    if (!isUnbacked) {
      link.send(new ReportMessage.Propose(proposal));
    }
  }

  private boolean isWithheld(int suspect, ManagerLink link) {
    return withheld.containsKey(suspect) && group.isLeader(link);
  }

  void propose(Proposal proposal, Urgency urgency) {
    Pending before = proposals.get(proposal.partition());
    if (before == null || !before.proposal().equals(proposal)) {
      leavingOut.remove(proposal.partition());
      proposals.put(proposal.partition(), new Pending(proposal, urgency, env.nanos()));
      group.leaderOrAll().forEach(link -> send(link, proposal));
      repeatSoon();
    }
  }

  /** It is held back for the same reason as a complaint of silence: see {@link #releaseBacked}. */
  void proposeLeavingOut(Proposal proposal) {
    if (leavingOut.isEmpty()) {
      askFollowers();
    }
    leavingOut.add(proposal.partition());
    proposals.put(proposal.partition(), new Pending(proposal, Urgency.URGENT, env.nanos()));
    sendBackedProposals();
    repeatSoon();
  }

  private void askFollowers() {
    for (ManagerLink link : group.allUrgently()) {
      if (!group.isLeader(link)) {
        link.ask(ping.get());
      }
    }
  }

  void sendBackedProposals() {
    for (int stream : List.copyOf(leavingOut)) {
      Pending pending = Objects.requireNonNull(proposals.get(stream));
      if (isBacked.test(pending.sinceNanos())) {
        leavingOut.remove(stream);
        group.leaderOrAll().forEach(link -> send(link, pending.proposal()));
      }
    }
  }

  void withdraw(int partition) {
    leavingOut.remove(partition);
    proposals.remove(partition);
  }

  /** Tells a manager that has just been reached. */
  void sendTo(ManagerLink link) {
    send(link, proposals.values());
  }

  private void send(ManagerLink link, Collection<Pending> chosen) {
    if (!suspicions.isEmpty()) {
      complain(List.of(link));
    }
    chosen.forEach(pending -> send(link, pending.proposal()));
  }

  private void repeatSoon() {
    if (timer != null && repeatNanos > FIRST_REPEAT_NANOS) {
      timer.cancel();
      timer = null;
    }
    if (timer == null) {
      repeatNanos = FIRST_REPEAT_NANOS;
      timer = env.schedule(repeatNanos, repeat);
    }
  }

  private void repeat() {
    timer = null;
    if (suspicions.isEmpty() && proposals.isEmpty()) {
      return;
    }
    group.reach().checkWhileWaiting();
    releaseBacked();
    sendBackedProposals();
    if (!leavingOut.isEmpty()) {
      askFollowers();
    }
    // One proposal is enough to find a new leader, which then gets the rest. Repeating them all
    // would bury a leader that is merely busy.
    // Admissions can wait, and after a restart every node of the fleet has some.
    boolean admissionsToo = env.nanos() - admissionsRepeatedNanos >= group.spreadNanos();
    admissionsRepeatedNanos = admissionsToo ? env.nanos() : admissionsRepeatedNanos;
    List<Pending> overdue =
        proposals.values().stream()
            .filter(pending -> env.nanos() - pending.sinceNanos() >= FIRST_REPEAT_NANOS)
            .filter(pending -> admissionsToo || pending.urgency() == Urgency.URGENT)
            .toList();
    List<Pending> sample =
        overdue.isEmpty() ? overdue : List.of(overdue.get(env.random().nextInt(overdue.size())));
    group.allUrgently().forEach(link -> send(link, sample));
    onUnsettled.run();
    repeatNanos = Math.min(2 * repeatNanos, LAST_REPEAT_NANOS);
    timer = env.schedule(repeatNanos, repeat);
  }
}
