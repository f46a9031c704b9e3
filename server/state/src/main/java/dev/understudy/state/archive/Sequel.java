package dev.understudy.state.archive;

import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.protocol.Entry;
import dev.understudy.service.Service;
import dev.understudy.service.StateMachine;
import dev.understudy.state.StateSettings;
import dev.understudy.state.ids.IdAccount;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.machine.Position;
import dev.understudy.state.rows.Groups;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What some entries make of a saved state of a service on a store. It holds only their changes, so
 * the saved rows can stream past it.
 */
public final class Sequel {
  private final Map<byte[], Changed> groups = new TreeMap<>(Arrays::compareUnsigned);
  private final PartitionMachine machine;

  /** Takes a row. */
  @FunctionalInterface
  public interface RowTaker {
    void accept(byte[] group, byte[] key, byte[] value);
  }

  /** Starts from a state's position and request ids. */
  public Sequel(Position position, byte[] ids) {
    Groups changes = name -> groups.computeIfAbsent(name, absent -> new Changed());
    machine =
        new PartitionMachine(
            new NoService(),
            StateSettings.DEFAULTS.idWindowMillis(),
            () -> changes,
            position,
            ids,
            new IdAccount(bytes -> {}));
  }

  public void apply(Entry entry) {
    machine.apply(entry);
  }

  public Position position() {
    return machine.position();
  }

  public byte[] ids() {
    return machine.encodeIds();
  }

  /** Passes on those of the saved rows that are still as they were. */
  public RowTaker kept(RowTaker taker) {
    return (group, key, value) -> {
      Changed changed = groups.get(group);
      if (changed == null || !changed.covers(key)) {
        taker.accept(group, key, value);
      }
    };
  }

  /** Gives the rows that the entries have put, in a fixed order. */
  public void giveNewRows(RowTaker taker) {
    groups.forEach(
        (name, changed) -> changed.put.forEach((key, value) -> taker.accept(name, key, value)));
  }

  private static final class Changed implements Rows {
    final TreeMap<byte[], byte[]> put = new TreeMap<>(Arrays::compareUnsigned);

    /** The last key of each range by its first. They do not overlap. */
    private final TreeMap<byte[], byte[]> deleted = new TreeMap<>(Arrays::compareUnsigned);

    boolean covers(byte[] key) {
      return put.containsKey(key) || rangeAround(key) != null;
    }

    private Map.@Nullable Entry<byte[], byte[]> rangeAround(byte[] key) {
      Map.Entry<byte[], byte[]> range = deleted.floorEntry(key);
      return range != null && Arrays.compareUnsigned(key, range.getValue()) <= 0 ? range : null;
    }

    @Override
    public void put(byte[] key, byte[] value) {
      put.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
      deleteRange(key, key);
    }

    @Override
    public void deleteRange(byte[] from, byte[] to) {
      if (Arrays.compareUnsigned(from, to) <= 0) {
        put.subMap(from, true, to, true).clear();
        Map.Entry<byte[], byte[]> low = rangeAround(from);
        Map.Entry<byte[], byte[]> high = rangeAround(to);
        deleted.subMap(from, true, to, true).clear();
        deleted.put(low == null ? from : low.getKey(), high == null ? to : high.getValue());
      }
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void ascend(byte[] from, byte[] to, Visitor visitor) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void descend(byte[] from, byte[] to, Visitor visitor) {
      throw new UnsupportedOperationException();
    }
  }

  /** Entries carry their effects. Only the first release logged calls that would have to run. */
  private static final class NoService implements Service {
    @Override
    public boolean usesStore() {
      return true;
    }

    @Override
    public StateMachine open(Store store) {
      throw new IllegalStateException("an entry holds a call without its effect");
    }

    @Override
    public byte[] schema() {
      return new byte[0];
    }

    @Override
    public Gate gate(byte[] enabledSchema, int partitions) {
      return (command, write, partition) -> "there is no service";
    }
  }
}
