package dev.understudy.state;

import dev.understudy.api.Rows;
import dev.understudy.env.Completion;
import dev.understudy.env.Environment;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An ordered key-value store on disk, shared by all partitions of a worker. No key is empty. It has
 * no log of its own: a crash keeps a prefix of the batches, with at least those written before the
 * last flush.
 *
 * <p>{@link #open} and {@link #flush} are called on the loop. All else may block, is called on the
 * store's worker, and throws {@link Failure}. Other threads may {@link #get} and {@link #scan} too.
 */
public interface DiskStore extends AutoCloseable {
  /** Opens the store. One that is too damaged to open is set aside, and starts empty. */
  void open(Environment env, Runnable ready);

  /**
   * Says, on the loop, whether the states that the opening found reach their logs. A store cannot
   * tell what a crash left from what damage cut off, so it keeps such files until then.
   */
  default void settleLeftovers(boolean mayBeNeeded) {}

  /** Makes every batch written so far durable. One flush runs at a time. */
  void flush(Completion done);

  byte @Nullable [] get(byte[] key);

  /** Visits the keys with {@code from <= key < to}. The visitor may read this store. */
  void scan(byte[] from, byte[] to, boolean descending, Rows.Visitor visitor);

  /** Whether reads have lately been waiting for the disk. */
  boolean isCold();

  /** What the cache of rows may take outside the heap. With 0, it keeps a small one on the heap. */
  default long offHeapBytes() {
    return 0;
  }

  /** Applies all of the changes, or none. */
  void write(Consumer<Batch> changes);

  /** The keys with {@code from <= key < to} as they are now, whatever is written later. */
  View view(byte[] from, byte[] to);

  /** Starts gathering rows apart from the store. This call does not block, and is for the loop. */
  Load load();

  /**
   * Sets aside a store whose writes fail as damaged, and starts one with only those ranges of it,
   * which must be readable. Open views may then only be closed.
   */
  void startOver(List<Range> kept);

  /** The keys with {@code from <= key < to}. */
  record Range(byte[] from, byte[] to) {}

  /**
   * Tries to take writes again after they have failed, keeping every batch. It may block until the
   * cause has passed. Open views may afterwards only be closed.
   */
  default void resume() {}

  /**
   * Lets go of the files, without a flush. Whoever made the store calls it, after the loop ends.
   */
  @Override
  void close();

  /** The lowest key above another. */
  static byte[] after(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** Changes that apply in order. The arrays are copied. */
  interface Batch {
    /** The key is the start of its array, and the value a part of its own. */
    void put(byte[] key, int keyLength, byte[] values, int start, int length);

    default void put(byte[] key, byte[] value) {
      put(key, key.length, value, 0, value.length);
    }

    void delete(byte[] key, int keyLength);

    default void delete(byte[] key) {
      delete(key, key.length);
    }

    /** Deletes the keys with {@code from <= key < to}. */
    void deleteRange(byte[] from, byte[] to);
  }

  /**
   * Many rows for a range of keys that is empty. It is used beside the worker, one call at a time.
   */
  interface Load {
    /** Keys must ascend. The arrays are the load's to keep. */
    void put(byte[] key, byte[] value);

    /** Does the slow part of the commit. No row may follow. */
    void seal();

    /**
     * Adds all the rows, or none, as when the store has been opened again since the load began. A
     * crash may keep them and yet lose earlier batches.
     */
    void commit();

    /** Frees what has not been committed. */
    void discard();
  }

  /** A frozen range of keys, which is read once. It may be read and closed beside the worker. */
  interface View {
    long estimatedBytes();

    /** Goes on after the key last visited, lowest first. Returns false once all were visited. */
    boolean resume(Rows.Visitor visitor);

    void close();
  }

  /** It is an error because a service must not catch it, or make it a write's result. */
  final class Failure extends Error {
    private static final long serialVersionUID = 1;

    private final boolean damage;

    public Failure(boolean damage, Throwable cause) {
      super(cause.getMessage(), cause);
      this.damage = damage;
    }

    /** Whether stored bytes are wrong. Otherwise the disk is full or failing. */
    public boolean isDamage() {
      return damage;
    }
  }
}
