package dev.understudy.state.calls;

import dev.understudy.env.Environment;
import dev.understudy.protocol.Entries;
import dev.understudy.state.work.WorkQueue;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Joins the committed runs of each partition that gets no calls, before its worker hears of them.
 * Most of what applying a write costs is fetching its partition into the processor's cache, which a
 * few dozen then share. They wait in pages that are used again, so the collector never copies them.
 *
 * <p>Any other task of the partition takes them along, so nothing can tell. A new primary's first
 * call finds at most one page ahead of it. It belongs to the loop. See journal/cost-of-a-write.md.
 */
final class StagedRuns {
  private static final int PAGE_BYTES = 8 << 10;
  private static final long LONGEST_NANOS = 1_000_000_000L;
  private static final long TICK_NANOS = 20_000_000L;

  /** If so many take longer than a tick, the worker is mostly idle and pages would be wasted. */
  private static final int COUNTED_RUNS = 64;

  private final Environment env;
  private final WorkQueue queue;
  private final long mostPages;

  private final Runnable onTick = this::onTick;

  /** Oldest first. */
  private final Set<Page> used = new LinkedHashSet<>();

  private final ArrayDeque<Page> free = new ArrayDeque<>(0);
  private int countedRuns;
  private long countedSinceNanos;
  private boolean isBusy;
  private boolean isTicking;

  StagedRuns(Environment env, WorkQueue queue, long mostBytes) {
    this.env = env;
    this.queue = queue;
    mostPages = mostBytes / PAGE_BYTES;
  }

  /** Returns whether the run is kept. If not, it is to be queued. */
  boolean tryAdd(StoreCalls calls, Entries run) {
    if (++countedRuns == COUNTED_RUNS) {
      reviewPace();
    }
    Page page = calls.staged;
    if (page != null && !page.takes(run)) {
      page.run();
      page = null;
    }
    if (page == null && isBusy && used.size() < mostPages && run.length() <= PAGE_BYTES / 2) {
      page = open(calls, run);
    }
    if (page != null) {
      page.add(run);
    }
    return page != null;
  }

  private void reviewPace() {
    long now = env.nanos();
    isBusy = now - countedSinceNanos < TICK_NANOS || env.rarely("a quiet backup joins its runs");
    countedSinceNanos = now;
    countedRuns = 0;
  }

  private Page open(StoreCalls calls, Entries first) {
    tickSoon();
    Page page = free.isEmpty() ? new Page() : free.removeLast();
    page.begin(calls, first);
    used.add(page);
    return page;
  }

  private void tickSoon() {
    if (!isTicking) {
      isTicking = true;
      env.schedule(TICK_NANOS, onTick);
    }
  }

  private void onTick() {
    isTicking = false;
    long dueNanos = env.nanos() - LONGEST_NANOS;
    // Pages that were begun together must not fill the queue together.
    while (!used.isEmpty() && used.iterator().next().begunNanos <= dueNanos && !queue.isLong()) {
      used.iterator().next().run();
    }
    if (used.isEmpty()) {
      isBusy &= countedSinceNanos > dueNanos;
      free.clear();
    } else {
      tickSoon();
    }
  }

  /** One partition's consecutive runs of one term. Running it queues them. */
  final class Page implements Runnable {
    private final byte[] bytes = new byte[PAGE_BYTES];
    private @Nullable StoreCalls owner;
    private long begunNanos;
    private long term;
    private long firstIndex;
    private int count;
    private int length;

    private void begin(StoreCalls calls, Entries first) {
      owner = calls;
      begunNanos = env.nanos();
      term = first.term();
      firstIndex = first.firstIndex();
      count = 0;
      length = 0;
      calls.staged = this;
      calls.track.withheld = this;
    }

    private boolean takes(Entries run) {
      return run.term() == term && run.length() <= PAGE_BYTES - length;
    }

    private void add(Entries run) {
      System.arraycopy(run.array(), run.offset(), bytes, length, run.length());
      length += run.length();
      count += run.count();
    }

    @Override
    public void run() {
      StoreCalls calls = Objects.requireNonNull(owner);
      owner = null;
      calls.staged = null;
      calls.track.withheld = null;
      used.remove(this);
      free.add(this);
      calls.queueStaged(new Entries(term, firstIndex, count, Arrays.copyOf(bytes, length)));
    }
  }
}
