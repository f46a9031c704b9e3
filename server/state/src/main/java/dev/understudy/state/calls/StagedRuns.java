package dev.understudy.state.calls;

import dev.understudy.env.Environment;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Section;
import dev.understudy.state.work.WorkQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Joins the committed runs of each partition that gets no calls, before its worker hears of them.
 * Most of what applying a write costs is fetching its partition into the processor's cache, which a
 * dozen then share. They wait in pages that are used again, and the worker reads them there. All
 * that is known of a page lies in one array, so a run joins it without a visit to its partition.
 *
 * <p>Any other task of the partition takes them along, so nothing can tell. A new primary's first
 * call finds at most one page ahead of it. It belongs to the loop. See journal/cost-of-a-write.md.
 */
public final class StagedRuns {
  /** Stands for no page, and closes the ring of those that are being filled. */
  public static final int NONE = 0;

  private static final int PAGE_BYTES = 4 << 10;
  private static final int PAGES_IN_A_SLAB = 32;
  private static final long LONGEST_NANOS = 1_000_000_000L;
  private static final long TICK_NANOS = 20_000_000L;

  /** If so many take longer than a tick, the worker is mostly idle and pages would be wasted. */
  private static final int COUNTED_RUNS = 64;

  // What is known of a page. Its partition is -1 unless it is being filled.
  private static final int PARTITION = 0;
  private static final int TERM = 1;
  private static final int NEXT_INDEX = 2;
  private static final int LENGTH = 3;
  private static final int FIRST_INDEX = 4;
  private static final int BEGUN_NANOS = 5;
  private static final int OLDER = 6;
  private static final int NEWER = 7;
  private static final int FACTS = 8;

  private final Environment env;
  private final Observer observer;
  private final WorkQueue queue;
  private final long mostPages;
  private final Runnable onTick = this::onTick;
  private final List<byte[]> slabs = new ArrayList<>();
  private final List<@Nullable StoreCalls> owners = new ArrayList<>();
  private final IntArrayList free = new IntArrayList();
  private long[] facts = {};

  /** Those that are being filled, or that the worker has yet to give back. */
  private int usedPages;

  private int countedRuns;
  private long countedSinceNanos;
  private boolean isBusy;
  private boolean isTicking;

  StagedRuns(Environment env, Observer observer, WorkQueue queue, long mostBytes) {
    this.env = env;
    this.observer = observer;
    this.queue = queue;
    mostPages = mostBytes / PAGE_BYTES;
  }

  /**
   * Applies a section, as far as anyone can tell, if it goes on from that page and has room there.
   * The page may have gone to the worker since, or to another partition.
   */
  public boolean tryJoin(int page, Section section) {
    Entries run = section.run();
    int at = page * FACTS;
    if (!isFilledBy(page, section.partition())
        || facts[at + NEXT_INDEX] != run.firstIndex()
        || section.termBefore() != run.term()
        || !takes(page, run)) {
      return false;
    }
    count();
    add(page, run);
    observer.onApplied(section.partition(), run);
    return true;
  }

  public boolean isFilledBy(int page, int partition) {
    return page < owners.size() && facts[page * FACTS + PARTITION] == partition;
  }

  /** Returns whether the run is kept. If not, it is to be queued. */
  boolean tryAdd(StoreCalls calls, Entries run) {
    count();
    if (calls.stagedPage != NONE && !takes(calls.stagedPage, run)) {
      release(calls.stagedPage);
    }
    if (calls.stagedPage == NONE) {
      if (!isBusy || usedPages >= mostPages || run.length() > PAGE_BYTES / 2) {
        return false;
      }
      open(calls, run);
    }
    add(calls.stagedPage, run);
    return true;
  }

  long lastIndexIn(int page) {
    return facts[page * FACTS + NEXT_INDEX] - 1;
  }

  private boolean takes(int page, Entries run) {
    int at = page * FACTS;
    return facts[at + TERM] == run.term() && facts[at + LENGTH] + run.length() <= PAGE_BYTES;
  }

  private void add(int page, Entries run) {
    int at = page * FACTS;
    int end = startOf(page) + (int) facts[at + LENGTH];
    System.arraycopy(run.array(), run.offset(), slabOf(page), end, run.length());
    facts[at + LENGTH] += run.length();
    facts[at + NEXT_INDEX] += run.count();
  }

  private byte[] slabOf(int page) {
    return slabs.get(page / PAGES_IN_A_SLAB);
  }

  private static int startOf(int page) {
    return page % PAGES_IN_A_SLAB * PAGE_BYTES;
  }

  private void count() {
    if (++countedRuns == COUNTED_RUNS) {
      long now = env.nanos();
      isBusy = now - countedSinceNanos < TICK_NANOS || env.rarely("a quiet backup joins its runs");
      countedSinceNanos = now;
      countedRuns = 0;
    }
  }

  private void open(StoreCalls calls, Entries first) {
    env.reached("a backup joins a partition's runs");
    tickSoon();
    if (free.isEmpty()) {
      addSlab();
    }
    int page = free.removeAt(free.size() - 1);
    int at = page * FACTS;
    facts[at + PARTITION] = calls.partition;
    facts[at + TERM] = first.term();
    facts[at + FIRST_INDEX] = first.firstIndex();
    facts[at + NEXT_INDEX] = first.firstIndex();
    facts[at + LENGTH] = 0;
    facts[at + BEGUN_NANOS] = env.nanos();
    link((int) facts[NONE * FACTS + OLDER], page);
    link(page, NONE);
    usedPages++;
    owners.set(page, calls);
    calls.stagedPage = page;
    calls.track.isWithheld = true;
  }

  private void addSlab() {
    int first = owners.size();
    int end = first + PAGES_IN_A_SLAB;
    slabs.add(new byte[PAGES_IN_A_SLAB * PAGE_BYTES]);
    facts = facts.length < end * FACTS ? Arrays.copyOf(facts, 2 * end * FACTS) : facts;
    for (int page = first; page < end; page++) {
      facts[page * FACTS + PARTITION] = -1;
      owners.add(null);
      if (page != NONE) {
        free.addInt(page);
      }
    }
  }

  /** Queues the runs of a page, which must be given back once they are applied. */
  void release(int page) {
    int at = page * FACTS;
    StoreCalls calls = Objects.requireNonNull(owners.set(page, null));
    calls.stagedPage = NONE;
    calls.track.isWithheld = false;
    facts[at + PARTITION] = -1;
    link((int) facts[at + OLDER], (int) facts[at + NEWER]);
    long first = facts[at + FIRST_INDEX];
    int count = (int) (facts[at + NEXT_INDEX] - first);
    int length = (int) facts[at + LENGTH];
    calls.queueStaged(
        new Entries(facts[at + TERM], first, count, slabOf(page), startOf(page), length), page);
  }

  void giveBack(int page) {
    usedPages--;
    free.addInt(page);
  }

  private void link(int older, int newer) {
    facts[older * FACTS + NEWER] = newer;
    facts[newer * FACTS + OLDER] = older;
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
    for (int oldest = oldest();
        oldest != NONE && facts[oldest * FACTS + BEGUN_NANOS] <= dueNanos && !queue.isLong();
        oldest = oldest()) {
      release(oldest);
    }
    if (usedPages == 0) {
      isBusy &= countedSinceNanos > dueNanos;
      free.clear();
      slabs.clear();
      owners.clear();
      facts = new long[0];
    } else {
      tickSoon();
    }
  }

  private int oldest() {
    return (int) facts[NONE * FACTS + NEWER];
  }
}
