package dev.understudy.workload.check;

import dev.understudy.api.Rows;
import dev.understudy.service.encoding.Names;
import dev.understudy.service.encoding.ScopedName;
import dev.understudy.service.events.EventWriter;
import dev.understudy.service.rows.KeyedStore;
import dev.understudy.service.rows.RowLimits;
import dev.understudy.service.rows.SystemGroups;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A store on the heap that is cheap to copy, for trying out orders of one key's writes. */
final class ModelStore implements KeyedStore {
  private final TreeMap<byte[], TreeMap<byte[], byte[]>> groups = new TreeMap<>(Arrays::compare);
  private final String owner;
  private final List<Deliveries.Sent> sent = new ArrayList<>(0);
  private long hash;
  private long readMillis;
  private boolean wasAskedTheTime;

  ModelStore(String key) {
    owner = key;
  }

  ModelStore copy() {
    ModelStore copy = new ModelStore(owner);
    groups.forEach((name, rows) -> copy.groups.put(name, new TreeMap<>(rows)));
    copy.hash = hash;
    return copy;
  }

  /** Equal for equal contents. */
  long hash() {
    return hash;
  }

  int size() {
    return groups.values().stream().mapToInt(Map::size).sum();
  }

  static long hash(long seed, byte[] bytes) {
    long hash = seed;
    for (byte next : bytes) {
      hash = (hash ^ next) * 0x100000001B3L;
    }
    return Prefix.scramble(hash + bytes.length);
  }

  @Override
  public byte[] key() {
    return owner.getBytes(StandardCharsets.UTF_8);
  }

  /** No call can read events, so orders that differ only in them lead to the same state. */
  @Override
  public void emit(byte[] event, long keepMillis, long wallMillis, long seed) {
    EventWriter.requireFits(key(), event);
  }

  @Override
  public long readMillis() {
    wasAskedTheTime = true;
    return readMillis;
  }

  /** Whether a read comes out right. If it asks the clock, it must do so at one of those times. */
  boolean holdsAtSomeTime(Supplier<LongStream> times, BooleanSupplier read) {
    wasAskedTheTime = false;
    boolean holds = holdsAt(0, read);
    long[] known = wasAskedTheTime ? times.get().toArray() : new long[0];
    return known.length == 0 ? holds : LongStream.of(known).anyMatch(each -> holdsAt(each, read));
  }

  private boolean holdsAt(long millis, BooleanSupplier read) {
    readMillis = millis;
    return read.getAsBoolean();
  }

  @Override
  public void send(byte[] to, byte[] call) {
    sent.add(new Deliveries.Sent(new String(to, StandardCharsets.UTF_8), ByteBuffer.wrap(call)));
  }

  @Override
  public void eraseKeyIn(String service) {
    for (byte[] group : List.copyOf(groups.keySet())) {
      SystemGroups.OfKey parsed = SystemGroups.parse(group);
      for (byte[] row : List.copyOf(Objects.requireNonNull(groups.get(group)).keySet())) {
        if (service.equals(serviceOf(group, parsed, row))) {
          system(group).delete(row);
        }
      }
    }
  }

  /** The due index and the counts are the partition's, and no call reads them. */
  private static @Nullable String serviceOf(
      byte[] group, SystemGroups.@Nullable OfKey owner, byte[] row) {
    if (owner == null) {
      return SystemGroups.spaceOf(group) == null ? ScopedName.decode(group).service() : null;
    }
    return owner.isShared() && ScopedName.isPrefixed(row)
        ? ScopedName.decode(row).service()
        : owner.service();
  }

  /** What has been sent since this was last asked. */
  List<Deliveries.Sent> takeSent() {
    List<Deliveries.Sent> taken = List.copyOf(sent);
    sent.clear();
    return taken;
  }

  @Override
  public Rows rows(String group) {
    return system(Names.encode(group));
  }

  @Override
  public Rows system(byte[] group) {
    RowLimits.requireGroup(group.length);
    TreeMap<byte[], byte[]> rows =
        groups.computeIfAbsent(group, name -> new TreeMap<>(Arrays::compareUnsigned));
    return new Rows() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        RowLimits.requireKey(key.length);
        byte[] value = rows.get(key);
        return value == null ? null : value.clone();
      }

      @Override
      public void put(byte[] key, byte[] value) {
        RowLimits.requireRow(key.length, value.length);
        hash += rowHash(key, value) - rowHash(key, rows.put(key.clone(), value.clone()));
      }

      @Override
      public void deleteRange(byte[] from, byte[] to) {
        RowLimits.requireKey(Math.max(from.length, to.length));
        Rows.super.deleteRange(from, to);
      }

      @Override
      public void delete(byte[] key) {
        RowLimits.requireKey(key.length);
        hash -= rowHash(key, rows.remove(key));
      }

      @Override
      public void ascend(byte[] from, byte[] to, Visitor visitor) {
        visit(range(from, to), visitor);
      }

      @Override
      public void descend(byte[] from, byte[] to, Visitor visitor) {
        visit(range(from, to).descendingMap(), visitor);
      }

      private NavigableMap<byte[], byte[]> range(byte[] from, byte[] to) {
        return Arrays.compareUnsigned(from, to) > 0
            ? Collections.emptyNavigableMap()
            : rows.subMap(from, true, to, true);
      }

      private long rowHash(byte[] key, byte @Nullable [] value) {
        return value == null ? 0 : hash(hash(Arrays.hashCode(group), key), value);
      }
    };
  }

  private static void visit(Map<byte[], byte[]> rows, Rows.Visitor visitor) {
    for (Map.Entry<byte[], byte[]> row : rows.entrySet()) {
      if (!visitor.visit(row.getKey().clone(), row.getValue().clone())) {
        return;
      }
    }
  }
}
