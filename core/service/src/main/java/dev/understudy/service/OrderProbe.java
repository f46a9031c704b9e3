package dev.understudy.service;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;

/**
 * Finds out whether lists in another order make another state. A saved list may be a queue, or a
 * hash table's entries, whose order is chance. So two spare instances load the state, one of them
 * with those lists backwards, and save it again: a queue then comes out backwards, and a hash table
 * does not.
 */
final class OrderProbe {
  /** A hash table's items come out backwards if they share a bucket, which four seldom do. */
  private static final int SURE_SUCCESSIONS = 3;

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
      Fingerprint state = present.save();
      return judge(
          differing,
          reloader.reload(state.reversedIn(new BitSet())),
          reloader.reload(state.reversedIn(differing)));
    } catch (IOException | RuntimeException orderMatters) {
      return Likeness.OTHER_ORDER;
    }
  }

  private Likeness judge(BitSet differing, Fingerprint straight, Fingerprint reversed) {
    if (straight.content() != reversed.content()) {
      return Likeness.OTHER_ORDER;
    }
    long successions = 0;
    for (int place : differing.stream().toArray()) {
      if (!reversed.mirrors(straight, place)) {
        unordered.set(place);
      } else if (!unordered.get(place)) {
        successions = Math.max(successions, straight.successions(place));
      }
    }
    return successions == 0
        ? Likeness.SAME
        : successions < SURE_SUCCESSIONS ? Likeness.MAYBE_OTHER_ORDER : Likeness.OTHER_ORDER;
  }
}
