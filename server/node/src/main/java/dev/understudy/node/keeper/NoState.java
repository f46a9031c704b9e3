package dev.understudy.node.keeper;

import dev.understudy.log.NodeLog;
import dev.understudy.protocol.CopyProgress;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.Role;
import dev.understudy.protocol.Room;
import dev.understudy.protocol.report.DiskUse;
import dev.understudy.state.HeldBackPartitions;
import dev.understudy.state.NodeState;
import dev.understudy.state.PartitionState;
import dev.understudy.state.ReplicatedState;
import dev.understudy.state.SpaceGauge;
import dev.understudy.state.ids.Modes;
import dev.understudy.state.mail.BlockedKeys;
import dev.understudy.state.work.ProcessDamage;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state of a {@link LogKeeper}, which holds none of any partition. */
final class NoState implements NodeState {
  private final HeldBackPartitions holdbacks = new HeldBackPartitions();
  private final NodeLog log;
  private final Supplier<DiskUse> diskUse;

  NoState(NodeLog log, Supplier<DiskUse> diskUse) {
    this.log = log;
    this.diskUse = diskUse;
  }

  /** Any other answer would have writes dropped for good, where a full log only puts them off. */
  @Override
  public Room room() {
    return Room.ENOUGH;
  }

  @Override
  public DiskUse diskUse() {
    return diskUse.get();
  }

  @Override
  public List<Integer> partitions() {
    return List.of();
  }

  @Override
  public PartitionState partition(int partition) {
    throw new UnsupportedOperationException("no call runs here");
  }

  @Override
  public ReplicatedState replicated(int number) {
    return new NoPartitionState(log, number, this::hasRoomForEarlierEntries);
  }

  private boolean hasRoomForEarlierEntries() {
    DiskUse use = diskUse();
    return use.usedBytes() < use.capacityBytes() / 4 * 3;
  }

  @Override
  public void onStream(int stream, PartitionRanges partitions) {}

  @Override
  public void remove(int partition) {}

  @Override
  public void onSchema(byte[] enabledSchema) {}

  @Override
  public void onRegistered(
      int partitions, LongSupplier wallMillis, LongUnaryOperator undisputedMillis) {}

  @Override
  public int idWindowMillis() {
    return 0;
  }

  @Override
  public boolean hasTooManyIds() {
    return false;
  }

  @Override
  public long mostIdBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public long idBytes() {
    return 0;
  }

  @Override
  public boolean isSaturated() {
    return false;
  }

  @Override
  public boolean isFailing() {
    return false;
  }

  @Override
  public long queueNanos() {
    return 0;
  }

  @Override
  public long stalledNanos() {
    return 0;
  }

  @Override
  public @Nullable ProcessDamage processDamage() {
    return null;
  }

  @Override
  public void observeWriteLatency(long nanos) {}

  @Override
  public SpaceGauge space() {
    throw new UnsupportedOperationException("only the log takes space");
  }

  @Override
  public HeldBackPartitions holdbacks() {
    return holdbacks;
  }

  @Override
  public BlockedKeys blockedKeys() {
    throw new UnsupportedOperationException("no message passes here");
  }

  @Override
  public List<CopyProgress> copies() {
    return List.of();
  }

  @Override
  public List<Integer> restoring() {
    return List.of();
  }

  @Override
  public Modes modes() {
    return new Modes();
  }

  @Override
  public long modeChanges() {
    return 0;
  }

  @Override
  public void onRole(Role role) {}

  @Override
  public Role role() {
    return Role.UNKNOWN;
  }

  @Override
  public long copiesReceived() {
    return 0;
  }

  @Override
  public long bytesReceived() {
    return 0;
  }

  @Override
  public void listen(Listener listener) {}
}
