package dev.understudy.state.archive;

import dev.understudy.env.Address;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.Section;
import dev.understudy.state.archive.LogTail.Break;
import dev.understudy.state.archive.LogTail.Cursor;
import dev.understudy.state.machine.Position;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Follows a stream's log for several cursors. Only their own positions last: whenever the log ends
 * or is in doubt, it has a node seek those again. See journal/following-streams.md.
 */
final class StreamLogReader extends ArchiveLogReader {
  private static final int UNSOUGHT = -1;
  private static final int MOST_SOUGHT = 4096;
  private static final long ROOM_PAUSE_NANOS = 10_000_000;

  /** Then a listener that has no room is left behind, so that it holds up no other. */
  private static final long ROOM_PATIENCE_NANOS = 1_000_000_000;

  /** A standby that divides its source's partitions may have several on one. */
  private final Map<Integer, List<Cursor>> cursors = new LinkedHashMap<>();

  /** Null unless it has been needed since the cursors last changed. */
  private @Nullable PartitionRanges wanted;

  /** Those that have been given entries since the last question. */
  private final Set<Cursor> fed = new LinkedHashSet<>();

  /** Those in the last {@link LogMessage.Seek}. */
  private List<Cursor> sought = List.of();

  private int stream = UNSOUGHT;
  private Position at = Position.EMPTY;

  /** Some cursors are ahead of {@link #at}, in the history that has these entries. */
  private final List<Position> passes = new ArrayList<>();

  private long forcedAt;
  private boolean keepsUp;
  private boolean hasAskedAll;
  private long nextClaimNanos;

  private StreamLogReader(LogTail tail) {
    super(tail);
    nextClaimNanos = env.nanos();
  }

  /** Begins to follow for those that have not stopped. */
  static void seek(ArchiveLogReader informant, List<Cursor> all) {
    for (int from = 0; from < all.size(); from += MOST_SOUGHT) {
      StreamLogReader pursuit = new StreamLogReader(informant.tail);
      pursuit.adopt(all.subList(from, Math.min(all.size(), from + MOST_SOUGHT)));
      if (!pursuit.cursors.isEmpty()) {
        pursuit.start(informant);
      }
    }
  }

  private void adopt(Collection<Cursor> more) {
    for (Cursor cursor : more) {
      if (!cursor.isStopped) {
        release(cursor);
        cursor.pursuit = this;
        cursors.computeIfAbsent(cursor.partition, absent -> new ArrayList<>(1)).add(cursor);
        tail.streams.cursors++;
      }
    }
    wanted = null;
  }

  private static void release(Cursor cursor) {
    if (cursor.pursuit != null) {
      cursor.pursuit.drop(cursor);
    }
  }

  @Override
  void drop(Cursor cursor) {
    cursor.pursuit = null;
    cursors.computeIfPresent(
        cursor.partition, (number, on) -> on.remove(cursor) && on.isEmpty() ? null : on);
    tail.streams.cursors--;
    wanted = null;
    if (cursors.isEmpty()) {
      stop();
    }
  }

  @Override
  void stop() {
    tail.streams.remove(stream, this);
    super.stop();
  }

  private List<Cursor> all() {
    return cursors.values().stream().flatMap(List::stream).toList();
  }

  @Override
  Cursor lead() {
    return cursors.values().iterator().next().get(0);
  }

  @Override
  Position at() {
    return at;
  }

  boolean keepsUp() {
    return keepsUp;
  }

  @Override
  void put(Address member, boolean isPrimary, Question question) {
    if (stream == UNSOUGHT) {
      sought = all();
      List<LogMessage.Reached> positions =
          sought.stream().map(each -> new LogMessage.Reached(each.partition, each.at)).toList();
      tail.links.follow(
          member,
          tag -> new LogMessage.Seek(tag, positions, isPrimary, tail.streamReader),
          tail.pollPauseNanos,
          question);
    } else if (isPrimary) {
      long keptAfter = tail.streams.keptAfter(stream);
      tail.links.follow(
          member,
          tag ->
              new LogMessage.FollowStream(
                  ask(tag), List.copyOf(passes), forcedAt, tail.streamReader, keptAfter),
          tail.pollPauseNanos,
          question);
    } else {
      tail.links.ask(member, this::ask, LogLinks.PATIENCE_NANOS, question::onAnswer);
    }
  }

  private LogMessage.AskStream ask(long tag) {
    if (wanted == null) {
      wanted = PartitionRanges.of(cursors.keySet().stream().mapToInt(each -> each).toArray());
    }
    return new LogMessage.AskStream(tag, stream, at, wanted);
  }

  @Override
  @Nullable LogMessage screen(LogMessage answer, boolean fromPrimary) {
    keepsUp = false;
    if (!(answer instanceof LogMessage.Sought found)) {
      return answer;
    }
    at(found.forked()).forEach(each -> each.breakOff(Break.FORKED));
    if (hasAskedAll) {
      at(found.gone()).forEach(each -> each.breakOff(Break.TRIMMED));
    }
    hasAskedAll = false;
    List<Cursor> gone = at(found.gone());
    if (found.starts().isEmpty() && !gone.isEmpty()) {
      keepOnly(gone);
      return new LogMessage.Gone(answer.tag(), Position.EMPTY);
    }
    seek(this, gone);
    List<Cursor> kept = List.of();
    for (LogMessage.Start start : found.starts()) {
      List<Cursor> its = at(start.places());
      if (kept.isEmpty() && !its.isEmpty()) {
        kept = its;
        begin(start, found.forcedAt());
      } else if (!its.isEmpty()) {
        StreamLogReader other = new StreamLogReader(tail);
        other.adopt(its);
        other.begin(start, found.forcedAt());
        other.start(this);
      }
    }
    keepOnly(kept);
    askAnew();
    return null;
  }

  /** Those at some places of the last search that are still here. */
  private List<Cursor> at(List<Integer> places) {
    return places.stream().map(sought::get).filter(each -> equals(each.pursuit)).toList();
  }

  /** The others are in another stream by now, or the node could not tell of them. */
  private void keepOnly(List<Cursor> kept) {
    Set<Cursor> others = new LinkedHashSet<>(all());
    kept.forEach(others::remove);
    for (Cursor other : others) {
      drop(other);
      env.schedule(LogTail.PAUSE_NANOS, () -> tail.begin(other));
    }
  }

  private void begin(LogMessage.Start start, long itsForcedAt) {
    stream = start.stream();
    at = start.after();
    passes.add(start.end());
    forcedAt = itsForcedAt;
    tail.streams.add(stream, this);
  }

  @Override
  void take(LogMessage.Found found, boolean fromPrimary) {
    Map<Integer, List<Section>> byPartition = new LinkedHashMap<>();
    for (Entries run : found.runs()) {
      for (Entry entry : run.decode()) {
        for (Section section : entry.sections()) {
          byPartition
              .computeIfAbsent(section.partition(), absent -> new ArrayList<>(2))
              .add(section);
        }
      }
      at = new Position(run.lastIndex(), run.term());
    }
    if (fromPrimary) {
      passes.removeIf(each -> each.index() <= at.index());
    }
    List<Cursor> misfits = new ArrayList<>();
    byPartition.forEach(
        (partition, sections) -> {
          for (Cursor cursor : List.copyOf(cursors.getOrDefault(partition, List.of()))) {
            if (!feed(cursor, sections, found)) {
              misfits.add(cursor);
            }
          }
        });
    seek(this, misfits);
  }

  /** Gives nothing, and returns false, unless the sections go on from the cursor's position. */
  private boolean feed(Cursor cursor, List<Section> sections, LogMessage.Found found) {
    List<Entries> runs = new ArrayList<>(sections.size());
    Position last = cursor.at;
    for (Section section : sections) {
      Entries run = section.run();
      if (!section.fits(last.index(), last.term())) {
        return false;
      } else if (run.lastIndex() > last.index()) {
        runs.add(run.from(last.index() + 1));
        last = new Position(run.lastIndex(), run.term());
      }
    }
    for (Entries run : Entries.joined(runs)) {
      if (!cursor.isStopped) {
        cursor.give(run, schemaOf(run, found));
      }
    }
    fed.add(cursor);
    return true;
  }

  @Override
  void onCaughtUp(PollTime time) {
    keepsUp = true;
    if (env.nanos() >= nextClaimNanos) {
      nextClaimNanos = env.nanos() + tail.streams.claimGapNanos();
      for (Cursor cursor : all()) {
        if (!cursor.isStopped) {
          cursor.listener.onCaughtUp(cursor.partition, time);
        }
      }
    }
    StreamLogReader companion = isStopped() ? null : tail.streams.companionOf(this, stream);
    if (companion != null && companion.forcedAt == forcedAt) {
      companion.absorb(this);
    }
  }

  /** Both go on from the earlier position, and cursors pass over what they have. */
  private void absorb(StreamLogReader other) {
    env.reached("readers of one stream join");
    passes.addAll(other.passes);
    passes.addAll(List.of(at, other.at));
    List<Position> distinct = passes.stream().distinct().toList();
    passes.clear();
    passes.addAll(distinct);
    at = other.at.index() < at.index() ? other.at : at;
    adopt(other.all());
    askAnew();
  }

  @Override
  void goOn() {
    awaitRoom(env.nanos() + ROOM_PATIENCE_NANOS);
  }

  private void awaitRoom(long endNanos) {
    fed.removeIf(each -> !equals(each.pursuit) || each.listener.hasRoom(each.partition));
    keepsUp &= fed.isEmpty();
    if (fed.isEmpty()) {
      askPrimary();
    } else if (env.nanos() < endNanos || fed.size() == all().size()) {
      after(ROOM_PAUSE_NANOS, () -> awaitRoom(endNanos));
    } else {
      env.reached("a reader without room is left behind its stream");
      StreamLogReader slow = new StreamLogReader(tail);
      slow.adopt(fed);
      slow.fed.addAll(fed);
      slow.begin(new LogMessage.Start(stream, at, at, List.of()), forcedAt);
      slow.passes.addAll(passes);
      slow.learnFrom(this);
      slow.goOn();
      awaitRoom(endNanos);
    }
  }

  /** What has happened to the stream need not concern each of its partitions. */
  @Override
  void onBroken(Break cause) {
    if (stream == UNSOUGHT) {
      all().forEach(each -> each.breakOff(cause));
      return;
    }
    env.reached("a reader seeks its partitions again");
    hasAskedAll = cause == Break.TRIMMED && isSearchOver();
    tail.streams.remove(stream, this);
    stream = UNSOUGHT;
    passes.clear();
    List<Cursor> all = all();
    seek(this, all.subList(Math.min(all.size(), MOST_SOUGHT), all.size()));
    askAnew();
  }
}
