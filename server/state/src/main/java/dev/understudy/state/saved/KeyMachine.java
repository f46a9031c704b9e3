package dev.understudy.state.saved;

import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.service.Service;
import dev.understudy.service.StateMachine;
import dev.understudy.service.rows.RowLimits;
import dev.understudy.service.rows.ServiceStore;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.saved.StateCheck;
import dev.understudy.state.rows.Groups;
import dev.understudy.state.rows.GuardedStore;
import dev.understudy.state.work.Invocation.Breach;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One partition of a {@code KeyState} service: a row for each key, and the latest instances of
 * large ones.
 */
public final class KeyMachine implements StateMachine {
  private static final int MAX_STATE_BYTES = 1 << 20;

  /** Counts saved bytes, so the instances take some ten times as much of the heap. */
  private static final int CACHE_BYTES = 128 << 10;

  /** What all partitions in use on a worker share, if they are many. */
  private static final int WORKER_CACHE_BYTES = 80 * CACHE_BYTES;

  /**
   * A smaller state is loaded in less time than the collector spends on an instance that is kept.
   */
  private static final int LEAST_CACHED_BYTES = 2 << 10;

  private static final int INSTANCE_BYTES = 64;
  private static final byte FORMAT = 1;
  private static final byte[] ROW = {};

  private final Service code;
  private final String service;
  private final GuardedStore store;
  private final Store seen;
  private final Groups groups;
  private final IntSupplier partitionsInUse;
  private final CheckedStates checked;
  private final BooleanSupplier checksReads;

  /** By group, the least recently used first. */
  private final Map<ByteBuffer, Loaded> cache = new LinkedHashMap<>(0, 0.75f, true);

  private long cachedBytes;
  private byte @Nullable [] savedByNew;

  /**
   * A key's instance, which has never saved.
   *
   * @param row null if the key has none
   */
  private record Loaded(byte[] group, StateMachine instance, byte @Nullable [] row) {
    int weightBytes() {
      return INSTANCE_BYTES + group.length + (row == null ? 0 : row.length);
    }
  }

  /** It must not be used after one of its methods has thrown. */
  public KeyMachine(
      Service code,
      String service,
      GuardedStore store,
      Groups groups,
      IntSupplier partitionsInUse,
      CheckedStates checked,
      BooleanSupplier checksReads) {
    this.checksReads = checksReads;
    this.checked = checked;
    this.partitionsInUse = partitionsInUse;
    this.code = code;
    this.service = service;
    this.store = store;
    seen = ServiceStore.of(store, service);
    this.groups = groups;
  }

  /** What the service saved, given a key's row. */
  public static byte[] stateIn(byte[] row) {
    Saving.requireFormat(row[0], FORMAT);
    return Arrays.copyOfRange(row, 1, row.length);
  }

  @Override
  public byte[] write(byte[] command, long wallMillis, long seed) {
    Loaded before = loadFor(command, false);
    if (before.row != null) {
      requireKept(before.row);
    }
    int erasures = store.erasures();
    byte[] result = before.instance.write(command, wallMillis, seed);
    if (store.erasures() != erasures) {
      forget(before.group);
      return result;
    }
    byte[] saved = Saving.save(before.instance);
    byte[] row = rowOf(saved);
    if (row != null) {
      Saving.requireWrittenIsKept(saved, code.open(seen));
      checked.add(service, row);
    }
    if (!Arrays.equals(row, before.row)) {
      Rows rows = groups.rows(before.group);
      if (row == null) {
        rows.delete(ROW);
      } else {
        rows.put(ROW, row);
      }
    }
    if (isWorthKeeping(row)) {
      remember(new Loaded(before.group, Saving.load(saved, code.open(seen)), row));
    } else {
      forget(before.group);
    }
    return result;
  }

  @Override
  public byte[] read(byte[] command) {
    return loadFor(command, checksReads.getAsBoolean()).instance.read(command);
  }

  private void requireNoLoss(byte[] row) {
    if (checked.take(service, row) || Saving.isStoredKept(stateIn(row), code.open(seen), true)) {
      checked.add(service, row);
    }
  }

  private void requireKept(byte[] row) {
    if (!checked.take(service, row)) {
      Saving.requireStoredIsKept(stateIn(row), code.open(seen));
    }
  }

  private Loaded loadFor(byte[] command, boolean checksLoss) {
    byte[] group = SystemGroups.keyState(code.keyOf(command, 0, command.length), service);
    Loaded known = cache.isEmpty() ? null : cache.get(ByteBuffer.wrap(group));
    if (known != null) {
      return known;
    } else if (group.length > RowLimits.MAX_KEY_BYTES) {
      throw new Breach("has a key of over 65,000 bytes");
    }
    byte[] row = groups.rows(group).get(ROW);
    if (row != null && checksLoss) {
      requireNoLoss(row);
    }
    StateMachine fresh = code.open(seen);
    Loaded loaded = new Loaded(group, row == null ? fresh : Saving.load(stateIn(row), fresh), row);
    if (isWorthKeeping(row)) {
      remember(loaded);
    }
    return loaded;
  }

  private static boolean isWorthKeeping(byte @Nullable [] row) {
    return row != null && row.length >= LEAST_CACHED_BYTES;
  }

  private void forget(byte[] group) {
    Loaded removed = cache.isEmpty() ? null : cache.remove(ByteBuffer.wrap(group));
    cachedBytes -= removed == null ? 0 : removed.weightBytes();
  }

  private byte @Nullable [] rowOf(byte[] saved) {
    if (saved.length > MAX_STATE_BYTES) {
      throw new Breach(
          "left its key with a state of over 1 MiB, which is saved whole at each write: keep so much in a Store");
    }
    return StateCheck.isNothing(code, service, saved, this::savedByNew)
        ? null
        : ByteBuffer.allocate(1 + saved.length).put(FORMAT).put(saved).array();
  }

  private byte[] savedByNew() {
    if (savedByNew == null) {
      savedByNew = Saving.save(code.open(seen));
    }
    return savedByNew;
  }

  private void remember(Loaded loaded) {
    Loaded replaced = cache.put(ByteBuffer.wrap(loaded.group), loaded);
    cachedBytes += loaded.weightBytes() - (replaced == null ? 0 : replaced.weightBytes());
    int shareBytes = WORKER_CACHE_BYTES / Math.max(1, partitionsInUse.getAsInt());
    // The latest may exceed the usual limit, but not the share of one among thousands.
    while (cachedBytes > shareBytes || (cachedBytes > CACHE_BYTES && cache.size() > 1)) {
      Iterator<Loaded> oldest = cache.values().iterator();
      cachedBytes -= oldest.next().weightBytes();
      oldest.remove();
    }
  }
}
