package dev.understudy.state.disk;

import dev.understudy.api.Rows;
import dev.understudy.api.Text;
import dev.understudy.state.DiskStore;
import dev.understudy.state.cache.Group;
import dev.understudy.state.cache.RowCache;
import dev.understudy.state.cache.Scan;
import dev.understudy.state.cache.Stretch;
import dev.understudy.state.rows.Groups;
import dev.understudy.state.rows.Miss;
import dev.understudy.state.rows.Words;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One partition's rows: its {@link RowCache} over the disk store. A row that changes again before
 * it is written back costs the store nothing.
 */
final class CachedRows implements Groups {
  /** What a call's first read of a range takes. Each further one takes four times as many. */
  private static final int FIRST_ROWS = 32;

  private static final int MOST_ROWS = 512;

  /** A call that reads more of the store leaves the rest uncached, and so displaces little. */
  private static final int MOST_KEPT_BYTES = 1 << 20;

  private static final int MOST_KEPT_READS = 64;

  /** A read that failed, which the service may have caught. */
  DiskStore.@Nullable Failure failure;

  /** Whether the running call may be ended by a {@link Miss}. */
  boolean mayMiss;

  final RowCache cache;
  private final Fetches fetches;
  private final StoredRows stored;

  /** What has been read for the running call. The cache learns it afterwards. */
  private @Nullable List<Stretch> fetched;

  private long fetchedBytes;
  private int nextRows = FIRST_ROWS;

  CachedRows(RowCache cache, StoredRows stored, Fetches fetches) {
    this.cache = cache;
    this.stored = stored;
    this.fetches = fetches;
  }

  /** About what a write-back would write. */
  long dirtyBytes() {
    return cache.dirtyBytes() + stored.deletedBytes();
  }

  void addChangesTo(DiskStore.Batch batch) {
    learnFetched();
    stored.addDeletionsTo(batch);
    cache.addChangesTo(batch, stored::prefixOf);
  }

  void onWrittenBack() {
    cache.onWrittenBack();
    stored.onWrittenBack();
  }

  /** Gives the cache's room back, with all changes. */
  void forget() {
    fetched = null;
    cache.forget();
  }

  void afterCall() {
    mayMiss = false;
    nextRows = FIRST_ROWS;
    learnFetched();
  }

  private void learnFetched() {
    if (fetched != null) {
      fetched.forEach(cache::learn);
      fetched = null;
      fetchedBytes = 0;
    }
  }

  /** What has been fetched of a key, or with {@code below} of the keys just under it. */
  private @Nullable Stretch fetchedAt(Group group, byte[] key, boolean below) {
    for (int i = fetched == null ? -1 : fetched.size() - 1; fetched != null && i >= 0; i--) {
      if (fetched.get(i).covers(group.name(), key, below)) {
        return fetched.get(i);
      }
    }
    return null;
  }

  private Stretch fetch(Supplier<Stretch> read) {
    if (mayMiss && stored.exists() && fetches.areWorthWaitingFor()) {
      throw new Fetch(read);
    }
    try {
      return keep(read.get());
    } catch (DiskStore.Failure e) {
      failure = e;
      throw e;
    }
  }

  private Stretch keep(Stretch stretch) {
    fetched = fetched == null ? new ArrayList<>() : fetched;
    if (fetched.size() < MOST_KEPT_READS && fetchedBytes < MOST_KEPT_BYTES) {
      fetched.add(stretch);
      stretch.values().forEach(value -> fetchedBytes += value.length);
    }
    return stretch;
  }

  /** Its partition is parked until it has ended, so nothing changes what it reads. */
  private final class Fetch extends Miss {
    private static final long serialVersionUID = 1;

    private final transient Supplier<Stretch> read;
    private final int rowsOfRerun = nextRows;
    private transient @Nullable Stretch result;

    Fetch(Supplier<Stretch> read) {
      this.read = read;
    }

    @Override
    public void fetch(Runnable done) {
      fetches.start(() -> result = read.get(), done);
    }

    @Override
    public void deliver() {
      nextRows = rowsOfRerun;
      if (result != null) {
        keep(result);
      }
    }
  }

  @Override
  public Rows rows(byte[] name) {
    return new GroupRows(cache.group(name));
  }

  private final class GroupRows implements Rows {
    private final Group group;

    GroupRows(Group group) {
      this.group = group;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      byte[] value = cache.get(group, key);
      if (value != RowCache.UNKNOWN) {
        return value;
      }
      Stretch stretch = fetchedAt(group, key, false);
      if (stretch == null) {
        byte[] own = key.clone();
        stretch = fetch(() -> stored.get(group, own));
      }
      int row = Collections.binarySearch(stretch.keys(), key, Words::compare);
      return row < 0 ? null : stretch.values().get(row).clone();
    }

    @Override
    public void put(byte[] key, byte[] value) {
      put(key, Text.view(value, 0, value.length));
    }

    @Override
    public void put(byte[] key, Text value) {
      cache.put(group, key, value);
    }

    @Override
    public void delete(byte[] key) {
      if (cache.delete(group, key) && !fetches.areWorthWaitingFor()) {
        fetch(() -> stored.last(group, key.clone()));
        learnFetched();
      }
    }

    @Override
    public void deleteRange(byte[] from, byte[] to) {
      if (Words.compare(from, to) <= 0) {
        learnFetched();
        byte[] end = DiskStore.after(to);
        cache.clear(group, from, end);
        stored.deleteRange(group.name(), from.clone(), end);
      }
    }

    @Override
    public void ascend(byte[] from, byte[] to, Visitor visitor) {
      scan(from, DiskStore.after(to), false, visitor);
    }

    @Override
    public void descend(byte[] from, byte[] to, Visitor visitor) {
      scan(from, DiskStore.after(to), true, visitor);
    }

    private void scan(byte[] from, byte[] end, boolean descending, Visitor visitor) {
      Scan scan = new Scan(group, from, end, descending);
      Gaps gaps = null;
      while (scan.hasMore()) {
        cache.step(scan);
        for (int i = 0; i < scan.rows.size(); i += 2) {
          if (!visitor.visit(scan.rows.get(i), scan.rows.get(i + 1))) {
            return;
          }
        }
        Scan.Unknown unknown = scan.unknown();
        if (unknown != null) {
          gaps = gaps == null ? new Gaps(group, from, end, descending) : gaps;
          if (!gaps.visit(unknown, visitor)) {
            return;
          }
        }
      }
    }
  }

  /** Fills in what the cache does not know of one scan. One read mostly serves many gaps. */
  private final class Gaps {
    private final Group group;
    private final byte[] from;
    private final byte[] end;
    private final boolean descending;
    private @Nullable Stretch last;

    Gaps(Group group, byte[] from, byte[] end, boolean descending) {
      this.group = group;
      this.from = from;
      this.end = end;
      this.descending = descending;
    }

    /** Returns whether the visitor wants more. */
    boolean visit(Scan.Unknown gap, Rows.Visitor visitor) {
      byte[] low = gap.from();
      byte[] high = gap.end();
      while (low != null && Words.compare(low, high) < 0) {
        Stretch stretch = stretchAt(descending ? high : low);
        int first = lowerBound(stretch, low);
        int count = lowerBound(stretch, high) - first;
        for (int i = 0; i < count; i++) {
          int row = first + (descending ? count - 1 - i : i);
          if (!visitor.visit(stretch.keys().get(row).clone(), stretch.values().get(row).clone())) {
            return false;
          }
        }
        if (descending) {
          high = stretch.from();
        } else {
          low = stretch.end();
        }
      }
      return true;
    }

    private Stretch stretchAt(byte[] position) {
      Stretch stretch = last;
      if (stretch == null || !stretch.covers(group.name(), position, descending)) {
        stretch = fetchedAt(group, position, descending);
      }
      if (stretch == null) {
        byte[] low = (descending ? from : position).clone();
        byte[] high = (descending ? position : end).clone();
        int rows = nextRows;
        nextRows = Math.min(MOST_ROWS, 4 * rows);
        stretch = fetch(() -> stored.scan(group, low, high, descending, rows));
      }
      last = stretch;
      return stretch;
    }
  }

  private static int lowerBound(Stretch stretch, byte[] key) {
    int found = Collections.binarySearch(stretch.keys(), key, Words::compare);
    return found >= 0 ? found : ~found;
  }
}
