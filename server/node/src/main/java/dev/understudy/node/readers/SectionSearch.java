package dev.understudy.node.readers;

import dev.understudy.env.Environment;
import dev.understudy.log.PartitionLog;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Section;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.machine.Position;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Finds the sections that follow some partitions' positions. It goes back from each log's end in
 * stretches that double, so it reads at most twice as much as the reader then will.
 */
final class SectionSearch {
  private static final int FIRST_STRETCH = 64;
  private static final int READ_BYTES = 1 << 20;

  private final Environment env;
  private final LogMessage.Seek seek;
  private final long forcedAt;
  private final Consumer<LogMessage> then;
  private final ArrayDeque<Searched> unsearched = new ArrayDeque<>();
  private final List<Searched> all = new ArrayList<>();

  /** By partition, the places in the question whose next section has not been found. */
  private final Map<Integer, List<Integer>> missing = new LinkedHashMap<>();

  private final List<Integer> forked = new ArrayList<>();

  /** A log, of which the stretch from {@link #searchedAfter} to the end has been read. */
  final class Searched {
    private final int stream;
    private final PartitionLog log;
    private final Position end;
    private final List<Integer> places = new ArrayList<>();
    private Position start;
    private long searchedAfter;

    private Searched(int stream, PartitionLog log, long endIndex) {
      this.stream = stream;
      this.log = log;
      end = positionAt(endIndex);
      start = end;
      searchedAfter = endIndex;
    }

    /** That one has all that its partition has logged through the end. */
    void addComplete(int place) {
      places.add(place);
    }

    private Position positionAt(long index) {
      return new Position(index, log.termAt(index));
    }

    private void widen() {
      long through = searchedAfter;
      searchedAfter =
          Math.max(log.baseIndex(), through - Math.max(FIRST_STRETCH, end.index() - through));
      read(positionAt(searchedAfter), through);
    }

    private void read(Position after, long through) {
      if (after.index() == through) {
        goOn();
      } else if (!after.isIn(log) || !end.isIn(log)) {
        then.accept(new LogMessage.NotNow(seek.tag()));
      } else {
        new AnswerFiller(log, after, through, READ_BYTES, runs -> onRead(after, runs, through))
            .goOn();
      }
    }

    private void onRead(Position after, List<Entries> runs, long through) {
      if (runs.isEmpty()) {
        then.accept(new LogMessage.NotNow(seek.tag()));
        return;
      }
      Position before = after;
      for (Entries run : runs) {
        for (Entry entry : run.decode()) {
          for (Section section : entry.sections()) {
            look(section, before);
          }
          before = new Position(entry.index(), entry.term());
        }
      }
      Position last = before;
      env.schedule(0, () -> read(last, through));
    }

    private void look(Section section, Position before) {
      List<Integer> wanted = missing.get(section.partition());
      if (wanted != null) {
        wanted.removeIf(place -> settles(section, before, place));
        missing.remove(section.partition(), List.of());
      }
    }

    private boolean settles(Section section, Position before, int place) {
      Position has = seek.partitions().get(place).position();
      if (has.index() + 1 < section.run().firstIndex()
          || has.index() >= section.run().lastIndex()) {
        return false;
      } else if (section.fits(has.index(), has.term())) {
        places.add(place);
        start = before.index() < start.index() ? before : start;
      } else if (seek.ofPrimary()) {
        forked.add(place);
      }
      return true;
    }
  }

  SectionSearch(Environment env, LogMessage.Seek seek, long forcedAt, Consumer<LogMessage> then) {
    this.env = env;
    this.seek = seek;
    this.forcedAt = forcedAt;
    this.then = then;
  }

  /** Has it search a log that is committed through that index, after those added before. */
  Searched addLog(int stream, PartitionLog log, long endIndex) {
    Searched searched = new Searched(stream, log, endIndex);
    unsearched.add(searched);
    all.add(searched);
    return searched;
  }

  void addMissing(int place) {
    missing
        .computeIfAbsent(seek.partitions().get(place).partition(), absent -> new ArrayList<>(1))
        .add(place);
  }

  void addForked(int place) {
    forked.add(place);
  }

  void goOn() {
    unsearched.removeIf(each -> each.searchedAfter <= each.log.baseIndex());
    if (missing.isEmpty() || unsearched.isEmpty()) {
      then.accept(answer());
    } else if (!unsearched.element().end.isIn(unsearched.element().log)) {
      then.accept(new LogMessage.NotNow(seek.tag()));
    } else {
      unsearched.element().widen();
    }
  }

  private LogMessage answer() {
    return new LogMessage.Sought(
        seek.tag(),
        all.stream()
            .filter(each -> !each.places.isEmpty())
            .map(each -> new LogMessage.Start(each.stream, each.start, each.end, each.places))
            .toList(),
        missing.values().stream().flatMap(List::stream).toList(),
        forked,
        forcedAt);
  }
}
