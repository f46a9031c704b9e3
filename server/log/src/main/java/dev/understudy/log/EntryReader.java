package dev.understudy.log;

import static dev.understudy.log.PartitionLog.NO_PLACE;
import static dev.understudy.log.PartitionLog.SPAN_PER_BYTE;

import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.wire.Decoder;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads entries back. Requests that lie close together are served from one pass over that part of
 * the log, so partitions that replay or catch up at once read it about once, not once each.
 */
final class EntryReader {
  /** One round covers this much of the log, or more for a large request. */
  private static final int LEAST_WINDOW_BYTES = 4 << 20;

  /** Outside a stretch, a turn of the loop answers this much more than the log grew. */
  private static final int BYTES_PER_TURN = 2 << 20;

  /** A sparse partition gets this many sections even if they lie beyond the window. */
  private static final int LEAST_SECTIONS = 8;

  /** An answer takes the loop as long as this many bytes more would. */
  private static final int ANSWER_WEIGHT_BYTES = 1 << 10;

  /** Rounds start at the oldest data, which gathers readers; this often, at the oldest request. */
  private static final int FAIR_ROUND = 3;

  /** A partition's entries count as unread after so many tries in a row. */
  private static final int MAX_FAILURES = 15;

  private final SharedLog log;
  private final Salvage salvage;
  private List<Request> waiting = new ArrayList<>();
  private List<Runnable> afterReads = new ArrayList<>();

  /** The segments to search for wrong bits before the next round. */
  private final ArrayDeque<Segment> suspects = new ArrayDeque<>();

  private boolean busy;
  private int rounds;
  private boolean reading;
  private @Nullable ExcerptReader excerptReader;

  /** Its address is where its first entry lay when it was queued. */
  private record Request(
      LoggedPartition partition,
      long fromIndex,
      int maxBytes,
      @Nullable SharedLogRange stretch,
      Consumer<List<Entries>> then,
      long address) {
    Request located() {
      return new Request(
          partition, fromIndex, maxBytes, stretch, then, partition.placeOf(fromIndex));
    }
  }

  private record Job(Request request, int cuts, Excerpt excerpt) {}

  EntryReader(SharedLog log) {
    this.log = log;
    salvage = new Salvage(log);
  }

  void read(
      LoggedPartition partition,
      long fromIndex,
      int maxBytes,
      @Nullable SharedLogRange sharedLogRange,
      Consumer<List<Entries>> then) {
    int limit = log.env.rarely("log: a short read") ? 1 : Math.max(1, maxBytes);
    enqueue(
        new Request(
            partition, fromIndex, limit, sharedLogRange, then, partition.placeOf(fromIndex)));
  }

  /** Runs a task once the reads that have begun are over, so that it may reuse their files. */
  void afterOpenReads(Runnable task) {
    if (!reading) {
      task.run();
    } else {
      afterReads.add(task);
    }
  }

  private void enqueue(Request request) {
    if (request.address == NO_PLACE) {
      log.env.atEndOfTurn(() -> answerFromMemory(request.located()));
      return;
    }
    waiting.add(request);
    if (!busy) {
      busy = true;
      log.env.atEndOfTurn(this::startRound);
    }
  }

  private void answerFromMemory(Request request) {
    if (request.address != NO_PLACE) {
      enqueue(request);
      return;
    }
    List<Entries> runs = new ArrayList<>();
    long bytes = 0;
    long next = request.fromIndex;
    Entries run = request.partition.cached(next);
    for (; run != null && bytes < request.maxBytes; run = request.partition.cached(next)) {
      long first = next;
      for (Decoder in = run.at(next); in.remaining() > 0 && bytes < request.maxBytes; next++) {
        bytes += Entry.view(in).weightBytes();
      }
      runs.add(run.from(first).through(next - 1));
    }
    request.then.accept(Entries.joined(runs));
  }

  private void startRound() {
    List<Job> jobs = new ArrayList<>();
    while (jobs.isEmpty() && !waiting.isEmpty()) {
      List<Request> candidates = waiting;
      waiting = new ArrayList<>();
      Request first =
          ++rounds % FAIR_ROUND == 0
              ? candidates.get(0)
              : Collections.min(candidates, Comparator.comparingLong(Request::address));
      long windowEnd = first.address + windowBytes(first);
      long bytes = 0;
      for (Request request : candidates) {
        if (!sharesARound(request, first, windowEnd)
            || (request.stretch == null && bytes >= log.bufferBytes())) {
          waiting.add(request);
        } else if (request.partition.placeOf(request.fromIndex) == request.address) {
          Job job = plan(request, windowEnd);
          jobs.add(job);
          bytes += job.excerpt.sizeBytes();
        } else {
          enqueue(request.located());
        }
      }
    }
    busy = !jobs.isEmpty();
    if (busy) {
      reading = true;
      ArrayDeque<Job> unanswered = new ArrayDeque<>(jobs);
      excerptReader =
          new ExcerptReader(
              log, jobs.stream().map(Job::excerpt).toList(), () -> onRead(unanswered));
      excerptReader.start();
    }
  }

  private long windowBytes(Request first) {
    long wanted = first.stretch == null ? (long) SPAN_PER_BYTE * first.maxBytes : 0;
    return Math.max(LEAST_WINDOW_BYTES, Math.min(4 * log.bufferBytes(), wanted));
  }

  private static boolean sharesARound(Request request, Request first, long windowEnd) {
    return request.stretch == null
        ? request.address >= first.address && request.address < windowEnd
        : request.stretch.equals(first.stretch);
  }

  private static Job plan(Request request, long windowEnd) {
    LoggedPartition partition = request.partition;
    SectionIndex index = partition.sections();
    long cachedFrom = partition.firstCachedIndex();
    long end = request.stretch == null ? windowEnd : request.stretch.endPlace();
    int least = request.stretch == null ? LEAST_SECTIONS : 1;
    long bytes = 0;
    int first = index.slotOf(request.fromIndex);
    int slot = first;
    do {
      bytes += index.length(slot++);
    } while (slot < index.size()
        && index.firstIndex(slot) < cachedFrom
        && bytes < request.maxBytes
        && (index.address(slot) < end || slot - first < least));
    return new Job(
        request, partition.cuts, new Excerpt(partition, first, slot - first, request.fromIndex));
  }

  private void endReading() {
    reading = false;
    List<Runnable> due = afterReads;
    afterReads = new ArrayList<>();
    due.forEach(Runnable::run);
  }

  private void onRead(ArrayDeque<Job> jobs) {
    endReading();
    answerSome(jobs, 0);
  }

  private void answerSome(ArrayDeque<Job> jobs, long loggedBytes) {
    for (long bytes = 0; !jobs.isEmpty(); ) {
      SharedLogRange stretch = jobs.element().request.stretch;
      if (bytes >= (stretch == null ? BYTES_PER_TURN : stretch.bytesPerTurn()) + loggedBytes) {
        long end = log.segments.usedEnd();
        log.env.schedule(0, () -> answerSome(jobs, Math.max(0, log.segments.usedEnd() - end)));
        return;
      }
      bytes += jobs.element().excerpt.sizeBytes() + ANSWER_WEIGHT_BYTES;
      answer(jobs.remove());
    }
    excerptReader = null;
    log.env.atEndOfTurn(this::mendSuspects);
  }

  private void mendSuspects() {
    suspects.removeIf(segment -> !log.segments.holds(segment));
    Segment suspect = suspects.poll();
    if (suspect == null) {
      startRound();
      return;
    }
    reading = true;
    Scan scan = new Scan(log.salt);
    Runnable goOn =
        () -> {
          suspect.mends.putAll(scan.segments.get(0).mends);
          endReading();
          mendSuspects();
        };
    new SegmentWalk(log.env, suspect.name(), suspect.usedBytes, Long.MAX_VALUE, scan, goOn).start();
  }

  private void answer(Job job) {
    LoggedPartition partition = job.request.partition;
    Excerpt excerpt = job.excerpt;
    List<Entries> entries = intactStartOf(excerpt);
    if (entries == null || partition.cuts != job.cuts) {
      // Some of what was read may get mended, or no longer be in the log, so look again.
      waiting.add(job.request);
      return;
    }
    int intact = entries.size();
    IOException failure = excerpt.failure();
    if (failure != null && excerpt.readSections() == 0) {
      onUnread(job, failure);
      return;
    } else if (failure == null) {
      partition.failedReads = 0;
    }
    if (intact < excerpt.readSections()) {
      if (salvage.awaitsCheckpointPast(partition, excerpt.lastIndex(intact))) {
        log.env.schedule(SharedLog.RETRY_NANOS, () -> enqueue(job.request));
        return;
      }
      salvage.onDamage(partition, excerpt.lastIndex(intact), excerpt.address(intact));
    }
    // Damage further on may have made the listener cut the log, or raised its base.
    entries.removeIf(run -> !partition.holds(run));
    boolean starts = !entries.isEmpty() && entries.get(0).firstIndex() == job.request.fromIndex;
    if (starts) {
      job.request.then.accept(Entries.joined(entries));
    } else {
      waiting.add(job.request);
    }
  }

  /** A failed read shows nothing about what is stored, so the log keeps its shape. */
  private void onUnread(Job job, IOException failure) {
    LoggedPartition partition = job.request.partition;
    long last = job.excerpt.lastIndex(0);
    if (last > partition.unreadIndex() && ++partition.failedReads < MAX_FAILURES) {
      log.env.schedule(SharedLog.RETRY_NANOS, () -> enqueue(job.request));
      return;
    }
    partition.failedReads = 0;
    if (last > Math.max(partition.unreadIndex(), partition.baseIndex())) {
      UnreadSection.mark(log, partition, last, failure);
    }
    job.request.then.accept(List.of());
  }

  /**
   * The sections before the first that is damaged. The log hears of every damaged one. It is null
   * if one has yet to be searched for a wrong bit.
   */
  private @Nullable List<Entries> intactStartOf(Excerpt excerpt) {
    ExcerptReader read = Objects.requireNonNull(excerptReader);
    boolean mayBeMended = false;
    List<Entries> intact = new ArrayList<>(excerpt.sections());
    for (int section = 0; section < excerpt.readSections(); section++) {
      Entries run = excerpt.entries(section);
      if (run == null) {
        Segment segment = read.segmentOf(excerpt, section);
        Damage place = read.damageOf(excerpt, section);
        if (segment.searchedFor.add(place) && !suspects.contains(segment)) {
          suspects.add(segment);
        }
        if (suspects.contains(segment)) {
          mayBeMended = true;
        } else {
          log.onUnreadable(place);
        }
      } else if (intact.size() == section) {
        intact.add(run);
      }
    }
    return mayBeMended ? null : intact;
  }
}
