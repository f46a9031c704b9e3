package dev.understudy.service;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether lists in another order make another state. A saved list may be a queue, or a
 * hash table's entries, whose order is chance. So two spare instances load the state, one of them
 * with those lists backwards, and save it again: a queue then comes out backwards, and a hash table
 * does not. One whose keys all share a bucket does, but it groups shuffled rows by key, or else the
 * two instances' {@link Fields} are alike. A table that is written by hand can still pass for a
 * queue, and a queue's order need not show in any answer, so this is no proof of a difference.
 */
final class OrderProbe {
  /** Keys share a bucket by chance, which four seldom do. */
  private static final int SURE_SUCCESSIONS = 3;

  private static final int SHUFFLES = 8;

  private final Reloader reloader;

  /** The places whose order has been seen to be lost. */
  private final BitSet unordered = new BitSet(0);

  /** Has a new instance load a saved state, and save it again. */
  interface Reloader {
    Spare reload(byte[] saved) throws IOException;
  }

  /** An instance that has loaded a state, and what it then saved. */
  record Spare(StateMachine machine, Fingerprint state) {}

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

  private Likeness judge(BitSet differing, Fingerprint state) throws IOException {
    Reloaded real = tryToReload(state, differing);
    if (real == null) {
      // As for a table that numbers each key's rows. The order that counts is then in the content.
      unordered.or(differing);
      return Likeness.SAME;
    }
    noteUnordered(differing, real);
    for (int seed = 0; seed < SHUFFLES && successions(differing, real.straight) > 0; seed++) {
      noteRegrouped(differing, state.shuffledIn(differing, seed));
    }
    if (successions(differing, real.straight) > 0) {
      noteHashed(differing, state);
    }
    long successions = successions(differing, real.straight);
    boolean isSure =
        successions >= SURE_SUCCESSIONS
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
      Fingerprint straight = reloader.reload(state.reversedIn(new BitSet())).state;
      Fingerprint reversed = reloader.reload(state.reversedIn(places)).state;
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

  /** Those lists may have left their order nowhere but in hash tables. */
  private void noteHashed(BitSet places, Fingerprint state) throws IOException {
    BitSet kept = (BitSet) places.clone();
    kept.andNot(unordered);
    if (Fields.areAlike(
        reloader.reload(state.reversedIn(new BitSet())).machine.instance(),
        reloader.reload(state.reversedIn(kept)).machine.instance(),
        state.bytes())) {
      unordered.or(kept);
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
