package dev.understudy.manager.decide;

import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.link.NodeLink;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.report.ReportMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Asks a restarted node's peers for their marks before its disk is trusted on its own (R6). The
 * managers' own mark is only as recent as the last report that reached them.
 */
final class Witnesses {
  /** How long after a registration a witness that is down may take to return. */
  private static final long RETURN_NANOS = 5_000_000_000L;

  /** How long witnesses get to answer, while the node itself is in touch. */
  private static final long ANSWER_NANOS = 3_000_000_000L;

  /** An answer that comes sooner after the registration may have been sent before the crash. */
  private static final long IN_FLIGHT_NANOS = 1_000_000_000L;

  private static final long ASK_AGAIN_NANOS = 250_000_000L;
  private static final long OUT_OF_TOUCH_NANOS = 1_000_000_000L;

  private final ClusterState state;
  private final Agenda agenda;
  private final Fleet fleet;
  private final Map<Integer, Inquiry> inquiries = new HashMap<>();
  private final Map<Integer, Long> askedNanos = new HashMap<>();
  private final Map<Integer, Long> answeredNanos = new HashMap<>();

  private static final class Inquiry {
    final Member life;
    final Set<Integer> unheard = new TreeSet<>();
    long inTouchSinceNanos;
    long inTouchNanos;
    boolean closed;

    Inquiry(Member life, long nowNanos) {
      this.life = life;
      inTouchSinceNanos = nowNanos;
      inTouchNanos = nowNanos;
    }
  }

  Witnesses(ClusterState state, Agenda agenda, Fleet fleet) {
    this.state = state;
    this.agenda = agenda;
    this.fleet = fleet;
  }

  /** The node has handed in every mark that it holds, and they have been weighed. */
  void onAnswer(NodeView witness) {
    answeredNanos.put(witness.node(), agenda.now());
  }

  /** Whether all who can be heard about the node have been. If not, the partition is reviewed. */
  boolean haveSpoken(NodeView view, int partition) {
    long now = agenda.now();
    boolean committed = view.entry().record().life().equals(view.life());
    long registeredNanos = committed ? view.entry().registeredNanos() : now;
    if (now < registeredNanos + IN_FLIGHT_NANOS) {
      agenda.reviewAt(partition, registeredNanos + IN_FLIGHT_NANOS);
      return false;
    }
    Inquiry inquiry = inquiryInto(view);
    inquiry.closed = inquiry.closed || pursue(inquiry, view, registeredNanos, partition);
    boolean timeIsUp = now >= registeredNanos + RETURN_NANOS;
    if (inquiry.closed && (timeIsUp || hasAllMembers(partition))) {
      return true;
    }
    agenda.reviewAt(partition, now + ASK_AGAIN_NANOS / 2);
    return false;
  }

  /** A member that has answered but is down may soon be fit to compare logs with. */
  private boolean hasAllMembers(int partition) {
    return state.config(partition).members().stream()
        .allMatch(member -> fleet.view(member.node()).health().isAlive());
  }

  private Inquiry inquiryInto(NodeView view) {
    Inquiry inquiry = inquiries.get(view.node());
    if (inquiry == null || !inquiry.life.equals(view.life())) {
      inquiry = new Inquiry(view.life(), agenda.now());
      for (int partition : view.entry().partitions()) {
        inquiry.unheard.addAll(state.config(partition).nodes());
      }
      inquiry.unheard.remove(view.node());
      inquiries.put(view.node(), inquiry);
    }
    return inquiry;
  }

  /** Asks whoever has yet to answer. Returns whether there is nobody left to wait for. */
  private boolean pursue(Inquiry inquiry, NodeView view, long registeredNanos, int partition) {
    long now = agenda.now();
    // A leader that was cut off or paused has given nobody a chance to answer.
    if (now - inquiry.inTouchNanos > OUT_OF_TOUCH_NANOS) {
      inquiry.inTouchSinceNanos = now;
    }
    if (fleet.confirm(view, partition)) {
      inquiry.inTouchNanos = now;
    }
    inquiry.unheard.removeIf(
        node -> fleet.find(node) == null || hasAnswered(node, registeredNanos + IN_FLIGHT_NANOS));
    inquiry.unheard.forEach(node -> ask(fleet.view(node), partition));
    return inquiry.unheard.isEmpty()
        || (now >= registeredNanos + RETURN_NANOS
            && now >= inquiry.inTouchSinceNanos + ANSWER_NANOS);
  }

  private boolean hasAnswered(int node, long sinceNanos) {
    return answeredNanos.getOrDefault(node, Long.MIN_VALUE) >= sinceNanos;
  }

  private void ask(NodeView witness, int partition) {
    long now = agenda.now();
    NodeLink link = fleet.link(witness);
    if (link != null
        && askedNanos.getOrDefault(witness.node(), Long.MIN_VALUE) <= now - ASK_AGAIN_NANOS) {
      askedNanos.put(witness.node(), now);
      link.send(new ReportMessage.Inspect(partition));
    }
  }
}
