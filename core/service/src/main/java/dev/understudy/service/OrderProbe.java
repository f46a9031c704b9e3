package dev.understudy.service;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether lists in another order make another state. A saved list may be a queue, or a
 * hash table's entries, whose order is chance. So two spare instances load the state, one of them
 * with those lists backwards, and save it again: a queue then comes out backwards, and a hash table
 * does not. One whose keys all share a bucket does, so that is tried again with made-up items, and
 * with shuffled ones, which it groups by key. No probe is proof, so the answer is only a guess.
 */
final class OrderProbe {
  /** Constants cannot be made up, and share a bucket by chance, which four seldom do. */
  private static final int SURE_SUCCESSIONS = 3;

  /** So many disguises must come out backwards. A few more are tried, as items may merge in one. */
  private static final int SURE_DISGUISES = 4;

  private static final int MOST_DISGUISES = 8;

  private final Reloader reloader;

  /** The places whose order has been seen to be lost. */
  private final BitSet unordered = new BitSet(0);

  /** Has a new instance load a saved state, and save it again. */
  interface Reloader {
    Fingerprint reload(byte[] saved) throws IOException;
  }

  /** Saves the state as it is now. */
  interface Saver {
    Fingerprint save() throws IOException;
  }

  OrderProbe(Reloader reloader) {
    this.reloader = reloader;
  }

  /** Compares two states of equal content by their {@link Fingerprint#orders}. */
  Likeness compare(List<Integer> one, List<Integer> other, Saver present) {
    BitSet differing = new BitSet();
    for (int place = 0; place < Math.min(one.size(), other.size()); place++) {
      differing.set(place, !one.get(place).equals(other.get(place)));
    }
    if (differing.stream().allMatch(unordered::get)) {
      return Likeness.SAME;
    }
    try {
      return judge(differing, present.save());
    } catch (IOException | RuntimeException unsaved) {
      return Likeness.MAYBE_OTHER_ORDER;
    }
  }

  private Likeness judge(BitSet differing, Fingerprint state) {
    Reloaded real = tryToReload(state, differing);
    if (real == null) {
      // As for a table that numbers each key's rows. The order that counts is then in the content.
      unordered.or(differing);
      return Likeness.SAME;
    }
    noteUnordered(differing, real);
    int mirrored = 0;
    for (int seed = 0; seed < MOST_DISGUISES && mirrored < SURE_DISGUISES; seed++) {
      if (successions(differing, real.straight) == 0) {
        return Likeness.SAME;
      }
      noteRegrouped(differing, state.shuffledIn(differing, seed));
      Fingerprint disguised = state.disguisedIn(differing, seed);
      Reloaded madeUp = tryToReload(disguised, differing);
      if (madeUp != null
          && successions(differing, madeUp.straight) == successions(differing, disguised)) {
        noteUnordered(differing, madeUp);
        mirrored++;
      }
    }
    long successions = successions(differing, real.straight);
    boolean isSure =
        mirrored == SURE_DISGUISES
            && successions >= SURE_SUCCESSIONS
            && differing.stream()
                .allMatch(place -> unordered.get(place) || real.straight.follows(state, place));
    return successions == 0
        ? Likeness.SAME
        : isSure ? Likeness.OTHER_ORDER : Likeness.MAYBE_OTHER_ORDER;
  }

  private record Reloaded(Fingerprint straight, Fingerprint reversed) {}

  /** Null unless the state loads to one content either way round. */
  private @Nullable Reloaded tryToReload(Fingerprint state, BitSet places) {
    try {
      Fingerprint straight = reloader.reload(state.reversedIn(new BitSet()));
      Fingerprint reversed = reloader.reload(state.reversedIn(places));
      return straight.content() == reversed.content() ? new Reloaded(straight, reversed) : null;
    } catch (IOException | RuntimeException | AssertionError | StackOverflowError refused) {
      return null;
    }
  }

  private void noteUnordered(BitSet places, Reloaded both) {
    places.stream()
        .filter(place -> !both.reversed.mirrors(both.straight, place))
        .forEach(unordered::set);
  }

  /** A queue gives any order back as it is, or backwards. */
  private void noteRegrouped(BitSet places, Fingerprint shuffled) {
    Reloaded both = tryToReload(shuffled, places);
    if (both != null) {
      places.stream()
          .filter(place -> !both.straight.follows(shuffled, place))
          .forEach(unordered::set);
    }
  }

  /** In the longest list of those places whose order may be kept. */
  private long successions(BitSet places, Fingerprint state) {
    return places.stream()
        .filter(place -> !unordered.get(place))
        .mapToLong(state::successions)
        .max()
        .orElse(0);
  }
}
