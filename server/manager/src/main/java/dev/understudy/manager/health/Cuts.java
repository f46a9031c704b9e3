package dev.understudy.manager.health;

import dev.understudy.manager.work.Backoff;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.operations.Event;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Pairs of live nodes that cannot work together, and are kept apart for longer each time. */
public final class Cuts {
  private static final long FIRST_NANOS = 1_000_000_000L;
  private static final long LONGEST_NANOS = 60_000_000_000L;

  /** A primary is not moved onto a link that failed within this many lengths of its penalty. */
  private static final int DOUBTED_LENGTHS = 30;

  private final Fleet fleet;
  private final Backoff penalties;
  private final Map<Integer, Set<Integer>> partners = new HashMap<>();

  public Cuts(Fleet fleet) {
    this.fleet = fleet;
    penalties = new Backoff(fleet.agenda, FIRST_NANOS, LONGEST_NANOS);
  }

  void record(NodeView accuser, NodeView suspect) {
    int one = accuser.node();
    int other = suspect.node();
    penalties.strike(key(one, other));
    partners.computeIfAbsent(one, unused -> new TreeSet<>()).add(other);
    partners.computeIfAbsent(other, unused -> new TreeSet<>()).add(one);
    fleet.agenda.note(
        Event.Kind.CUT,
        other,
        one,
        accuser.name() + " gets nowhere with " + suspect.name() + ", which is alive");
    fleet.agenda.reviewAll(suspect.entry);
    fleet.agenda.after(untilNanos(one, other) - fleet.agenda.now(), fleet::reviewStarved);
  }

  public boolean isCut(int one, int other) {
    return penalties.isActive(key(one, other));
  }

  public long untilNanos(int one, int other) {
    return penalties.untilNanos(key(one, other));
  }

  /** Whether the node has lately been cut from one of these. */
  public boolean isDoubted(int node, List<Member> others) {
    return !partners.isEmpty()
        && others.stream()
            .anyMatch(other -> penalties.isRecent(key(node, other.node()), DOUBTED_LENGTHS));
  }

  /** From how many nodes it is cut now. */
  public int count(int node) {
    Set<Integer> others = partners.get(node);
    if (others == null) {
      return 0;
    }
    others.removeIf(other -> !isCut(node, other));
    return others.size();
  }

  private static long key(int one, int other) {
    return Backoff.key(Math.min(one, other), Math.max(one, other));
  }
}
