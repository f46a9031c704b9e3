package dev.understudy.state.calls;

import dev.understudy.env.Slots;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.state.machine.SystemCommand;
import java.util.Collections;
import java.util.List;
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
  private static final int BYTES = 1;
  private static final int ID_HASH = 2;
  private static final int ENTRY = 3;

  /** The number of the newest earlier write in the same bucket. */
  private static final int EARLIER = 4;

  /** The number of the newest write whose id hashes to this slot. */
  private static final int BUCKET = 5;

  private static final int FACTS = 6;

  private final Slots<Entry> entries;
  private int slots = SMALL;

  /**
   * Those of each slot, and then each slot's groups, since every read goes through all of those.
   */
  private long[] facts = new long[SMALL * (FACTS + 1)];

  /** Writes are numbered from 1, so a link to one that has left needs no clearing. */
  private long first = 1;

  private int size;

  Pending(Slots<Entry> entries) {
    this.entries = entries;
  }

  void listParts(List<Object> found) {
    Collections.addAll(found, this, facts);
  }

  /** Reads what the next write or its removal needs. The caller must keep the sum. */
  int warm() {
    return (int)
        (fact(first, INDEX)
            + fact(first, BUCKET)
            + fact(first + size, BUCKET)
            + facts[groupsAt(first + size)]);
  }

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  Entry entry(int place) {
    return entries.get((int) fact(first + place, ENTRY));
  }

  long index(int place) {
    return fact(first + place, INDEX);
  }

  /**
   * The newest place between two, not counting the upper, whose write may have changed the group
   * with those {@link Uncommitted#bitsOf bits}. It is below the lower if there is none.
   */
  int newestWith(long bits, int from, int to) {
    int place = to - 1;
    while (place >= from && (facts[groupsAt(first + place)] & bits) != bits) {
      place--;
    }
    return place;
  }

  /** The size of its changes and its result. */
  int bytes(int place) {
    return (int) fact(first + place, BYTES);
  }

  /** The result of the pending write that has the same id, if there is one. */
  byte @Nullable [] resultOf(Write write) {
    long hash = hashOf(write);
    long number = size == 0 ? 0 : fact(hash, BUCKET);
    for (; number >= first; number = fact(number, EARLIER)) {
      if (fact(number, ID_HASH) == hash) {
        Entry entry = entry((int) (number - first));
        Write other = entry.write();
        if (other != null
            && other.client() == write.client()
            && other.sequence() == write.sequence()) {
          return Objects.requireNonNull(entry.effect()).result();
        }
      }
    }
    return null;
  }

  void add(Entry entry, long groups, int bytes) {
    if (size == slots) {
      resize(2 * size);
    }
    long number = first + size++;
    int at = slot(number) * FACTS;
    facts[at + ENTRY] = entries.add(entry);
    facts[at + INDEX] = entry.index();
    facts[groupsAt(number)] = groups;
    facts[at + BYTES] = bytes;
    Write write = entry.write();
    facts[at + ID_HASH] = write == null || SystemCommand.isIn(write) ? number : hashOf(write);
    link(number);
  }

  void removeOldest() {
    entries.remove((int) fact(first++, ENTRY));
    if (--size == 0 && slots > WORTH_SHRINKING) {
      resize(SMALL);
    }
  }

  private void link(long number) {
    int bucket = slot(fact(number, ID_HASH)) * FACTS + BUCKET;
    facts[slot(number) * FACTS + EARLIER] = facts[bucket];
    facts[bucket] = number;
  }

  private void resize(int newSlots) {
    int oldSlots = slots;
    long[] oldFacts = facts;
    slots = newSlots;
    facts = new long[slots * (FACTS + 1)];
    for (long number = first; number < first + size; number++) {
      int old = (int) number & (oldSlots - 1);
      System.arraycopy(oldFacts, old * FACTS, facts, slot(number) * FACTS, EARLIER);
      facts[groupsAt(number)] = oldFacts[oldSlots * FACTS + old];
      link(number);
    }
  }

  private int groupsAt(long number) {
    return slots * FACTS + slot(number);
  }

  private long fact(long number, int which) {
    return facts[slot(number) * FACTS + which];
  }

  private int slot(long number) {
    return (int) number & (slots - 1);
  }

  private static long hashOf(Write write) {
    long mixed = (write.client() * 0xBF58476D1CE4E5B9L + write.sequence()) * 0x9E3779B97F4A7C15L;
    return Long.rotateLeft(mixed, Integer.SIZE);
  }
}
