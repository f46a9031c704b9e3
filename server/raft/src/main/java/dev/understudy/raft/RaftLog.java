package dev.understudy.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The entries after the base, all in memory, and the memberships that they set. */
final class RaftLog {
  private final List<Held> held = new ArrayList<>();
  private final TreeMap<Long, Membership> memberships = new TreeMap<>(Map.of(0L, Membership.NONE));
  private long baseIndex;
  private long baseTerm;
  private long baseWeight;
  private long commitIndex;

  private record Held(LogEntry entry, long weightThrough) {}

  long baseIndex() {
    return baseIndex;
  }

  long lastIndex() {
    return baseIndex + held.size();
  }

  long lastTerm() {
    return termAt(lastIndex());
  }

  long commitIndex() {
    return commitIndex;
  }

  void commitThrough(long index) {
    commitIndex = Math.max(commitIndex, Math.min(index, lastIndex()));
  }

  LogEntry get(long index) {
    return held.get(offset(index)).entry;
  }

  long termAt(long index) {
    return index == baseIndex ? baseTerm : get(index).term();
  }

  boolean contains(long index, long term) {
    return index >= baseIndex && index <= lastIndex() && termAt(index) == term;
  }

  /** The weight of the entries that are held after one index and through another. */
  long weightBetween(long after, long through) {
    return weightThrough(through) - weightThrough(after);
  }

  /** The entries after an index that fit in a weight, or the first alone if it does not. */
  List<LogEntry> after(long index, long maxWeight) {
    List<LogEntry> entries = new ArrayList<>();
    for (long next = index + 1; next <= lastIndex(); next++) {
      if (!entries.isEmpty() && weightBetween(index, next) > maxWeight) {
        break;
      }
      entries.add(get(next));
    }
    return entries;
  }

  Membership membership() {
    return membershipAt(Long.MAX_VALUE);
  }

  Membership membershipAt(long index) {
    return Objects.requireNonNull(memberships.floorEntry(index)).getValue();
  }

  long membershipIndex() {
    return memberships.lastKey();
  }

  void append(LogEntry entry) {
    held.add(new Held(entry, weightThrough(lastIndex()) + entry.weight()));
    if (entry.kind() == LogEntry.Kind.MEMBERSHIP) {
      memberships.put(lastIndex(), Membership.CODEC.fromBytes(entry.bytes()));
    }
  }

  void truncateAfter(long index) {
    if (index < commitIndex) {
      throw new IllegalStateException("committed entry " + (index + 1) + " would be replaced");
    }
    held.subList(offset(index + 1), held.size()).clear();
    memberships.tailMap(index, false).clear();
  }

  /** Forgets entries that a snapshot covers. */
  void compactThrough(long index) {
    if (index > baseIndex) {
      Membership atBase = membershipAt(index);
      baseTerm = termAt(index);
      baseWeight = weightThrough(index);
      held.subList(0, offset(index + 1)).clear();
      baseIndex = index;
      memberships.headMap(index).clear();
      memberships.put(index, atBase);
    }
  }

  /** Forgets everything, and goes on from a snapshot. */
  void restartAt(RaftSnapshot snapshot) {
    held.clear();
    memberships.clear();
    memberships.put(snapshot.index(), snapshot.membership());
    baseIndex = snapshot.index();
    baseTerm = snapshot.term();
    commitIndex = snapshot.index();
  }

  private long weightThrough(long index) {
    return index <= baseIndex ? baseWeight : held.get(offset(index)).weightThrough;
  }

  private int offset(long index) {
    return Math.toIntExact(index - baseIndex - 1);
  }
}
