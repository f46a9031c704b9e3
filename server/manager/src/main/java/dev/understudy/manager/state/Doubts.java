package dev.understudy.manager.state;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the managers cannot rule out after an election that sure voters did not win: that they run
 * on old images. Their versions then leap over those that they may have issued and forgotten, and a
 * node that knows one of these shows that they have.
 */
public final class Doubts {
  /** Room for the changes of leader that an image may lack. */
  private static final long LEAP_TERMS = 64;

  private static final int KEPT_LEAPS = 64;

  private final List<Leap> leaps = new ArrayList<>();
  private final Set<Integer> unheard = new TreeSet<>();

  private final Map<Integer, Member> endedUnheard = new TreeMap<>();
  private boolean confirmed;

  /**
   * Opens such a term.
   *
   * @param wallMillis sets two leaps from one image apart, and in order
   * @param unused keeps its place in the stored format
   */
  public record Raised(long wallMillis, boolean unused) {
    public Raised(long wallMillis) {
      this(wallMillis, true);
    }
  }

  record Leap(long from, long to) {
    boolean isOver(long version) {
      return from < version && version < to;
    }
  }

  /** A stored snapshot may have the complement of a node's id among the unheard. */
  record Saved(List<Leap> leaps, List<Integer> unheard, List<Member> endedUnheard) {}

  /** Returns the version to go on from. */
  long raise(Raised raised, long from, long raftTerm, Collection<Integer> nodes) {
    long to =
        versionAfterLeap(Math.max(raftTerm, RebuiltState.raftTermOf(from)), raised.wallMillis());
    leaps.add(new Leap(from, to));
    if (leaps.size() > KEPT_LEAPS) {
      leaps.remove(0);
    }
    unheard.addAll(nodes);
    return to;
  }

  static long versionAfterLeap(long raftTerm, long wallMillis) {
    return ((raftTerm + LEAP_TERMS) << ClusterState.INDEX_BITS) + Math.max(1, wallMillis);
  }

  /** The version that was last leapt to, or 0. */
  public long lastLeap() {
    return leaps.isEmpty() ? 0 : leaps.get(leaps.size() - 1).to;
  }

  void onHeard(int node) {
    unheard.remove(node);
  }

  void onEndedUnheard(Member life) {
    endedUnheard.put(life.node(), life);
  }

  /** Whether that life was over before its node was heard, and so never said what it knew. */
  public boolean hasEndedUnheard(Member life) {
    return life.equals(endedUnheard.get(life.node()));
  }

  void confirm() {
    confirmed = true;
  }

  @Nullable Saved save() {
    return leaps.isEmpty()
        ? null
        : new Saved(List.copyOf(leaps), List.copyOf(unheard), List.copyOf(endedUnheard.values()));
  }

  void restore(Saved saved) {
    leaps.addAll(saved.leaps());
    saved.unheard().forEach(id -> unheard.add(id < 0 ? ~id : id));
    saved.endedUnheard().forEach(this::onEndedUnheard);
  }

  /** Whether a node has shown that the managers have forgotten decisions. They make no more. */
  public boolean areConfirmed() {
    return confirmed;
  }

  boolean isForgotten(long known, long latest) {
    return !leaps.isEmpty()
        && (known > latest || leaps.stream().anyMatch(leap -> leap.isOver(known)));
  }

  /** The leaps over any of those versions, as terms of which later configurations know nothing. */
  public List<Config.Gap> gapsAround(List<Long> versions) {
    return gapsOf(leap -> versions.stream().anyMatch(leap::isOver));
  }

  /** The leaps over versions that may have followed that configuration, if it is held. */
  public List<Config.Gap> gapsAfter(Config config) {
    return awaitedBy(config).isEmpty() ? List.of() : gapsOf(leap -> leap.from >= rank(config));
  }

  private List<Config.Gap> gapsOf(Predicate<Leap> chosen) {
    return leaps.stream()
        .filter(chosen)
        .map(leap -> new Config.Gap(leap.from, leap.to, List.of()))
        .toList();
  }

  public boolean awaitsAnyone() {
    return !unheard.isEmpty();
  }

  public boolean isUnheard(int node) {
    return unheard.contains(node);
  }

  /**
   * The unheard nodes that may know of a later configuration. As in a rebuild, any member, learner
   * or primary may have gone on without the others.
   */
  public List<Integer> awaitedBy(Config config) {
    if (unheard.isEmpty()) {
      return List.of();
    }
    return Stream.concat(
            Arrays.stream(config.holderIds()).boxed(), Stream.of(config.primary().node()))
        .filter(unheard::contains)
        .distinct()
        .sorted()
        .toList();
  }

  /**
   * Orders the configurations of a partition. One that has only been touched since a leap, and not
   * led anew or admitted to, is as old as the image that it comes from.
   */
  public long rank(Config config) {
    long term = config.primary().equals(Member.NOBODY) ? 0 : config.term();
    long used = Math.max(term, Math.max(config.evidence().floor().term(), config.forcedAt()));
    return leaps.stream()
        .filter(leap -> used <= leap.from && config.version() >= leap.to)
        .mapToLong(Leap::from)
        .min()
        .orElse(config.version());
  }
}
