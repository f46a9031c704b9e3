package dev.understudy.state.calls;

import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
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
  private static final int ID_HASH = 3;

  /** The number of the newest earlier write in the same bucket. */
  private static final int EARLIER = 4;

  /** The number of the newest write whose id hashes to this slot. */
  private static final int BUCKET = 5;

  private static final int FACTS = 6;

  /** Two for each slot: the entry, and its {@link Undo} if it has been made in place. */
  private @Nullable Object[] held = new Object[2 * SMALL];

  private long[] facts = new long[SMALL * FACTS];

  /** Writes are numbered from 1, so a link to one that has left needs no clearing. */
  private long first = 1;

  private int size;
  private int inPlace;

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  Entry entry(int place) {
    return (Entry) Objects.requireNonNull(held[2 * slot(first + place)]);
  }

  /** How many of the oldest have already changed the rows. */
  int inPlace() {
    return inPlace;
  }

  Undo undo(int place) {
    return (Undo) Objects.requireNonNull(held[2 * slot(first + place) + 1]);
  }

  long index(int place) {
    return fact(first + place, INDEX);
  }

  /** The {@link Uncommitted#bitsOf bits} of the groups that it changed. */
  long groups(int place) {
    return fact(first + place, GROUPS);
  }

  /** The size of its changes, its result and its undo. */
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
        Write other = Objects.requireNonNull(entry.write());
        if (other.client() == write.client() && other.sequence() == write.sequence()) {
          return Objects.requireNonNull(entry.effect()).result();
        }
      }
    }
    return null;
  }

  /** It may have an undo only if all before it do. */
  void add(Entry entry, @Nullable Undo undo, long groups, int bytes) {
    if (size == slots()) {
      resize(2 * size);
    }
    long number = first + size++;
    int at = slot(number) * FACTS;
    held[2 * slot(number)] = entry;
    held[2 * slot(number) + 1] = undo;
    inPlace += undo == null ? 0 : 1;
    facts[at + INDEX] = entry.index();
    facts[at + GROUPS] = groups;
    facts[at + BYTES] = bytes;
    facts[at + ID_HASH] = hashOf(Objects.requireNonNull(entry.write()));
    link(number);
  }

  void removeOldest() {
    held[2 * slot(first)] = null;
    held[2 * slot(first++) + 1] = null;
    inPlace = Math.max(0, inPlace - 1);
    if (--size == 0 && slots() > WORTH_SHRINKING) {
      resize(SMALL);
    }
  }

  private void link(long number) {
    int bucket = slot(fact(number, ID_HASH)) * FACTS + BUCKET;
    facts[slot(number) * FACTS + EARLIER] = facts[bucket];
    facts[bucket] = number;
  }

  private void resize(int slots) {
    @Nullable Object[] oldHeld = held;
    long[] oldFacts = facts;
    held = new Object[2 * slots];
    facts = new long[slots * FACTS];
    for (long number = first; number < first + size; number++) {
      int old = (int) number & (oldHeld.length / 2 - 1);
      System.arraycopy(oldHeld, 2 * old, held, 2 * slot(number), 2);
      System.arraycopy(oldFacts, old * FACTS, facts, slot(number) * FACTS, EARLIER);
      link(number);
    }
  }

  private long fact(long number, int which) {
    return facts[slot(number) * FACTS + which];
  }

  private int slot(long number) {
    return (int) number & (slots() - 1);
  }

  private int slots() {
    return held.length >> 1;
  }

  private static long hashOf(Write write) {
    long mixed = (write.client() * 0xBF58476D1CE4E5B9L + write.sequence()) * 0x9E3779B97F4A7C15L;
    return Long.rotateLeft(mixed, Integer.SIZE);
  }
}
