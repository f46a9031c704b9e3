package dev.understudy.protocol;

import java.util.List;
import java.util.stream.Stream;

/**
 * The first entries of the latest terms that may have begun on less than was committed. Every entry
 * from an opening on is of its term or a later one.
 *
 * @param doubted of terms that began on doubted logs
 * @param restarted of terms whose primary had restarted with a proof, which an image of every
 *     machine carries too
 * @param forgottenTerm the latest term for which a list had no more room, or 0
 */
public record Openings(List<EntryId> doubted, List<EntryId> restarted, long forgottenTerm) {
  public static final Openings NONE = ofDoubted(List.of());

  private static final int MOST_KEPT = 32;

  public static Openings ofDoubted(List<EntryId> openings) {
    return new Openings(openings, List.of(), 0);
  }

  public static Openings ofRestarted(List<EntryId> openings) {
    return new Openings(List.of(), openings, 0);
  }

  /**
   * For a history that a recovery begins after that entry. Earlier restarts tell nothing of it, so
   * their list starts anew with the entry, behind a mark that no real opening equals.
   */
  public Openings recoveredAfter(EntryId kept) {
    return new Openings(
        doubted, kept.index() == 0 ? List.of() : List.of(EntryId.START, kept), forgottenTerm);
  }

  /** An entry that the last recovery is known to have kept. */
  public EntryId recovered() {
    return restarted.size() > 1 && restarted.get(0).equals(EntryId.START)
        ? restarted.get(1)
        : EntryId.START;
  }

  public boolean isEmpty() {
    return doubted.isEmpty() && restarted.isEmpty();
  }

  public boolean containsAll(Openings other) {
    return doubted.containsAll(other.doubted) && restarted.containsAll(other.restarted);
  }

  /** These and later ones. */
  public Openings with(Openings later) {
    if (later.isEmpty()) {
      return this;
    }
    List<EntryId> allDoubted = union(doubted, later.doubted);
    List<EntryId> allRestarted = union(restarted, later.restarted);
    long forgotten =
        Stream.of(allDoubted, allRestarted)
            .flatMap(all -> all.stream().limit(surplusOf(all)))
            .map(EntryId::term)
            .reduce(forgottenTerm, Math::max);
    return new Openings(latestOf(allDoubted), latestOf(allRestarted), forgotten);
  }

  private static List<EntryId> union(List<EntryId> earlier, List<EntryId> later) {
    return Stream.concat(earlier.stream(), later.stream()).distinct().toList();
  }

  private static int surplusOf(List<EntryId> all) {
    return Math.max(0, all.size() - MOST_KEPT);
  }

  private static List<EntryId> latestOf(List<EntryId> all) {
    return List.copyOf(all.subList(surplusOf(all), all.size()));
  }

  /** Whether the history is known to have gone on without that entry. */
  public boolean exclude(EntryId entry) {
    return !(doubted.isEmpty() && restarted.isEmpty())
        && Stream.concat(doubted.stream(), restarted.stream())
            .anyMatch(opening -> opening.index() <= entry.index() && opening.term() > entry.term());
  }

  /** Whether one may be of a term after the first, and not after the second. */
  public boolean mayLieBetween(long afterTerm, long throughTerm) {
    return afterTerm < throughTerm
        && (forgottenTerm > afterTerm
            || Stream.concat(doubted.stream(), restarted.stream())
                .anyMatch(opening -> afterTerm < opening.term() && opening.term() <= throughTerm));
  }

  /** Whether it may have, also in a term that is forgotten. */
  public boolean mayExclude(EntryId entry) {
    return forgottenTerm > entry.term() || exclude(entry);
  }
}
