package dev.understudy.state.engine;

import dev.understudy.env.Environment;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Role;
import dev.understudy.service.Service;
import dev.understudy.service.Versions;
import dev.understudy.service.schema.CodeHistory;
import dev.understudy.state.HeldBackPartitions;
import dev.understudy.state.StateSettings;
import dev.understudy.state.ids.IdAccount;
import dev.understudy.state.ids.Mode;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.machine.Position;
import dev.understudy.state.mail.BlockedKeys;
import dev.understudy.state.rows.Groups;
import dev.understudy.state.snapshot.SnapshotId;
import java.util.function.Supplier;

/** What an engine works with, and whom it tells. */
public record Host(
    Environment env, Service service, StateSettings settings, Observer observer, Events events) {

  public Host {
    service = service.usesStore() ? service : Versions.of(service);
  }

  /** What happens to attached states. */
  public interface Events extends StateEvents {
    /** The state is to be saved again if it is loaded, and otherwise to try loading. */
    default void onCheckpointSpoilt(int partition) {}

    /** A state could not be stored, perhaps for lack of room. */
    default void onNotStored() {}

    /** A call has taken the worker so long, which is more than the usual. */
    default void onLongCall(int partition, long nanos) {}

    /** A state that has ended counts as open. */
    default void onMode(int partition, Mode mode) {}

    /** The cluster's. It is asked on any thread. */
    default Role role() {
      return Role.UNKNOWN;
    }

    /** The enabled feature level. It is asked on any thread. */
    default int level() {
      return Environment.BUILD_LEVEL;
    }

    /** Request ids take so much more, or less. It is called on any thread. */
    default void onIdsChanged(long bytes) {}

    /** Whether they take more than their share of the heap. Any thread may ask. */
    default boolean hasTooManyIds() {
      return false;
    }

    /** The version of a heap service's code that the managers have enabled, if that is known. */
    default long enabledVersion() {
      return Versions.UNNAMED;
    }

    /** Whether a version has run whose codecs not every node has. It is asked on any thread. */
    default boolean mayHoldLaterRows() {
      return false;
    }

    /** That of the enabled schema. It is asked on any thread. */
    default CodeHistory lineage() {
      return CodeHistory.NONE;
    }

    /** See {@link dev.understudy.state.NodeState#checkReads}. It is asked on any thread. */
    default boolean checksReads() {
      return false;
    }

    /** Whether an added service may run, on any thread. */
    default boolean isEnabled(String service) {
      return true;
    }

    /** It is asked on any thread. */
    default BlockedKeys blockedKeys() {
      return new BlockedKeys(0, () -> false);
    }

    default HeldBackPartitions holdbacks() {
      return new HeldBackPartitions();
    }

    /** That time of a write, or the earlier one while the clocks are split. Any thread may ask. */
    default long undisputedMillis(long wallMillis) {
      return wallMillis;
    }

    /** The cluster's time, for a read. It is for the loop. */
    default long wallMillis() {
      return 0;
    }

    /** How many the cluster has. It is asked on any thread, and only for a write that sends. */
    default int partitions() {
      throw new IllegalStateException("the number of partitions is not known");
    }

    /** What the states that are stored from now on say of themselves. */
    default Owner owner() {
      return Owner.UNKNOWN;
    }

    /** Whether states that the opening has found may be used. If not, the process is stopping. */
    default boolean admits(Owner found, String where) {
      return true;
    }
  }

  /** The version of the code that a heap service's partitions are to run. It is for the loop. */
  public long enabledVersion() {
    long enabled = events.enabledVersion();
    return enabled == Versions.UNNAMED && service instanceof Versions versions
        ? versions.own()
        : enabled;
  }

  public SnapshotId identity(int partition, Position position) {
    return new SnapshotId(partition, position, true);
  }

  public PartitionMachine machine(
      Supplier<? extends Groups> groups, Position position, byte[] encodedIds) {
    return new PartitionMachine(
        service,
        settings.idWindowMillis(),
        groups,
        position,
        encodedIds,
        new IdAccount(events::onIdsChanged, events::hasTooManyIds));
  }
}
