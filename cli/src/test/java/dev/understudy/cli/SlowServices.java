package dev.understudy.cli;

import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Services whose calls block or break a limit. Their signals are static, so tests take turns. */
final class SlowServices {
  static final Semaphore GO_ON = new Semaphore(0);
  static final BlockingQueue<Error> CAUGHT = new LinkedBlockingQueue<>();
  static final Semaphore HOARDED = new Semaphore(0);

  private SlowServices() {}

  public interface Counting {
    @Write
    long add(@Key String key);

    @Write
    long addAroundWait(@Key String key);

    @Write
    long recurse(@Key String key);

    @Write
    byte[] addAndReturnTooMuch(@Key String key);

    @Write
    long addAndLitter(@Key String key);

    @Write
    long addAfterMuchGarbage(@Key String key);

    @Write
    long addOnTwoThreads(@Key String key);

    @Write
    long fill(@Key String key);

    @Write
    long changeTwelveMebibytes(@Key String key);

    @Write
    long fillNextGroups(@Key String key);

    @Write
    long clearGroups(@Key String key);

    @Write
    long callsOfThisInstance(@Key String key);

    @Write
    long hoard(@Key String key);

    @Read
    long readWithoutEnd(@Key String key);

    @Read
    long sleep(@Key String key);
  }

  public interface Sleeping {
    @Read
    long sleep(@Key String key) throws InterruptedException;
  }

  public static final class Sleeper implements Sleeping, HeapState<Long> {
    @Override
    public long sleep(String key) throws InterruptedException {
      Thread.sleep(Long.MAX_VALUE);
      return 0;
    }

    @Override
    public Long save() {
      return 0L;
    }

    @Override
    public void load(Long state) {}
  }

  public static final class Counter implements Counting {
    private final Store store;
    private long cached = -1;
    private long calls;
    private volatile byte[] litter = {};

    public Counter(Store store) {
      this.store = store;
    }

    @Override
    public long add(String key) {
      byte[] stored = store.rows(key).get(Rows.key(0));
      cached = 1 + (cached >= 0 ? cached : stored == null ? 0 : Rows.number(stored));
      store.rows(key).put(Rows.key(0), Rows.key(cached));
      store.rows(key).put(Rows.key(1), new byte[1000]);
      return cached;
    }

    @Override
    public long addAroundWait(String key) {
      add(key);
      GO_ON.acquireUninterruptibly();
      try {
        return add(key);
      } catch (Error revoked) {
        CAUGHT.add(revoked);
        return -1;
      }
    }

    @Override
    @SuppressWarnings("InfiniteRecursion")
    public long recurse(String key) {
      return store.rows(key).get(Rows.key(0)).length + recurse(key);
    }

    @Override
    public byte[] addAndReturnTooMuch(String key) {
      add(key);
      return new byte[5 << 20];
    }

    @Override
    public long changeTwelveMebibytes(String key) {
      for (int row = 0; row < 12; row++) {
        store.rows("large").put(Rows.key(row), new byte[1 << 20]);
      }
      return add(key);
    }

    @Override
    public long addAndLitter(String key) {
      add(key);
      while (!Thread.currentThread().isInterrupted()) {
        litter = new byte[10_000];
      }
      return litter.length;
    }

    @Override
    public long hoard(String key) {
      GO_ON.acquireUninterruptibly();
      litter = new byte[64 << 20];
      HOARDED.release();
      GO_ON.acquireUninterruptibly();
      return litter.length;
    }

    /** Gives 500 more groups 64 rows each, with 6 MB of keys. */
    @Override
    public long fillNextGroups(String key) {
      long batch = add(key);
      for (long group = 500 * (batch - 1); group < 500 * batch; group++) {
        for (int row = 0; row < 64; row++) {
          store.rows("g" + group).put(Arrays.copyOf(Rows.key(row), 200), new byte[0]);
        }
      }
      return batch;
    }

    /** Returns how many rows are left in those groups. */
    @Override
    public long clearGroups(String key) {
      long[] left = {0};
      for (long group = 0; group < 1500; group++) {
        Rows rows = store.rows("g" + group);
        rows.deleteRange(Rows.key(0), Rows.key(64));
        rows.ascend(Rows.key(0), Rows.key(64), (row, value) -> ++left[0] > 0);
      }
      return left[0];
    }

    @Override
    public long addAfterMuchGarbage(String key) {
      for (int i = 0; i < 200_000; i++) {
        litter = new byte[10_000];
      }
      return add(key);
    }

    @Override
    public long addOnTwoThreads(String key) {
      add(key);
      return CompletableFuture.supplyAsync(() -> add(key), task -> new Thread(task).start()).join();
    }

    @Override
    public long fill(String key) {
      IntStream.range(2, 12).forEach(row -> store.rows(key).put(Rows.key(row), new byte[500_000]));
      return 0;
    }

    @Override
    public long callsOfThisInstance(String key) {
      return ++calls;
    }

    @Override
    public long sleep(String key) {
      while (!Thread.currentThread().isInterrupted()) {
        LockSupport.park();
      }
      return 0;
    }

    @Override
    public long readWithoutEnd(String key) {
      while (true) {
        store.rows(key).get(Rows.key(1));
      }
    }
  }

  public interface Adding {
    @Write
    long add(@Key String key);

    @Write
    long addAfterWait(@Key String key);
  }

  public static class HeapCounter implements Adding, HeapState<Long> {
    private long count;

    @Override
    public long add(String key) {
      return ++count;
    }

    @Override
    public long addAfterWait(String key) {
      GO_ON.acquireUninterruptibly();
      return add(key);
    }

    @Override
    public Long save() {
      return count;
    }

    @Override
    public void load(Long state) {
      count = state;
    }
  }

  public static final class NeverLoaded extends HeapCounter {
    static final Semaphore BEGUN = new Semaphore(0);

    private volatile byte[] litter = {};

    @Override
    public long add(String key) {
      return litter.length;
    }

    @Override
    public void load(Long state) {
      BEGUN.release();
      while (!Thread.currentThread().isInterrupted()) {
        litter = new byte[10_000];
      }
      throw new IllegalStateException("interrupted");
    }
  }
}
