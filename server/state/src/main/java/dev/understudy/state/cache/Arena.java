package dev.understudy.state.cache;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The memory in which one worker's {@link RowCache}s keep their pages. Blocks are cut from the
 * newest segment, and room is made by emptying the oldest, whose most wanted pages move to the
 * newest. So nothing fragments, and the collector has no object to trace for a row or a group.
 *
 * <p>A call that runs aside reads its partition's pages while the worker moves them, so every use
 * holds this object's lock.
 */
public final class Arena {
  /** What a page gets when it is used. A backup's get 1, so that they go first. */
  static final int FULL_CREDIT = 15;

  private static final int OFFSET_BITS = 16;
  private static final int LARGEST_SEGMENT_BYTES = Page.ALIGNMENT << OFFSET_BITS;
  private static final int LARGEST_HEAP_SEGMENT_BYTES = 64 << 10;
  private static final int SMALLEST_SEGMENT_BYTES = 4 << 10;

  /** Addresses are positive ints, and some are left for going over the limit. */
  private static final int MOST_SEGMENTS = 24 << 10;

  private static final int LONGEST_RENT_ROUNDS = 16;
  private static final int LEAST_SEGMENTS = 16;
  private static final int LARGEST_PAGE_BYTES = 8 << 10;
  private static final long MOST_OUTSIZE_BYTES = 16 << 20;

  /** Segments are mapped this many at a time, so that they can lie in huge pages. */
  private static final int SEGMENTS_IN_A_CHUNK = 8;

  /**
   * As a divisor of the limit. Wanted pages come to lie side by side, and this much room lets them
   * pass the oldest end without any being dropped.
   */
  private static final int RESERVE_SHARE = 8;

  /** At the limit each frees a quarter of itself or more. A call may be waiting behind them. */
  private static final int EMPTIED_AT_ONCE = 6;

  /** A head and some twenty slots. */
  private static final int WARMED_BYTES = 7 * Page.LINE_BYTES;

  /** A page is split when its entries would take more. */
  final int pageBytes;

  final ByteBuffer scratch;

  private final byte[] staging;
  private final boolean isOffHeap;
  private final int segmentBytes;
  private final int segmentLimit;
  private final long outsizeLimitBytes;

  /** By number, from 1. */
  private final List<@Nullable Segment> segments = new ArrayList<>();

  private final ArrayDeque<Integer> unusedNumbers = new ArrayDeque<>();
  private final ArrayDeque<Segment> inUse = new ArrayDeque<>();
  private final ArrayDeque<Segment> spare = new ArrayDeque<>();

  /** Blocks too large for a segment. Each has an array of its own. */
  private final ArrayDeque<Segment> outsize = new ArrayDeque<>();

  /** By number, from 1. No number is used twice, so a closed cache's pages need not be visited. */
  private final List<@Nullable RowCache> owners = new ArrayList<>();

  private long liveBytes;
  private long outsizeBytes;
  private int emptied;
  private boolean hasGrown;

  record Block(ByteBuffer memory, int base, int size, int address) {}

  private static final class Segment {
    final int number;
    final ByteBuffer memory;
    int usedBytes;

    Segment(int number, ByteBuffer memory) {
      this.number = number;
      this.memory = memory;
    }
  }

  /** It takes memory only as it needs it, and exceeds the limit only for dirty rows. */
  public Arena(long limitBytes, boolean isOffHeap) {
    this.isOffHeap = isOffHeap;
    int largest = isOffHeap ? LARGEST_SEGMENT_BYTES : LARGEST_HEAP_SEGMENT_BYTES;
    long fitting = Long.highestOneBit(limitBytes / LEAST_SEGMENTS);
    segmentBytes = (int) Math.max(SMALLEST_SEGMENT_BYTES, Math.min(largest, fitting));
    segmentLimit = (int) Math.max(2, Math.min(MOST_SEGMENTS, limitBytes / segmentBytes));
    pageBytes = Math.min(LARGEST_PAGE_BYTES, segmentBytes / 8);
    outsizeLimitBytes = Math.min(MOST_OUTSIZE_BYTES, limitBytes / 8);
    scratch = newMemory(2 * pageBytes);
    staging = new byte[segmentBytes / 16];
    segments.add(null);
    owners.add(null);
  }

  /** What the pages take now. */
  public synchronized long usedBytes() {
    return (long) inUse.size() * segmentBytes + outsizeBytes;
  }

  int register(RowCache owner) {
    owners.add(owner);
    return owners.size() - 1;
  }

  /** Frees all of an owner's pages. */
  void unregister(int owner, long itsBytes) {
    owners.set(owner, null);
    liveBytes -= itsBytes;
  }

  /** An array through which a value of that length can pass. */
  byte[] staging(int length) {
    return length <= staging.length ? staging : new byte[length];
  }

  Page page(int address) {
    ByteBuffer memory = Objects.requireNonNull(segments.get(address >>> OFFSET_BITS)).memory;
    return new Page(memory, (address & ((1 << OFFSET_BITS) - 1)) * Page.ALIGNMENT, address);
  }

  /** Reads the start of a page into the processor's cache. The caller must keep the sum. */
  int warm(int address) {
    ByteBuffer memory = Objects.requireNonNull(segments.get(address >>> OFFSET_BITS)).memory;
    int base = (address & ((1 << OFFSET_BITS) - 1)) * Page.ALIGNMENT;
    int sum = 0;
    for (int at = base; at < Math.min(base + WARMED_BYTES, memory.limit()); at += Page.LINE_BYTES) {
      sum += memory.get(at);
    }
    return sum;
  }

  /** It moves no page, so views stay valid until {@link #trim}. */
  Block allocate(int leastBytes) {
    int size = (leastBytes + Page.ALIGNMENT - 1) & -Page.ALIGNMENT;
    Segment segment = inUse.peekLast();
    if (size > segmentBytes / 4) {
      segment = newSegment(ByteBuffer.allocate(size));
      outsize.add(segment);
      outsizeBytes += size;
      hasGrown = true;
    } else if (segment == null || segment.usedBytes + size > segmentBytes) {
      segment = takeSpare();
      inUse.add(segment);
      hasGrown = true;
    }
    int base = segment.usedBytes;
    segment.usedBytes += size;
    liveBytes += size;
    return new Block(segment.memory, base, size, addressOf(segment, base));
  }

  void free(Page page) {
    liveBytes -= page.size();
    page.disown();
  }

  private static int addressOf(Segment segment, int base) {
    return segment.number << OFFSET_BITS | base / Page.ALIGNMENT;
  }

  private Segment takeSpare() {
    if (spare.isEmpty()) {
      int count = isOffHeap && segmentLimit >= 8 * SEGMENTS_IN_A_CHUNK ? SEGMENTS_IN_A_CHUNK : 1;
      ByteBuffer chunk = newMemory(count * segmentBytes);
      for (int part = 0; part < count; part++) {
        spare.add(newSegment(chunk.slice(part * segmentBytes, segmentBytes)));
      }
    }
    return spare.remove();
  }

  private ByteBuffer newMemory(int bytes) {
    return isOffHeap ? ByteBuffer.allocateDirect(bytes) : ByteBuffer.allocate(bytes);
  }

  private Segment newSegment(ByteBuffer memory) {
    if (unusedNumbers.isEmpty()) {
      if (segments.size() > Short.MAX_VALUE) {
        throw new IllegalStateException("the cache of rows has run out of addresses");
      }
      unusedNumbers.add(segments.size());
      segments.add(null);
    }
    Segment segment = new Segment(unusedNumbers.remove(), memory);
    segments.set(segment.number, segment);
    return segment;
  }

  /** Makes up for what has been allocated. No view of a page may be used afterwards. */
  void trim() {
    if (!hasGrown) {
      return;
    }
    for (int left = outsize.size(); left > 0 && outsizeBytes > outsizeLimitBytes; left--) {
      release(outsize.remove());
    }
    for (int left = Math.min(EMPTIED_AT_ONCE, inUse.size() - 1); left > 0; left--) {
      boolean isSparse =
          inUse.size() > LEAST_SEGMENTS && liveBytes < (long) inUse.size() * segmentBytes / 2;
      if (inUse.size() >= segmentLimit) {
        empty(inUse.remove(), 1, segmentBytes / 4 * 3);
      } else if (isSparse) {
        empty(inUse.remove(), 0, segmentBytes);
      } else if (inUse.size() >= segmentLimit - segmentLimit / RESERVE_SHARE) {
        empty(inUse.remove(), 1, segmentBytes);
      }
    }
    hasGrown = false;
  }

  private void release(Segment large) {
    Page page = page(addressOf(large, 0));
    RowCache owner = owners.get(page.owner());
    if (owner != null && page.isDirty()) {
      outsize.add(large);
      return;
    } else if (owner != null) {
      owner.shed(page);
    }
    outsizeBytes -= large.usedBytes;
    segments.set(large.number, null);
    unusedNumbers.add(large.number);
  }

  /** A miss costs about the same whatever it reads, so small pages pay less often. */
  private boolean isRentDue(Page page) {
    int rounds = Math.min(LONGEST_RENT_ROUNDS, pageBytes / 2 / page.size());
    return rounds <= 1 || (((page.hash() + emptied) * 0x9E3779B9) >>> 16) < (1 << 16) / rounds;
  }

  /** Keeps the pages that can pay the rent, those with most credit first, up to so many bytes. */
  private void empty(Segment oldest, int rent, int keptBytes) {
    emptied++;
    List<Page> pages = new ArrayList<>();
    int[] room = new int[FULL_CREDIT + 1];
    for (int base = 0; base < oldest.usedBytes; ) {
      Page page = new Page(oldest.memory, base, addressOf(oldest, base));
      base += page.size();
      if (owners.get(page.owner()) != null) {
        pages.add(page);
        room[page.credit()] += page.size();
      }
    }
    int left = keptBytes;
    for (int credit = FULL_CREDIT; credit >= 0; credit--) {
      room[credit] = credit < rent ? 0 : Math.min(room[credit], left);
      left -= room[credit];
    }
    for (Page page : pages) {
      RowCache owner = Objects.requireNonNull(owners.get(page.owner()));
      int credit = page.credit();
      page.setCredit(isRentDue(page) ? Math.max(0, credit - rent) : credit);
      if (room[credit] >= page.size()) {
        room[credit] -= page.size();
        owner.move(page);
      } else {
        owner.shed(page);
      }
    }
    oldest.usedBytes = 0;
    spare.addFirst(oldest);
  }
}
