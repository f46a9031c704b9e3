package dev.understudy.cli.replay;

import dev.understudy.log.PartitionLog;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Section;
import dev.understudy.state.machine.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** One partition's entries in the logs that have had it, by its own indexes. */
final class LoggedSections {
  private final int partition;
  private final BiFunction<PartitionLog, Long, List<Entry>> reader;

  /** By the first of its own indexes that a read from there gives. */
  private final TreeMap<Long, Place> places = new TreeMap<>();

  /** By the index at which each begins, the terms of its entries and of the one before them. */
  private final TreeMap<Long, Long> terms = new TreeMap<>();

  /** The log that it had before it was gathered into a stream, if that is among them. */
  private @Nullable PartitionLog own;

  private long lastIndex;
  private long committedIndex;

  private record Place(PartitionLog log, long index) {}

  /** The reader gives some entries of a log from an index on, and at least one. */
  LoggedSections(int partition, BiFunction<PartitionLog, Long, List<Entry>> reader) {
    this.partition = partition;
    this.reader = reader;
  }

  /** How far a log goes. */
  record Extent(Position base, long lastIndex, long committedIndex) {
    static Extent of(PartitionLog log) {
      Position base = new Position(log.baseIndex(), log.termAt(log.baseIndex()));
      return new Extent(base, log.lastIndex(), log.committedIndex());
    }
  }

  /** Reads through a log, which comes after those added before. */
  void add(PartitionLog log, Extent extent, boolean isOwn) {
    own = isOwn ? log : own;
    long termBefore = extent.base.term();
    for (long next = extent.base.index() + 1; next <= extent.lastIndex; ) {
      Place place = new Place(log, next);
      for (Entry entry : reader.apply(log, next)) {
        next++;
        for (Section section : sectionsIn(log, entry, termBefore)) {
          add(section, place);
          committedIndex = entry.index() <= extent.committedIndex ? lastIndex : committedIndex;
        }
        termBefore = entry.term();
      }
    }
  }

  private void add(Section section, Place place) {
    long first = section.run().firstIndex();
    if (places.isEmpty()
        || first != lastIndex + 1
        || section.termBefore() != terms.lastEntry().getValue()) {
      // What lay between has been trimmed, so the earlier ones lead nowhere.
      places.clear();
      terms.clear();
      terms.put(first - 1, section.termBefore());
    }
    if (places.isEmpty() || !places.lastEntry().getValue().equals(place)) {
      places.put(first, place);
    }
    if (terms.lastEntry().getValue() != section.run().term()) {
      terms.put(first, section.run().term());
    }
    lastIndex = section.run().lastIndex();
  }

  private List<Section> sectionsIn(PartitionLog log, Entry entry, long termBefore) {
    if (log.equals(own)) {
      return List.of(new Section(partition, termBefore, Entries.of(entry)));
    }
    return entry.sections().stream().filter(each -> each.partition() == partition).toList();
  }

  /** Whether they begin with the partition's first entry. */
  boolean areAll() {
    return places.containsKey(1L);
  }

  /** Whether they go on from a stored state, which shows that much to be committed. */
  boolean goOnFrom(Position stored) {
    committedIndex = Math.max(committedIndex, stored.index());
    if (stored.index() > lastIndex) {
      lastIndex = stored.index();
      return true;
    }
    return places.isEmpty()
        || (stored.index() >= terms.firstKey()
            && Objects.requireNonNull(terms.floorEntry(stored.index())).getValue()
                == stored.term());
  }

  long lastIndex() {
    return lastIndex;
  }

  long committedIndex() {
    return committedIndex;
  }

  List<Entry> readFrom(long index) {
    Place place = Objects.requireNonNull(places.floorEntry(index)).getValue();
    List<Entry> found = new ArrayList<>();
    for (long next = place.index; found.isEmpty(); ) {
      for (Entry entry : reader.apply(place.log, next)) {
        next++;
        sectionsIn(place.log, entry, 0).stream()
            .flatMap(section -> List.of(section.run().decode()).stream())
            .filter(each -> each.index() >= index)
            .forEach(found::add);
      }
    }
    return found;
  }
}
