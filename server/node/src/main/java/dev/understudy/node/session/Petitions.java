package dev.understudy.node.session;

import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.protocol.Proposal;
import dev.understudy.protocol.Suspicion;
import dev.understudy.protocol.report.ReportMessage;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The complaints and proposals that wait for a decision, and are repeated until they get one. */
final class Petitions {
  private static final long FIRST_REPEAT_NANOS = 100_000_000L;
  private static final long LAST_REPEAT_NANOS = ReportMessage.Complaints.LAPSE_NANOS / 3;

  private final Environment env;
  private final ManagerGroup group;
  private final Runnable onUnsettled;
  private final Map<Integer, Pending> proposals = new TreeMap<>();
  private List<Suspicion> suspicions = List.of();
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
  Petitions(Environment env, ManagerGroup group, Runnable onUnsettled) {
    this.env = env;
    this.group = group;
    this.onUnsettled = onUnsettled;
  }

  void suspect(List<Suspicion> replacement) {
    if (!replacement.equals(suspicions)) {
      suspicions = List.copyOf(replacement);
      group.allUrgently().forEach(link -> link.complain(suspicions));
      repeatSoon();
    }
  }

  void propose(Proposal proposal, Urgency urgency) {
    Pending before = proposals.get(proposal.partition());
    if (before == null || !before.proposal().equals(proposal)) {
      proposals.put(proposal.partition(), new Pending(proposal, urgency, env.nanos()));
      group.leaderOrAll().forEach(link -> link.send(new ReportMessage.Propose(proposal)));
      repeatSoon();
    }
  }

  void withdraw(int partition) {
    proposals.remove(partition);
  }

  /** Tells a manager that has just been reached, or has just been found to lead. */
  void sendTo(ManagerLink link) {
    send(link, proposals.values());
  }

  private void send(ManagerLink link, Collection<Pending> chosen) {
    if (!suspicions.isEmpty()) {
      link.complain(suspicions);
    }
    chosen.forEach(pending -> link.send(new ReportMessage.Propose(pending.proposal())));
  }

  private void repeatSoon() {
    if (timer != null && repeatNanos > FIRST_REPEAT_NANOS) {
      timer.cancel();
      timer = null;
    }
    if (timer == null) {
      repeatNanos = FIRST_REPEAT_NANOS;
      timer = env.schedule(repeatNanos, this::repeat);
    }
  }

  private void repeat() {
    timer = null;
    if (suspicions.isEmpty() && proposals.isEmpty()) {
      return;
    }
    group.reach().checkWhileWaiting();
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
    timer = env.schedule(repeatNanos, this::repeat);
  }
}
