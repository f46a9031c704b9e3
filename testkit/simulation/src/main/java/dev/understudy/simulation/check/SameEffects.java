package dev.understudy.simulation.check;

import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.emulator.SeededRandom;
import dev.understudy.service.ForwardingMachine;
import dev.understudy.service.Service;
import dev.understudy.service.WrappedService;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A service must change its state alike on every replica, also where no result shows it yet. This
 * wraps one, digests what each write does to the state, and names the first write that differs.
 */
public final class SameEffects {
  /** A heap state is saved after each write. One that is larger is saved after only some. */
  private static final int SAVED_BYTES_PER_WRITE = 64 << 10;

  private final Map<Long, Long> effects = new HashMap<>();
  private final Function<byte[], String> describe;
  private final Verdicts verdicts;

  public SameEffects(Function<byte[], String> describe, Verdicts verdicts) {
    this.describe = describe;
    this.verdicts = verdicts;
  }

  /** The service for one process. The judge runs an action on the world's thread. */
  public Service watched(Service service, String process, Consumer<Runnable> judge) {
    return new WrappedService(
        service, store -> new Watched(service, new WatchedStore(store), process, judge));
  }

  private void compare(String process, byte[] command, long write, long effect) {
    Long known = effects.putIfAbsent(write, effect);
    if (known != null && known != effect) {
      verdicts.broken(
          "divergence",
          -1,
          "replicas first differ at "
              + describe.apply(command)
              + ", which left another state on "
              + process
              + ". Do save and load cover all of the state? Does the service read the real clock, or use randomness or a static field of its own?");
    }
  }

  /** Sums bytes in any order, because equal hash maps may list their entries differently. */
  private static final class Digest extends OutputStream {
    long sum;
    long bytes;

    @Override
    public void write(int value) {
      sum += SeededRandom.mix(0, value & 0xFF);
      bytes++;
    }
  }

  private final class Watched extends ForwardingMachine {
    private final WatchedStore store;
    private final String process;
    private final Consumer<Runnable> judge;
    private long savedBytes;

    Watched(Service service, WatchedStore store, String process, Consumer<Runnable> judge) {
      super(service.open(store));
      this.store = store;
      this.process = process;
      this.judge = judge;
    }

    @Override
    public byte[] write(byte[] command, long wallMillis, long seed) {
      store.changes = 0;
      byte[] result = super.write(command, wallMillis, seed);
      long write = SeededRandom.mix(SeededRandom.mix(seed, wallMillis), Arrays.hashCode(command));
      if (write % (1 + savedBytes / SAVED_BYTES_PER_WRITE) == 0) {
        long effect = store.changes + heapDigest();
        judge.accept(() -> compare(process, command, write, effect));
      }
      return result;
    }

    private long heapDigest() {
      Digest digest = new Digest();
      try {
        save(new DataOutputStream(digest));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
      savedBytes = digest.bytes;
      return digest.sum;
    }
  }

  /** Sums the changes that pass through it. */
  private static final class WatchedStore implements Store {
    private final Store store;
    long changes;

    WatchedStore(Store store) {
      this.store = store;
    }

    @Override
    public Rows rows(String group) {
      return new WatchedRows(store.rows(group), group.hashCode());
    }

    private final class WatchedRows implements Rows {
      private final Rows rows;
      private final int group;

      WatchedRows(Rows rows, int group) {
        this.rows = rows;
        this.group = group;
      }

      @Override
      public byte @Nullable [] get(byte[] key) {
        return rows.get(key);
      }

      @Override
      public void put(byte[] key, byte[] value) {
        changes +=
            SeededRandom.mix(SeededRandom.mix(group, Arrays.hashCode(key)), Arrays.hashCode(value));
        rows.put(key, value);
      }

      @Override
      public void delete(byte[] key) {
        changes += SeededRandom.mix(group, Arrays.hashCode(key));
        rows.delete(key);
      }

      @Override
      public void deleteRange(byte[] from, byte[] to) {
        changes -=
            SeededRandom.mix(SeededRandom.mix(group, Arrays.hashCode(from)), Arrays.hashCode(to));
        rows.deleteRange(from, to);
      }

      @Override
      public void ascend(byte[] from, byte[] to, Visitor visitor) {
        rows.ascend(from, to, visitor);
      }

      @Override
      public void descend(byte[] from, byte[] to, Visitor visitor) {
        rows.descend(from, to, visitor);
      }
    }
  }
}
