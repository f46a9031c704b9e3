package dev.understudy.state.calls;

import dev.understudy.protocol.Entry;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One partition's writes that have run and are not yet applied, oldest first. What is asked of each
 * is kept side by side, since the entries themselves have mostly left the processor's cache.
 */
final class Pending {
  private static final int SMALL = 2;
  private static final int WORTH_SHRINKING = 256;

  private static final int INDEX = 0;
  private static final int GROUPS = 1;
  private static final int BYTES = 2;
  private static final int FACTS = 3;

  private @Nullable Entry[] entries = new Entry[SMALL];
  private long[] facts = new long[SMALL * FACTS];
  private int head;
  private int size;

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  Entry entry(int place) {
    return Objects.requireNonNull(entries[slot(place)]);
  }

  long index(int place) {
    return facts[slot(place) * FACTS + INDEX];
  }

  /** The {@link Uncommitted#bitsOf bits} of the groups that it changed. */
  long groups(int place) {
    return facts[slot(place) * FACTS + GROUPS];
  }

  /** The size of its changes and its result. */
  int bytes(int place) {
    return (int) facts[slot(place) * FACTS + BYTES];
  }

  void add(Entry entry, long groups, int bytes) {
    if (size == entries.length) {
      resize(2 * size);
    }
    int slot = slot(size++);
    entries[slot] = entry;
    facts[slot * FACTS + INDEX] = entry.index();
    facts[slot * FACTS + GROUPS] = groups;
    facts[slot * FACTS + BYTES] = bytes;
  }

  void removeOldest() {
    entries[head] = null;
    head = --size == 0 ? 0 : slot(1);
    if (size == 0 && entries.length > WORTH_SHRINKING) {
      resize(SMALL);
    }
  }

  private void resize(int slots) {
    @Nullable Entry[] movedEntries = new Entry[slots];
    long[] movedFacts = new long[slots * FACTS];
    for (int place = 0; place < size; place++) {
      movedEntries[place] = entries[slot(place)];
      System.arraycopy(facts, slot(place) * FACTS, movedFacts, place * FACTS, FACTS);
    }
    entries = movedEntries;
    facts = movedFacts;
    head = 0;
  }

  private int slot(int place) {
    return (head + place) & (entries.length - 1);
  }
}
