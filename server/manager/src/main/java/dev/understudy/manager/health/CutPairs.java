package dev.understudy.manager.health;

import dev.understudy.manager.work.Backoff;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.operations.Event;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Pairs of live nodes that cannot work together, and are kept apart for longer each time. */
public final class CutPairs {
  private static final long FIRST_NANOS = 1_000_000_000L;
  private static final long LONGEST_NANOS = 60_000_000_000L;

  /** A primary is not moved onto a link that failed within this many lengths of its penalty. */
  private static final int DOUBTED_LENGTHS = 30;

  /** A cut counts as lasting once it has been seen for this long, which no lost packets explain. */
  private static final long LASTING_NANOS = 3_000_000_000L;

  /**
   * Longer than the gap between two tries of a link that a partition needs, with another primary's
   * turn between.
   */
  private static final long SPELL_GAP_NANOS = 7_000_000_000L;

  private final Fleet fleet;
  private final Backoff penalties;
  final ZoneCuts zones;
  final CutHealing cutHealing;
  private final Map<Integer, Set<Integer>> partners = new HashMap<>();
  private final Map<Long, Spell> spells = new TreeMap<>();

  /** A time through which two machines have failed each other again and again. */
  private record Spell(NodeView one, NodeView other, long firstNanos, long lastNanos) {}

  public CutPairs(Fleet fleet) {
    this.fleet = fleet;
    zones = new ZoneCuts(fleet);
    cutHealing = new CutHealing(fleet, this);
    penalties = new Backoff(fleet.agenda, FIRST_NANOS, LONGEST_NANOS);
    fleet.agenda.every(LONGEST_NANOS, () -> spells.values().removeIf(this::isOver));
  }

  void record(NodeView accuser, NodeView suspect) {
    int one = accuser.node();
    int other = suspect.node();
    penalties.strike(key(one, other));
    zones.note(accuser, suspect);
    onSeen(accuser, suspect);
    partners.computeIfAbsent(one, unused -> new TreeSet<>()).add(other);
    partners.computeIfAbsent(other, unused -> new TreeSet<>()).add(one);
    fleet.agenda.note(
        Event.Kind.CUT,
        other,
        one,
        accuser.name() + " gets nowhere with " + suspect.name() + ", which is alive");
    fleet.agenda.reviewAll(suspect.entry);
    fleet.agenda.after(
        penalties.untilNanos(key(one, other)) - fleet.agenda.now(), fleet::reviewStarved);
  }

  /** One live node complains of another, whether that makes a cut or outvotes the suspect. */
  void onSeen(NodeView accuser, NodeView suspect) {
    penalties.noteOffence(key(accuser.node(), suspect.node()));
    cutHealing.onFailed(accuser, suspect);
    long key = machinesKey(accuser.node(), suspect.node());
    long now = fleet.agenda.now();
    Spell last = spells.get(key);
    Spell spell =
        new Spell(accuser, suspect, last == null || isOver(last) ? now : last.firstNanos, now);
    spells.put(key, spell);
  }

  /** Names the lasting cuts for an operator. */
  public Stream<String> warnings() {
    return Stream.concat(zones.warnings(), warningsOfNodes());
  }

  private Stream<String> warningsOfNodes() {
    return spells.values().stream()
        .filter(spell -> isLasting(spell) && !areZonesCut(spell.one.node(), spell.other.node()))
        .filter(spell -> spell.one.health().isAlive() && spell.other.health().isAlive())
        .map(
            spell ->
                "%s and %s are up, but cannot reach each other"
                    .formatted(
                        NodeIds.processName(Math.min(spell.one.node(), spell.other.node())),
                        NodeIds.processName(Math.max(spell.one.node(), spell.other.node()))));
  }

  private boolean isLasting(Spell spell) {
    return spell.lastNanos - spell.firstNanos >= LASTING_NANOS && !isOver(spell);
  }

  private boolean isOver(Spell spell) {
    return fleet.agenda.now() - spell.lastNanos > SPELL_GAP_NANOS;
  }

  /** When the cut was last seen, or 0. */
  public long seenNanos(int one, int other) {
    return penalties.offendedNanos(key(one, other));
  }

  /** When greetings last showed that their cut is over, or 0. */
  public long mendedNanos(int one, int other) {
    return cutHealing.mendedNanos(one, other);
  }

  /** Lets the two try again now. */
  public void lift(int one, int other) {
    penalties.lift(key(one, other));
  }

  public boolean isCut(int one, int other) {
    return penalties.isActive(key(one, other)) || areZonesCut(one, other);
  }

  public boolean areZonesCut(int one, int other) {
    return zones.separate(one, other);
  }

  public long untilNanos(int one, int other) {
    return Math.max(penalties.untilNanos(key(one, other)), zones.untilNanos(one, other));
  }

  /** Whether the node has lately been cut from one of these. */
  public boolean isDoubted(int node, List<Member> others) {
    return !partners.isEmpty()
        && others.stream()
            .anyMatch(
                other ->
                    penalties.isRecent(key(node, other.node()), DOUBTED_LENGTHS)
                        || areZonesCut(node, other.node()));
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

  private static long machinesKey(int one, int other) {
    return key(NodeIds.machine(one), NodeIds.machine(other));
  }

  static long key(int one, int other) {
    return Backoff.key(Math.min(one, other), Math.max(one, other));
  }
}
