package dev.understudy.log;

import static dev.understudy.log.PartitionLog.NO_PLACE;

import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads entries back. Requests that lie close together are served from one pass over that part of
 * the log, so partitions that replay or catch up at once read it about once, not once each.
 */
final class EntryReader {
  /** One round covers this much of the log. */
  private static final int WINDOW_BYTES = 4 << 20;

  /** A sparse partition gets this many sections even if they lie beyond the window. */
  private static final int LEAST_SECTIONS = 8;

  /** Reading over a gap of this size costs less than another read. */
  private static final int GAP_BYTES = 32 << 10;

  private static final int MAX_READ_BYTES = 1 << 20;

  /** Rounds start at the oldest data, which gathers readers; this often, at the oldest request. */
  private static final int FAIR_ROUND = 3;

  /**
   * The node stops after this many rounds in a row could not read the disk. A failed read shows
   * nothing about what is stored, and its cause may be shared by every replica.
   */
  private static final int MAX_FAILURES = 25;

  private final SharedLog log;
  private List<Request> waiting = new ArrayList<>();
  private List<Runnable> afterReads = new ArrayList<>();
  private boolean busy;
  private int rounds;
  private int failures;
  private int openReads;
  private @Nullable IOException failure;

  /** Its address is where its first entry lay when it was queued. */
  private record Request(
      Partition partition,
      long fromIndex,
      int maxBytes,
      long endAddress,
      Consumer<List<Entries>> then,
      long address) {
    Request located() {
      return new Request(
          partition, fromIndex, maxBytes, endAddress, then, partition.placeOf(fromIndex));
    }
  }

  /** The part of one section that a request wants. */
  private static final class Piece {
    final int partition;
    final long first;
    final long last;
    final long address;
    final int length;

    /** Null until read, and if damaged. */
    @Nullable Entries entries;

    Piece(Partition owner, int slot, long fromIndex) {
      SectionIndex index = owner.sections();
      partition = owner.number;
      first = Math.max(fromIndex, index.firstIndex(slot));
      last = index.lastIndex(slot);
      address = index.address(slot);
      length = index.length(slot);
    }
  }

  private record Job(Request request, int cuts, List<Piece> pieces) {}

  EntryReader(SharedLog log) {
    this.log = log;
  }

  void read(
      Partition partition, long fromIndex, int maxBytes, long end, Consumer<List<Entries>> then) {
    int limit = log.env.rarely("log: a short read") ? 1 : Math.max(1, maxBytes);
    enqueue(new Request(partition, fromIndex, limit, end, then, partition.placeOf(fromIndex)));
  }

  /** Runs a task once the reads that have begun are over, so that it may reuse their files. */
  void afterOpenReads(Runnable task) {
    if (openReads == 0) {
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
      for (Request request : candidates) {
        if (!sharesARound(request, first)) {
          waiting.add(request);
        } else if (request.partition.placeOf(request.fromIndex) == request.address) {
          jobs.add(plan(request, first.address + WINDOW_BYTES));
        } else {
          enqueue(request.located());
        }
      }
    }
    busy = !jobs.isEmpty();
    fetch(jobs);
  }

  private static boolean sharesARound(Request request, Request first) {
    return request.endAddress == NO_PLACE
        ? request.address >= first.address && request.address < first.address + WINDOW_BYTES
        : request.endAddress == first.endAddress;
  }

  private static Job plan(Request request, long windowEnd) {
    Partition partition = request.partition;
    SectionIndex index = partition.sections();
    long cachedFrom = partition.firstCachedIndex();
    List<Piece> pieces = new ArrayList<>();
    long bytes = 0;
    int slot = index.slotOf(request.fromIndex);
    do {
      pieces.add(new Piece(partition, slot, request.fromIndex));
      bytes += index.length(slot++);
    } while (slot < index.size()
        && index.firstIndex(slot) < cachedFrom
        && bytes < request.maxBytes
        && (request.endAddress == NO_PLACE
            ? index.address(slot) < windowEnd || pieces.size() < LEAST_SECTIONS
            : index.address(slot) < request.endAddress));
    return new Job(request, partition.cuts, pieces);
  }

  private void fetch(List<Job> jobs) {
    List<Piece> pieces = new ArrayList<>();
    jobs.forEach(job -> pieces.addAll(job.pieces));
    pieces.sort(Comparator.comparingLong(piece -> piece.address));
    for (int next = 0; next < pieces.size(); ) {
      Segment segment = log.segments.containing(pieces.get(next).address);
      DiskFile file = log.env.disk().open(segment.name(), Disk.Lane.READ);
      while (next < pieces.size() && pieces.get(next).address < segment.end()) {
        List<Piece> span = pieces.subList(next, endOfSpan(pieces, next, segment));
        readSpan(file, segment, span, jobs);
        next += span.size();
      }
      file.close();
    }
  }

  private static int endOfSpan(List<Piece> pieces, int from, Segment segment) {
    long limit = Math.min(segment.end(), pieces.get(from).address + MAX_READ_BYTES);
    int end = from + 1;
    while (end < pieces.size()) {
      Piece before = pieces.get(end - 1);
      long address = pieces.get(end).address;
      if (address >= limit || address > before.address + before.length + GAP_BYTES) {
        break;
      }
      end++;
    }
    return end;
  }

  private void readSpan(DiskFile file, Segment segment, List<Piece> span, List<Job> jobs) {
    long start = span.get(0).address;
    Piece last = span.get(span.size() - 1);
    openReads++;
    file.read(
        start - segment.start,
        (int) (last.address + last.length - start),
        bytes -> {
          for (Piece piece : span) {
            piece.entries = decode(piece, bytes, (int) (piece.address - start));
            if (piece.entries == null) {
              long from = piece.address - segment.start;
              log.onUnreadable(new Damage(segment.number, from, from + piece.length, false));
            }
          }
          onSpanDone(jobs);
        },
        failed -> {
          failure = failed;
          onSpanDone(jobs);
        });
  }

  private static @Nullable Entries decode(Piece piece, byte[] bytes, int offset) {
    if (offset + piece.length > bytes.length) {
      return null;
    }
    try {
      Section section = Section.parse(new Decoder(bytes, offset, piece.length));
      if ((section.partition() | Partition.SHELF) != (piece.partition | Partition.SHELF)
          || section.firstIndex() > piece.first
          || section.lastIndex() < piece.last) {
        return null;
      }
      return section.run(bytes).from(piece.first).through(piece.last);
    } catch (MalformedException damaged) {
      return null;
    }
  }

  private void onSpanDone(List<Job> jobs) {
    if (--openReads > 0) {
      return;
    }
    List<Runnable> due = afterReads;
    afterReads = new ArrayList<>();
    due.forEach(Runnable::run);
    IOException failed = failure;
    failure = null;
    if (failed != null && ++failures < MAX_FAILURES) {
      if (failures == 1) {
        log.env.log(Environment.Level.WARN, "cannot read the log: " + failed.getMessage());
      }
      jobs.forEach(job -> waiting.add(job.request));
      log.env.schedule(SharedLog.RETRY_NANOS, this::startRound);
      return;
    }
    if (failed != null) {
      log.env.halt("cannot read the log: " + failed.getMessage() + ". Nothing was changed.");
      return;
    }
    failures = 0;
    jobs.forEach(this::answer);
    log.env.atEndOfTurn(this::startRound);
  }

  private void answer(Job job) {
    Partition partition = job.request.partition;
    if (partition.cuts != job.cuts) {
      // Some of what was read may no longer be in the log, so look again.
      waiting.add(job.request);
      return;
    }
    List<Entries> entries = new ArrayList<>();
    for (Piece piece : job.pieces) {
      if (piece.entries == null && partition.awaitsCheckpointPast(piece.last)) {
        log.env.schedule(SharedLog.RETRY_NANOS, () -> enqueue(job.request));
        return;
      } else if (piece.entries == null) {
        onDamage(partition, piece);
        break;
      }
      entries.add(piece.entries);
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

  private void onDamage(Partition partition, Piece piece) {
    SectionIndex index = partition.sections();
    if (piece.last > partition.baseIndex()
        && index.address(index.slotOf(piece.last)) == piece.address) {
      log.env.log(
          Environment.Level.ALARM,
          "entries %d to %d of partition %d are damaged on disk"
              .formatted(piece.first, piece.last, partition.number & ~Partition.SHELF));
      partition.onUnreadable(index.firstIndex(index.slotOf(piece.last)), piece.last);
    }
  }
}
