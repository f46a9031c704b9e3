package dev.understudy.node.readers;

import dev.understudy.env.ClusterAddress;
import dev.understudy.log.NodeLog;
import dev.understudy.log.PartitionLog;
import dev.understudy.node.link.NodeParts;
import dev.understudy.node.replica.Replicas;
import dev.understudy.node.replica.protocol.Primary;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.Service;
import dev.understudy.service.schema.UpgradeRules;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.ids.Mode;
import dev.understudy.state.machine.AskLandmarks;
import dev.understudy.state.machine.AskStation;
import dev.understudy.state.machine.Position;
import dev.understudy.state.machine.RestoreStep;
import dev.understudy.state.machine.Station;
import dev.understudy.state.machine.Transition;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Answers questions about committed entries, for an archive, a standby or an incident. */
public final class LogCalls {
  final NodeParts parts;
  final Replicas replicas;
  final ReaderHolds holds;
  public final OlderReaders olderReaders;
  final String description;
  final StreamCalls streams;
  private final NodeLog logs;
  private final byte[] ownSchema;
  private final Supplier<byte[]> enabledSchema;
  private byte[] comparedSchema = {};
  private byte[] writtenSchema = {};
  private boolean isAllEnabled;

  private LogCalls(
      NodeParts parts,
      Replicas replicas,
      ReaderHolds holds,
      Service service,
      String description,
      Supplier<byte[]> enabledSchema) {
    this.parts = parts;
    this.enabledSchema = enabledSchema;
    this.replicas = replicas;
    this.description = description;
    logs = parts.log();
    olderReaders = new OlderReaders(parts);
    this.holds = holds;
    ownSchema = service.schema();
    streams = new StreamCalls(this);
  }

  public static LogCalls accept(
      NodeParts parts,
      Replicas replicas,
      ReaderHolds holds,
      Service service,
      String description,
      Supplier<byte[]> enabledSchema) {
    LogCalls calls = new LogCalls(parts, replicas, holds, service, description, enabledSchema);
    parts
        .switchboard()
        .accept(Hello.Purpose.LOGS, LogMessage.CODEC, () -> new ReaderConnection(calls));
    return calls;
  }

  /**
   * Gives an index through which the log has all that was acknowledged before now, or -1 unless the
   * partition's primary is here and may read. That may be more than is known to be committed.
   */
  void asPrimary(int partition, LongConsumer then) {
    replicas.run(
        partition,
        RestoreStep.bare(0, 0, false),
        false,
        (status, body) ->
            then.accept(
                status == Status.OK
                    ? RestoreStep.Standing.CODEC.fromBytes(body).position().index()
                    : -1));
  }

  /** Adds to an answer the cluster that has taken the partition over, if one has. */
  void withSuccessor(int partition, LogMessage answer, Consumer<LogMessage> then) {
    if (answer instanceof LogMessage.Found found
        && parts.state().modes().of(partition) == Mode.SEALED) {
      askSuccessor(found.tag(), partition, found::succeededBy, then);
    } else {
      then.accept(answer);
    }
  }

  /** A partition of a stream need not have been loaded, so its mode may not be known. */
  private void nameStream(LogMessage.Ask ask, Consumer<LogMessage> then) {
    int stream = replicas.host.numberOf(ask.partition());
    if (ask.ofPrimary()) {
      askSuccessor(
          ask.tag(),
          ask.partition(),
          successor -> new LogMessage.InStream(ask.tag(), stream, successor, List.of()),
          then);
    } else {
      List<Integer> ended = replicas.host.endedLogs.holding(ask.partition());
      then.accept(new LogMessage.InStream(ask.tag(), stream, "", ended));
    }
  }

  private void askSuccessor(
      long tag, int partition, Function<String, LogMessage> answer, Consumer<LogMessage> then) {
    replicas.run(
        partition,
        new AskStation(false),
        false,
        (status, body) ->
            parts
                .env()
                .atEndOfTurn(
                    () ->
                        then.accept(
                            status == Status.OK
                                ? answer.apply(Station.CODEC.fromBytes(body).successor())
                                : new LogMessage.NotNow(tag))));
  }

  void yieldTo(LogMessage.Succeeded news, Consumer<LogMessage> then) {
    Transition evict;
    try {
      evict = new Transition.Seal(Transition.Seal.Kind.EVICT, 0, news.successor());
    } catch (MalformedException noAddress) {
      then.accept(new LogMessage.NotNow(news.tag()));
      return;
    }
    long sender = ClusterAddress.idIn(news.successor());
    if (!parts.state().role().mayHaveStandby(id -> id == sender || news.heirs().contains(id))) {
      then.accept(new LogMessage.NotNow(news.tag()));
      return;
    }
    replicas.run(
        news.partition(),
        evict,
        true,
        (status, body) ->
            then.accept(
                status == Status.OK && hasYielded(Station.CODEC.fromBytes(body), news)
                    ? new LogMessage.Yielded(news.tag())
                    : new LogMessage.NotNow(news.tag())));
  }

  private static boolean hasYielded(Station station, LogMessage.Succeeded news) {
    return station.isSucceededBy(news.successor())
        || (!station.successor().isEmpty()
            && news.heirs().contains(ClusterAddress.idIn(station.successor())));
  }

  boolean isInStream(int partition) {
    return replicas.host.numberOf(partition) != partition;
  }

  void trace(LogMessage.Trace trace, Consumer<LogMessage> then) {
    if (isInStream(trace.partition())) {
      replicas.run(
          trace.partition(),
          new AskLandmarks(),
          false,
          (status, body) ->
              then.accept(
                  traceInStream(
                      trace,
                      status == Status.OK ? AskLandmarks.RESULT.fromBytes(body) : List.of())));
    } else {
      asPrimary(trace.partition(), readIndex -> then.accept(traceAlone(trace, readIndex)));
    }
  }

  private LogMessage traceAlone(LogMessage.Trace trace, long readIndex) {
    Config config = readIndex < 0 ? null : replicas.configOf(trace.partition());
    if (config == null
        || config.stream() != null
        || readIndex > logs.partition(trace.partition()).lastIndex()) {
      return new LogMessage.NotNow(trace.tag());
    }
    return traced(
        trace,
        trace.position().precedesEndOf(logs.partition(trace.partition()), config),
        readIndex);
  }

  /** A stream's openings do not tell where its partitions stood, so each remembers that itself. */
  private LogMessage traceInStream(LogMessage.Trace trace, List<EntryId> landmarks) {
    Primary primary = replicas.host.primaryOf(replicas.host.numberOf(trace.partition()));
    if (primary == null || landmarks.isEmpty()) {
      return new LogMessage.NotNow(trace.tag());
    }
    Position position = trace.position();
    boolean holds =
        position.index() == 0
            || landmarks.stream()
                .anyMatch(
                    known ->
                        position.index() <= known.index()
                            && position.term() <= known.term()
                            && !primary.hasDoubtBetween(position.term(), known.term()));
    return traced(trace, holds, landmarks.get(landmarks.size() - 1).index());
  }

  private LogMessage traced(LogMessage.Trace trace, boolean holds, long latestIndex) {
    Mode mode = parts.state().modes().of(trace.partition());
    return new LogMessage.Traced(
        trace.tag(),
        holds,
        writtenSchema(),
        parts.clock().wallMillis(),
        latestIndex,
        mode == Mode.RESTORING || mode == Mode.STANDBY);
  }

  /**
   * Whether a primary's log ends at that position, as far as it is committed through that index.
   */
  boolean endsAt(int partition, Position position, long committedIndex) {
    return position.index() == committedIndex && position.isIn(logs.partition(partition));
  }

  /** The index is what {@link #asPrimary} has given, or 0 if any member may answer. */
  void read(LogMessage.Ask ask, long readIndex, int roomBytes, Consumer<LogMessage> then) {
    Config config = replicas.configOf(ask.partition());
    if (readIndex >= 0
        && ask.ofPrimary()
        && config != null
        && config.forcedAt() > ask.after().term()) {
      then.accept(new LogMessage.Forked(ask.tag()));
    } else if (!isInStream(ask.partition())) {
      readLog(ask, readIndex, roomBytes, then);
    } else if (hasMoreOfEnded(ask)) {
      readEnded(ask, roomBytes, then);
    } else {
      nameStream(ask, then);
    }
  }

  /** Whether a log that has ended is still here, and goes on from that position. */
  boolean hasMoreOfEnded(LogMessage.Ask ask) {
    PartitionLog log = logs.holds(ask.partition()) ? logs.partition(ask.partition()) : null;
    return log != null && ask.after().isIn(log) && ask.after().index() < log.committedIndex();
  }

  void readEnded(LogMessage.Ask ask, int roomBytes, Consumer<LogMessage> then) {
    readLog(
        ask,
        0,
        roomBytes,
        answer ->
            then.accept(
                answer instanceof LogMessage.Found found
                    ? found.with(LogMessage.NO_END, found.runs())
                    : answer));
  }

  /** Takes the number of a log in the partition's place. */
  void readLog(LogMessage.Ask ask, long readIndex, int roomBytes, Consumer<LogMessage> then) {
    long tag = ask.tag();
    if (readIndex < 0) {
      then.accept(new LogMessage.NotNow(tag));
      return;
    }
    PartitionLog log = logs.partition(ask.partition());
    long after = ask.after().index();
    long committed = Math.max(readIndex, log.committedIndex());
    if (committed > log.lastIndex()) {
      then.accept(new LogMessage.NotNow(tag));
    } else if (after < log.baseIndex()) {
      then.accept(
          new LogMessage.Gone(tag, new Position(log.baseIndex(), log.termAt(log.baseIndex()))));
    } else if (!ask.after().isIn(log)) {
      then.accept(ask.ofPrimary() ? new LogMessage.Forked(tag) : new LogMessage.NotNow(tag));
    } else {
      Consumer<List<Entries>> answer =
          runs ->
              then.accept(
                  runs.isEmpty() && (after < committed || !ask.ofPrimary())
                      ? new LogMessage.NotNow(tag)
                      : found(ask, committed, runs));
      // A log that was reset for a copy begins after its commit point.
      new AnswerFiller(log, ask.after(), Math.max(after, committed), roomBytes, answer).goOn();
    }
  }

  private byte[] writtenSchema() {
    byte[] enabled = enabledSchema.get();
    if (!Arrays.equals(enabled, comparedSchema)) {
      comparedSchema = enabled;
      writtenSchema = UpgradeRules.noting(enabled, List.of(ownSchema));
      isAllEnabled = UpgradeRules.isAllEnabled(ownSchema, enabled);
    }
    return writtenSchema;
  }

  /** A term ends with its primary's process, so it never runs more than that one's code has. */
  private LogMessage found(LogMessage.Ask ask, long committed, List<Entries> runs) {
    byte[] schema = writtenSchema();
    Config config = replicas.configOf(ask.partition());
    long coveredTerm =
        isAllEnabled && config != null && config.primary().equals(logs.self()) ? config.term() : 0;
    return new LogMessage.Found(ask.tag(), committed, runs, schema, coveredTerm, "");
  }
}
