package dev.understudy.state.calls;

import dev.understudy.env.Environment;
import dev.understudy.protocol.Entries;
import dev.understudy.state.work.WorkQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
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

  /**
   * By number, from 1. Nothing old points at one anew, which the collector would have to rescan.
   */
  private final List<Page> pages = new ArrayList<>(List.of(new Page(0, 0)));

  private final List<@Nullable StoreCalls> owners = new ArrayList<>(Collections.singleton(null));
  private final IntArrayList free = new IntArrayList();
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
    Page page = calls.stagedPage == 0 ? null : pages.get(calls.stagedPage);
    if (page != null && !page.takes(run)) {
      release(page.number);
      page = null;
    }
    if (page == null && isBusy && usedPages() < mostPages && run.length() <= PAGE_BYTES / 2) {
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
    env.reached("a backup joins a partition's runs");
    tickSoon();
    if (free.isEmpty()) {
      free.addInt(pages.size());
      pages.add(new Page(pages.size(), PAGE_BYTES));
      owners.add(null);
    }
    Page page = pages.get(free.removeAt(free.size() - 1));
    page.begin(first, env.nanos());
    link(pages.get(0).older, page.number);
    link(page.number, 0);
    owners.set(page.number, calls);
    calls.stagedPage = page.number;
    calls.track.isWithheld = true;
    return page;
  }

  /** Queues the runs of the page with that number. */
  void release(int number) {
    Page page = pages.get(number);
    StoreCalls calls = Objects.requireNonNull(owners.set(number, null));
    calls.stagedPage = 0;
    calls.track.isWithheld = false;
    link(page.older, page.newer);
    free.addInt(number);
    calls.queueStaged(page.runs());
  }

  private void link(int older, int newer) {
    pages.get(older).newer = newer;
    pages.get(newer).older = older;
  }

  private int usedPages() {
    return pages.size() - 1 - free.size();
  }

  private Page oldest() {
    return pages.get(pages.get(0).newer);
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
    while (usedPages() > 0 && oldest().begunNanos <= dueNanos && !queue.isLong()) {
      release(oldest().number);
    }
    if (usedPages() == 0) {
      isBusy &= countedSinceNanos > dueNanos;
      free.clear();
      pages.subList(1, pages.size()).clear();
      owners.subList(1, owners.size()).clear();
    } else {
      tickSoon();
    }
  }

  /** One partition's consecutive runs of one term. Those in use form a ring through page 0. */
  private static final class Page {
    final int number;
    private final byte[] bytes;
    int older;
    int newer;
    long begunNanos;
    private long term;
    private long firstIndex;
    private int count;
    private int length;

    Page(int number, int roomBytes) {
      this.number = number;
      bytes = new byte[roomBytes];
    }

    void begin(Entries first, long nowNanos) {
      begunNanos = nowNanos;
      term = first.term();
      firstIndex = first.firstIndex();
      count = 0;
      length = 0;
    }

    boolean takes(Entries run) {
      return run.term() == term && run.length() <= PAGE_BYTES - length;
    }

    void add(Entries run) {
      System.arraycopy(run.array(), run.offset(), bytes, length, run.length());
      length += run.length();
      count += run.count();
    }

    Entries runs() {
      return new Entries(term, firstIndex, count, Arrays.copyOf(bytes, length));
    }
  }
}
