package dev.understudy.state.archive;

import dev.understudy.state.archive.LogTail.Cursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Brings together the cursors of one reader that are in one stream, so that they ask as one. */
final class FollowedStreams {
  /** A search may read much of a log, so those who begin at about one time share it. */
  private static final long ENROLMENT_NANOS = 50_000_000;

  /** Telling a cursor the time takes far less, so it stays a small part of a reader's work. */
  private static final long CLAIM_GAP_NANOS_PER_CURSOR = 5_000;

  private final LogTail tail;
  private final Map<Integer, List<Cursor>> enrolled = new HashMap<>();
  private final Map<Integer, Set<StreamLogReader>> byStream = new HashMap<>();

  /** In all its pursuits of streams. */
  int cursors;

  FollowedStreams(LogTail tail) {
    this.tail = tail;
  }

  void enrol(int stream, Cursor cursor, ArchiveLogReader informant) {
    cursor.pursuit = null;
    if (!enrolled.containsKey(stream)) {
      tail.env.schedule(ENROLMENT_NANOS, () -> seek(stream, informant));
    }
    enrolled.computeIfAbsent(stream, absent -> new ArrayList<>()).add(cursor);
  }

  private void seek(int stream, ArchiveLogReader informant) {
    StreamLogReader.seek(informant, enrolled.getOrDefault(stream, List.of()));
    enrolled.remove(stream);
  }

  void add(int stream, StreamLogReader pursuit) {
    byStream.computeIfAbsent(stream, absent -> new LinkedHashSet<>()).add(pursuit);
  }

  void remove(int stream, StreamLogReader pursuit) {
    byStream.computeIfPresent(
        stream, (number, all) -> all.remove(pursuit) && all.isEmpty() ? null : all);
  }

  /** The index after which any of them needs the stream's entries. */
  long keptAfter(int stream) {
    return in(stream).stream().mapToLong(each -> each.at().index()).min().orElse(0);
  }

  /** Another in that stream that keeps up, if there is one. */
  @Nullable StreamLogReader companionOf(StreamLogReader pursuit, int stream) {
    return in(stream).stream()
        .filter(each -> !each.equals(pursuit) && each.keepsUp())
        .findFirst()
        .orElse(null);
  }

  private Set<StreamLogReader> in(int stream) {
    return byStream.getOrDefault(stream, Set.of());
  }

  long claimGapNanos() {
    return CLAIM_GAP_NANOS_PER_CURSOR * cursors;
  }
}
