package dev.understudy.node.replica.catchup;

import static dev.understudy.log.PartitionLog.NO_PLACE;
import static dev.understudy.log.PartitionLog.SPAN_PER_BYTE;

import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.log.SharedLogRange;
import dev.understudy.node.replica.health.WriteDelay;
import dev.understudy.node.replica.membership.FailoverBacklog;
import dev.understudy.node.replica.protocol.LogReader;
import dev.understudy.node.replica.protocol.Replica;
import dev.understudy.protocol.Entries;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes turns among the partitions that read old entries for one consumer: a peer, or this node's
 * store. A few each read a batch of their own. A crowd's entries lie all mixed in the log, so it
 * passes over the log once and together, a stretch at a time. A few that writes wait for go first.
 */
public final class ReadTurns implements LogReader.Turns {
  public static final int CROWD = 32;
  static final int BATCH_BYTES = 256 << 10;

  /** One of a few goes so many times as fast as the log grows, and needs half its absence. */
  private static final int PACE = 3;

  /** What may always be under way, however slow the consumer is. */
  private static final int LEAST_BYTES = 4 * BATCH_BYTES;

  /** About a millisecond of the loop. */
  private static final int BYTES_PER_TURN = 384 << 10;

  private static final int AWAITED_BYTES_PER_TURN = 6 << 20;

  /** A stretch is so long that the consumer is done about this long after it has been read. */
  private static final long STRETCH_NANOS = 250_000_000L;

  /** After this, a crowd goes on without those that have not finished their stretch. */
  private static final long STRAGGLING_NANOS = 2_000_000_000L;

  /** Arrears that last longer are an overload, which must not keep old writes on one disk. */
  private static final long FAILOVER_NANOS = 2_000_000_000L;

  private final Environment env;
  private final int leastBatches;
  private final int mostBytes;
  private final LongSupplier unsentBytes;

  /** Each with the place of its next entry. */
  private final Map<LogReader, Long> waiting = new LinkedHashMap<>();

  private final Set<LogReader> awaited = new LinkedHashSet<>();
  private final Set<LogReader> reading = new HashSet<>();

  /** Those of the few that are far behind. */
  private final Map<LogReader, Batch> lastBatches = new HashMap<>();

  private int batchBytes = BATCH_BYTES;
  private boolean grantDue;
  private long gathersUntilNanos;
  private boolean gathering;

  /** A large batch counts at once, and is forgotten gradually. */
  private long usualBytes = BATCH_BYTES;

  private long stretchBytes = LEAST_BYTES;
  private long stretchEnd;
  private long restsUntilPlace;
  private boolean inStretch;
  private long lastReadNanos;
  private long readInStretch;

  /** Set while a stretch is under way. */
  private @Nullable Timer straggling;

  /** Where a batch began, where the log ended then, and its limit. */
  private record Batch(long place, long endPlace, int bytes) {
    /** The limit with which it would have kept the pace, however long its round trip was. */
    long bytesToGain(long nextPlace, long nextEndPlace) {
      return (long) PACE * bytes * (nextEndPlace - endPlace) / Math.max(1, nextPlace - place);
    }
  }

  /**
   * Starts with no readers.
   *
   * @param leastBatches so many of a few may read at once, unless their batches exceed a stretch
   * @param mostBytes the longest stretch. No further one begins while as much has yet to leave for
   *     the consumer.
   */
  public ReadTurns(Environment env, int leastBatches, int mostBytes, LongSupplier unsentBytes) {
    this.mostBytes = mostBytes;
    this.unsentBytes = unsentBytes;
    this.env = env;
    this.leastBatches = leastBatches;
  }

  boolean isCrowded() {
    return waiting.size() + reading.size() >= CROWD;
  }

  /** Whether one batch has lately taken all the room, as a long entry does. */
  @Override
  public boolean hasLongBatches() {
    return usualBytes > mostBytes;
  }

  boolean isIdle() {
    return waiting.isEmpty() && reading.isEmpty();
  }

  /** More are on their way, so a crowd that nothing waits for does not set out yet. */
  void gatherUntil(long nanos) {
    gathersUntilNanos = nanos;
  }

  @Override
  public void join(LogReader reader, long place) {
    reading.remove(reader);
    waiting.put(reader, place);
    grantSoon();
  }

  /** Moves it ahead if it waits, since writes wait for it. */
  @Override
  public void hurry(LogReader reader) {
    if (waiting.containsKey(reader) && awaited.add(reader)) {
      grantSoon();
    }
  }

  @Override
  public void onRead(List<Entries> runs) {
    long bytes = 0;
    for (Entries run : runs) {
      bytes += run.weightBytes();
    }
    usualBytes = Math.max(bytes, usualBytes - usualBytes / 8);
    readInStretch += bytes;
    lastReadNanos = env.nanos();
  }

  /** Ends its turn, or its wait for one. */
  @Override
  public void leave(LogReader reader) {
    awaited.remove(reader);
    lastBatches.remove(reader);
    if (reading.remove(reader) || waiting.remove(reader) != null) {
      grantSoon();
    }
  }

  private void grantSoon() {
    if (!grantDue) {
      grantDue = true;
      env.atEndOfTurn(this::grant);
    }
  }

  private void grant() {
    grantDue = false;
    if (straggling != null) {
      if (!reading.isEmpty()) {
        return;
      }
      straggling.cancel();
      straggling = null;
      fitStretch();
    }
    if (waiting.size() < CROWD || (!awaited.isEmpty() && awaited.size() < CROWD)) {
      grantBatches();
    } else if (!awaited.isEmpty() || (env.nanos() >= gathersUntilNanos && !mayRest())) {
      grantStretch();
    } else if (!gathering) {
      gathering = true;
      env.schedule(
          Math.max(WriteDelay.LONG_NANOS / 2, gathersUntilNanos - env.nanos()), this::onGathered);
    }
  }

  /** It gives way to a failure's changes and to writes that are behind, but only for a while. */
  private boolean mayRest() {
    Replica any = waiting.keySet().iterator().next().replica();
    FailoverBacklog failoverBacklog = any.node.failoverBacklog;
    boolean isChanging =
        failoverBacklog.isEmpty()
            ? !any.node.pushedConfigs.isEmpty()
            : failoverBacklog.ageNanos() < FAILOVER_NANOS;
    return isChanging
        || (any.node.writeDelay.isLong()
            && env.nanos() - lastReadNanos < 2 * STRETCH_NANOS
            && any.log.endPlace() < restsUntilPlace);
  }

  private void onGathered() {
    gathering = false;
    grantSoon();
  }

  private void grantBatches() {
    long roomBytes = (long) LEAST_BYTES / BATCH_BYTES * batchBytes;
    long batches =
        Math.min(1 + mostBytes / usualBytes, Math.max(leastBatches, roomBytes / usualBytes));
    Set<LogReader> others = waiting.size() < CROWD ? waiting.keySet() : Set.of();
    while (reading.size() < batches && !(awaited.isEmpty() && others.isEmpty())) {
      LogReader next = (awaited.isEmpty() ? others : awaited).iterator().next();
      batchBytes = sizeBatchOf(next);
      start(next, batchBytes, null);
    }
    if (waiting.size() >= CROWD) {
      awaitAll();
    }
  }

  /** A usual batch covers less of a busy log than is added to it in a round trip. */
  private int sizeBatchOf(LogReader reader) {
    long place = Objects.requireNonNull(waiting.get(reader));
    long end = reader.replica().log.endPlace();
    Batch last = lastBatches.remove(reader);
    if (place == NO_PLACE || end - place <= (long) SPAN_PER_BYTE * BATCH_BYTES) {
      return BATCH_BYTES;
    }
    // More than it needs could keep a peer's slow disk so busy that it is given up.
    long needed = last == null ? 0 : last.bytesToGain(place, end);
    long wanted = reader.isForAPeer() ? needed : mostBytes;
    int bytes = (int) Math.max(BATCH_BYTES, Math.min(mostBytes / SPAN_PER_BYTE, wanted));
    lastBatches.put(reader, new Batch(place, end, bytes));
    return bytes;
  }

  private void grantStretch() {
    // Those that matter more may be far ahead, and would otherwise wait for all the rest to come.
    long first =
        firstPlaceOf(reader -> reader.isCountedOn() || awaited.contains(reader))
            .or(() -> firstPlaceOf(reader -> true))
            .orElse(0L);
    if (Math.abs(first - stretchEnd) > stretchBytes) {
      // The crowd's entries may lie far closer together there.
      stretchBytes = Math.min(stretchBytes, 4 * LEAST_BYTES);
    }
    long end = first + stretchBytes;
    stretchEnd = end;
    // However busy the node stays, the crowd must gain on the log's end.
    restsUntilPlace =
        waiting.keySet().iterator().next().replica().log.endPlace() + stretchBytes * 2 / 3;
    List<LogReader> within = new ArrayList<>();
    waiting.forEach(
        (reader, place) -> {
          if (place < end && (place == NO_PLACE || place >= first - stretchBytes)) {
            within.add(reader);
          }
        });
    SharedLogRange sharedLogRange =
        new SharedLogRange(end, awaited.isEmpty() ? BYTES_PER_TURN : AWAITED_BYTES_PER_TURN);
    inStretch = true;
    awaitAll();
    within.forEach(reader -> start(reader, mostBytes, sharedLogRange));
  }

  private Optional<Long> firstPlaceOf(Predicate<LogReader> isWanted) {
    return waiting.entrySet().stream()
        .filter(each -> each.getValue() != NO_PLACE && isWanted.test(each.getKey()))
        .map(Map.Entry::getValue)
        .min(Long::compare);
  }

  /** Nobody else gets a turn until those who have one are done. */
  private void awaitAll() {
    readInStretch = 0;
    straggling = env.schedule(STRAGGLING_NANOS, this::onStraggling);
  }

  private void onStraggling() {
    if (unsentBytes.getAsLong() >= mostBytes) {
      straggling = env.schedule(STRAGGLING_NANOS, this::onStraggling);
    } else {
      reading.clear();
      grantSoon();
    }
  }

  private void fitStretch() {
    if (inStretch && readInStretch > 0) {
      long fitting =
          readInStretch * STRETCH_NANOS / Math.max(1_000_000, env.nanos() - lastReadNanos);
      long wanted = Math.max(LEAST_BYTES, fitting);
      long next = Math.min(2 * stretchBytes, stretchBytes * wanted / readInStretch);
      stretchBytes = Math.max(LEAST_BYTES, Math.min(mostBytes, next));
    }
    inStretch = false;
  }

  private void start(LogReader reader, int maxBytes, @Nullable SharedLogRange sharedLogRange) {
    awaited.remove(reader);
    waiting.remove(reader);
    reading.add(reader);
    reader.readBatch(maxBytes, sharedLogRange);
  }
}
