package dev.understudy.state.archive;

import dev.understudy.api.Store;
import dev.understudy.protocol.Entry;
import dev.understudy.service.Service;
import dev.understudy.service.StateMachine;
import dev.understudy.state.StateSettings;
import dev.understudy.state.ids.IdAccount;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.machine.Position;
import dev.understudy.state.rows.Groups;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What some entries make of a saved state of a service on a store. It holds only their changes, so
 * the saved rows can stream past it.
 */
public final class ChangesSinceSave {
  /** About what a group or a change takes on the heap, beyond its bytes. */
  public static final int OVERHEAD_BYTES = 200;

  private final Map<byte[], ChangedRows> groups = new TreeMap<>(Arrays::compareUnsigned);
  private final PartitionMachine machine;
  private long weightBytes;

  /** Takes a row. */
  @FunctionalInterface
  public interface RowTaker {
    void accept(byte[] group, byte[] key, byte[] value);
  }

  /** Starts from a state's position and request ids. */
  public ChangesSinceSave(Position position, byte[] ids) {
    machine = machineAt(position, ids, name -> groups.computeIfAbsent(name, this::newGroup));
  }

  private ChangedRows newGroup(byte[] name) {
    weigh(name.length);
    return new ChangedRows(this::weigh);
  }

  private void weigh(int bytes) {
    weightBytes += OVERHEAD_BYTES + bytes;
  }

  /** Its changes take no more of the heap. */
  public long weightBytes() {
    return weightBytes;
  }

  /** Gives its changes, and goes on as if the saved rows had them. */
  public Patches takeChanges() {
    List<Patch> put = new ArrayList<>();
    List<Patch> deleted = new ArrayList<>();
    groups.forEach(
        (name, changed) -> {
          changed.forEachPut((key, value) -> put.add(Patch.of(name, key, key, value)));
          changed.forEachDeleted((first, last) -> deleted.add(Patch.of(name, first, last, null)));
        });
    groups.clear();
    weightBytes = 0;
    return Patches.overlay(Patches.of(put), Patches.of(deleted));
  }

  /** What applies entries to those ids, and hands on their changes. */
  public static PartitionMachine machineAt(Position position, byte[] ids, Groups changes) {
    return new PartitionMachine(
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
      ChangedRows changed = groups.get(group);
      if (changed == null || !changed.covers(key)) {
        taker.accept(group, key, value);
      }
    };
  }

  /** Gives the rows that the entries have put, in a fixed order. */
  public void giveNewRows(RowTaker taker) {
    groups.forEach(
        (name, changed) -> changed.forEachPut((key, value) -> taker.accept(name, key, value)));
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
