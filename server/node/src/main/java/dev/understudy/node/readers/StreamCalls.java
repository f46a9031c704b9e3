package dev.understudy.node.readers;

import dev.understudy.log.NodeLog;
import dev.understudy.log.PartitionLog;
import dev.understudy.node.replica.protocol.Primary;
import dev.understudy.node.replica.protocol.ReadRight;
import dev.understudy.node.replica.protocol.ReplicaHost;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Section;
import dev.understudy.state.PartitionCalls;
import dev.understudy.state.ReplicatedState;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.machine.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Answers readers' questions about the logs of streams. See journal/following-streams.md. */
final class StreamCalls {
  private final LogCalls calls;
  private final ReplicaHost host;
  private final NodeLog logs;

  StreamCalls(LogCalls calls) {
    this.calls = calls;
    host = calls.replicas.host;
    logs = calls.parts.log();
  }

  /** Whether the wanted partitions go on in another. */
  boolean hasEnded(LogMessage.AskStream ask) {
    return host.numberOf(ask.wanted().first()) != ask.stream();
  }

  /** A stream's commit point, if it is led here and no successor can have gone on. Else -1. */
  long surelyLatestIndex(int stream, long nowNanos) {
    Primary primary = host.primaryOf(stream);
    return primary != null
            && primary.isServing()
            && primary.readRight.groundFor(nowNanos, nowNanos) != ReadRight.Ground.NONE
        ? primary.replica.commitIndex()
        : -1;
  }

  /**
   * As {@link LogCalls#asPrimary}, with the stream's index, through which its state is applied too.
   * The read is of one of those partitions that can take it.
   */
  void asPrimary(int stream, IntStream partitions, LongConsumer then) {
    Primary primary = host.primaryOf(stream);
    int readable = primary == null ? -1 : firstWhole(stream, partitions);
    if (primary == null || readable < 0) {
      then.accept(-1);
      return;
    }
    ReplicatedState state = primary.replica.state;
    Runnable answer =
        () -> then.accept(primary.equals(host.primaryOf(stream)) ? state.appliedIndex() : -1);
    // A read may be answered in the middle of applying an entry.
    calls.asPrimary(
        readable,
        index -> calls.parts.env().atEndOfTurn(index < 0 ? () -> then.accept(-1) : answer));
  }

  private int firstWhole(int stream, IntStream partitions) {
    return partitions
        .filter(each -> host.numberOf(each) == stream && stateOf(each).canRunAfter(0))
        .findFirst()
        .orElse(-1);
  }

  private PartitionCalls.InStream stateOf(int partition) {
    return calls.parts.state().inStream(partition);
  }

  void seek(LogMessage.Seek seek, Consumer<LogMessage> then) {
    int first = seek.partitions().get(0).partition();
    int stream = host.numberOf(first);
    Config config = host.configOf(stream);
    if (config == null || config.stream() == null || !logs.holds(stream)) {
      then.accept(new LogMessage.NotNow(seek.tag()));
    } else if (seek.ofPrimary()) {
      asPrimary(
          stream,
          seek.partitions().stream().mapToInt(LogMessage.Reached::partition),
          applied -> {
            if (host.numberOf(first) == stream) {
              seekAsPrimary(seek, config, applied, then);
            } else {
              seek(seek, then);
            }
          });
    } else {
      seekAsMember(seek, config, then);
    }
  }

  /** The partitions' states tell which of them have logged more, so the search knows its end. */
  private void seekAsPrimary(
      LogMessage.Seek seek, Config config, long applied, Consumer<LogMessage> then) {
    int stream = config.partition();
    PartitionLog log = logs.partition(stream);
    Config now = host.configOf(stream);
    if (applied < log.baseIndex()
        || applied > log.lastIndex()
        || host.stateOf(stream).reachedIndex() > applied
        || now == null
        || now.forcedAt() != config.forcedAt()) {
      then.accept(new LogMessage.NotNow(seek.tag()));
      return;
    }
    SectionSearch search = new SectionSearch(calls.parts.env(), seek, config.forcedAt(), then);
    SectionSearch.Searched current = search.addLog(stream, log, applied);
    for (int place = 0; place < seek.partitions().size(); place++) {
      LogMessage.Reached reached = seek.partitions().get(place);
      Position has = reached.position();
      if (!config.partitions().contains(reached.partition())
          || !stateOf(reached.partition()).canRunAfter(0)) {
        continue;
      }
      PartitionCalls.InStream state = stateOf(reached.partition());
      if (config.forcedAt() > has.term()) {
        search.addForked(place);
      } else if (has.index() < state.appliedIndex()) {
        search.addMissing(place);
      } else if (has.equals(new Position(state.appliedIndex(), state.appliedTerm()))) {
        current.addComplete(place);
      } else {
        search.addForked(place);
      }
    }
    searchEnded(search, seek);
  }

  /** Any other member can tell only what it finds. */
  private void seekAsMember(LogMessage.Seek seek, Config config, Consumer<LogMessage> then) {
    SectionSearch search = new SectionSearch(calls.parts.env(), seek, config.forcedAt(), then);
    addCommitted(search, config.partition());
    for (int place = 0; place < seek.partitions().size(); place++) {
      LogMessage.Reached reached = seek.partitions().get(place);
      if (config.partitions().contains(reached.partition())
          && config.forcedAt() <= reached.position().term()) {
        search.addMissing(place);
      }
    }
    searchEnded(search, seek);
  }

  private void searchEnded(SectionSearch search, LogMessage.Seek seek) {
    host.endedLogs
        .partitions()
        .forEach(
            (number, partitions) -> {
              if (!partitions.contains(number)
                  && seek.partitions().stream()
                      .anyMatch(each -> partitions.contains(each.partition()))) {
                addCommitted(search, number);
              }
            });
    search.goOn();
  }

  private void addCommitted(SectionSearch search, int stream) {
    PartitionLog log = logs.partition(stream);
    if (log.committedIndex() > log.baseIndex() && log.committedIndex() <= log.lastIndex()) {
      search.addLog(stream, log, log.committedIndex());
    }
  }

  /** Whether the reader has all through that index, which {@link #surelyLatestIndex} has given. */
  boolean endsAt(LogMessage.FollowStream follow, long committedIndex) {
    LogMessage.AskStream ask = follow.ask();
    return !hasEnded(ask)
        && calls.endsAt(ask.stream(), ask.after(), committedIndex)
        && !hasForked(follow);
  }

  private boolean hasForked(LogMessage.FollowStream follow) {
    PartitionLog log = logs.partition(follow.ask().stream());
    Config config = host.configOf(follow.ask().stream());
    return config == null
        || config.forcedAt() != follow.forcedAt()
        || follow.passes().stream()
            .anyMatch(each -> each.index() >= log.baseIndex() && !each.isIn(log));
  }

  /** The index is what {@link #asPrimary} has given. */
  void follow(
      LogMessage.FollowStream follow, long readIndex, int roomBytes, Consumer<LogMessage> then) {
    if (hasEnded(follow.ask())) {
      long after = follow.ask().after().index();
      boolean goesOnElsewhere = follow.passes().stream().anyMatch(each -> each.index() > after);
      readEnded(follow.ask(), !goesOnElsewhere, roomBytes, then);
    } else if (readIndex < 0) {
      then.accept(new LogMessage.NotNow(follow.tag()));
    } else if (hasForked(follow)) {
      then.accept(new LogMessage.Forked(follow.tag()));
    } else {
      read(follow.ask(), true, readIndex, roomBytes, then);
    }
  }

  /** Any member may answer. */
  void read(LogMessage.AskStream ask, int roomBytes, Consumer<LogMessage> then) {
    if (hasEnded(ask)) {
      readEnded(ask, false, roomBytes, then);
    } else {
      read(ask, false, logs.holds(ask.stream()) ? 0 : -1, roomBytes, then);
    }
  }

  private void read(
      LogMessage.AskStream ask,
      boolean ofPrimary,
      long readIndex,
      int roomBytes,
      Consumer<LogMessage> then) {
    calls.readLog(
        new LogMessage.Ask(ask.tag(), ask.stream(), ask.after(), ofPrimary),
        readIndex,
        roomBytes,
        answer -> then.accept(sifted(answer, ask)));
  }

  /**
   * @param isLastWord whether the reader is to seek again if nothing more is here. Otherwise it
   *     asks the other members, since a primary that has had a copy lacks what ended before it.
   */
  private void readEnded(
      LogMessage.AskStream ask, boolean isLastWord, int roomBytes, Consumer<LogMessage> then) {
    LogMessage.Ask plain = new LogMessage.Ask(ask.tag(), ask.stream(), ask.after(), false);
    if (calls.hasMoreOfEnded(plain)) {
      calls.readEnded(plain, roomBytes, answer -> then.accept(sifted(answer, ask)));
    } else if (isLastWord) {
      then.accept(new LogMessage.Forked(ask.tag()));
    } else {
      then.accept(new LogMessage.Gone(ask.tag(), baseOf(ask.stream())));
    }
  }

  private Position baseOf(int number) {
    PartitionLog log = logs.holds(number) ? logs.partition(number) : null;
    return log == null
        ? Position.EMPTY
        : new Position(log.baseIndex(), log.termAt(log.baseIndex()));
  }

  /** Most readers want all of a stream, and get its bytes as they are. */
  private LogMessage sifted(LogMessage answer, LogMessage.AskStream ask) {
    Config config = hasEnded(ask) ? null : host.configOf(ask.stream());
    if (!(answer instanceof LogMessage.Found found)
        || ask.wanted().contains(ask.stream())
        || (config != null && config.partitions().equals(ask.wanted()))) {
      return answer;
    }
    List<Entry> entries = new ArrayList<>();
    for (Entries run : found.runs()) {
      for (Entry entry : run.decode()) {
        List<Section> kept =
            entry.sections().stream()
                .filter(each -> ask.wanted().contains(each.partition()))
                .toList();
        entries.add(Entry.ofSections(entry.term(), entry.index(), entry.wallMillis(), kept));
      }
    }
    return found.with(found.committedIndex(), Entries.of(entries));
  }
}
