package dev.understudy.node.keeper;

import dev.understudy.env.Address;
import dev.understudy.log.NodeLog;
import dev.understudy.log.PartitionLog;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.state.Donors;
import dev.understudy.state.ReplicatedState;
import dev.understudy.state.Stop;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.machine.Position;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A state that never exists, and for which no copy ever comes. Its shelved log has the entries that
 * it fetches from before its own began.
 */
final class NoPartitionState implements ReplicatedState {
  private final NodeLog log;
  private final int partition;
  private final BooleanSupplier hasRoomForEarlierEntries;

  NoPartitionState(NodeLog log, int partition, BooleanSupplier hasRoomForEarlierEntries) {
    this.log = log;
    this.partition = partition;
    this.hasRoomForEarlierEntries = hasRoomForEarlierEntries;
  }

  private static IllegalStateException absent() {
    return new IllegalStateException("a log keeper has no state");
  }

  @Override
  public boolean exists() {
    return false;
  }

  @Override
  public long appliedIndex() {
    return 0;
  }

  @Override
  public void listParts(List<Object> found) {}

  @Override
  public boolean isBusy() {
    return false;
  }

  @Override
  public boolean isBehind() {
    return false;
  }

  @Override
  public void apply(Entry entry) {
    throw absent();
  }

  @Override
  public void apply(Entries run) {
    throw absent();
  }

  @Override
  public @Nullable Stop stop() {
    return null;
  }

  @Override
  public boolean resume() {
    return false;
  }

  @Override
  public void awaitPeer() {}

  @Override
  public void checkpoint() {}

  @Override
  public void export(long minIndex, Consumer<Snapshots.@Nullable Export> then) {
    then.accept(null);
  }

  @Override
  public void exportRecoverable(Consumer<Snapshots.@Nullable Export> then) {
    then.accept(null);
  }

  @Override
  public void copy(long minIndex, Supplier<List<Address>> sources, boolean urgent) {}

  @Override
  public boolean isCopyRefused() {
    return false;
  }

  @Override
  public void repair(Supplier<List<Address>> sources, Runnable done) {}

  @Override
  public void cancelRepair() {}

  @Override
  public void mend(Donors donors) {}

  @Override
  public void discard() {}

  @Override
  public void startEmpty() {}

  @Override
  public void shelve(long baseIndex, long baseTerm) {
    throw absent();
  }

  @Override
  public void shelveState() {}

  @Override
  public long shelvedIndex() {
    PartitionLog shelf = log.shelved(partition);
    if (shelf == null || shelf.unreadIndex() != 0) {
      return -1;
    } else if (!hasRoomForEarlierEntries.getAsBoolean()) {
      // New writes need the room more. The empty shelf still shows that entries are missing.
      shelf.truncateAfter(shelf.baseIndex());
      return -1;
    }
    return shelf.baseIndex();
  }

  @Override
  public void joinShelved() {
    log.joinShelved(partition);
  }

  @Override
  public @Nullable Position recoverableEnd() {
    return null;
  }

  @Override
  public boolean hasUnreadRows() {
    return false;
  }

  @Override
  public boolean isInLog() {
    return false;
  }

  @Override
  public void recover() {}

  @Override
  public void finishErasing(Runnable then) {
    then.run();
  }

  @Override
  public boolean isErasing() {
    return false;
  }
}
