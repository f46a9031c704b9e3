package dev.understudy.state;

import dev.understudy.env.Environment;
import dev.understudy.protocol.Role;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.service.Versions;
import dev.understudy.service.schema.CodeHistory;
import dev.understudy.service.schema.Schema;
import dev.understudy.state.engine.Host;
import dev.understudy.state.engine.Owner;
import dev.understudy.state.ids.Mode;
import dev.understudy.state.machine.Position;
import dev.understudy.state.mail.BlockedKeys;
import dev.understudy.state.streams.StreamEngine;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Tells an engine what its node knows of the cluster, and passes on what the engine finds. */
final class EngineEvents implements Host.Events {
  private final NodeStates node;
  volatile Role role = Role.UNKNOWN;
  volatile boolean checksReads;
  volatile boolean checksReadsBesideOtherCode;

  /** The cluster that the states found at the start name, or 0. */
  long clusterOfStates;

  private volatile boolean mayHoldLaterRows;
  private volatile List<String> enabledServices = List.of();
  private volatile CodeHistory codeHistory = CodeHistory.NONE;
  private long enabledVersion = Versions.UNNAMED;
  private volatile int partitionCount;
  private LongSupplier clusterTime = () -> 0;
  private volatile LongUnaryOperator undisputedTime = LongUnaryOperator.identity();

  EngineEvents(NodeStates node) {
    this.node = node;
  }

  void onSchema(byte[] enabledSchema) {
    Schema enabled = Schema.decode(enabledSchema);
    mayHoldLaterRows = !enabled.lineage().codecs().isEmpty();
    codeHistory = enabled.lineage();
    enabledServices = enabled.addedServices();
    if (!node.usesStore && enabledVersion != enabled.version()) {
      enabledVersion = enabled.version();
      node.holdbacks.onNewVersion();
    }
  }

  void onRegistered(int partitions, LongSupplier wallMillis, LongUnaryOperator undisputedMillis) {
    undisputedTime = undisputedMillis;
    partitionCount = partitions;
    clusterTime = wallMillis;
  }

  @Override
  public void onNotStored() {
    node.log.makeRoom();
  }

  @Override
  public BlockedKeys blockedKeys() {
    return node.blockedKeys;
  }

  @Override
  public Owner owner() {
    return new Owner(
        node.log.cluster() == 0 ? clusterOfStates : node.log.cluster(), node.log.self().node());
  }

  @Override
  public boolean admits(Owner found, String where) {
    if (found.cluster() == 0) {
      return true;
    }
    clusterOfStates = clusterOfStates == 0 ? found.cluster() : clusterOfStates;
    if (!found.equals(owner())) {
      node.env.halt(
          "%s was written by %s, but this directory belongs to %s. Put the directory's own back, or"
                  .formatted(where, found, owner())
              + " move this one away, so that the node copies its partitions from the others.");
    }
    return found.equals(owner());
  }

  @Override
  public long wallMillis() {
    return clusterTime.getAsLong();
  }

  @Override
  public int partitions() {
    return partitionCount;
  }

  @Override
  public int level() {
    return node.switchboard.level();
  }

  @Override
  public boolean mayHoldLaterRows() {
    return mayHoldLaterRows;
  }

  @Override
  public long undisputedMillis(long wallMillis) {
    return undisputedTime.applyAsLong(wallMillis);
  }

  @Override
  public HeldBackPartitions holdbacks() {
    return node.holdbacks;
  }

  @Override
  public boolean checksReads() {
    return checksReads || (checksReadsBesideOtherCode && codeHistory.versions().size() > 1);
  }

  @Override
  public CodeHistory lineage() {
    return codeHistory;
  }

  @Override
  public boolean isEnabled(String service) {
    return level() >= Levels.THIRD && enabledServices.contains(service);
  }

  @Override
  public long enabledVersion() {
    return enabledVersion;
  }

  @Override
  public Role role() {
    return role;
  }

  @Override
  public void onLongCall(int partition, long nanos) {
    node.listeners.forEach(listener -> listener.onLongCall(partition, nanos));
  }

  @Override
  public void onMode(int partition, Mode mode) {
    node.modes.set(partition, mode);
  }

  @Override
  public void onIdsChanged(long bytes) {
    node.onIdsChanged(bytes);
  }

  @Override
  public boolean hasTooManyIds() {
    return node.hasTooManyIds();
  }

  @Override
  public void onReady(int partition) {
    node.onReady(partition);
  }

  @Override
  public void onDurable(int partition, Position position, long costBytes) {
    node.partition(partition).onDurable(position, costBytes);
  }

  @Override
  public void onHealth(int partition, @Nullable Stop stop) {
    if (stop == null) {
      node.env.log(
          Environment.Level.INFO, "The rows of partition " + partition + " can be read again.");
    } else if (stop.lasts()) {
      raiseDamage(partition, stop.reason());
    } else {
      node.env.log(Environment.Level.WARN, "In partition " + partition + ", " + stop.reason());
    }
    onReady(partition);
  }

  @Override
  public void onCheckpointSpoilt(int partition) {
    node.partition(partition).checkpointAnew();
  }

  private void raiseDamage(int partition, String reason) {
    node.env.reached("state is damaged");
    node.env.log(
        Environment.Level.ALARM,
        "The state of partition " + partition + " is damaged, and needs a full copy: " + reason);
  }

  @Override
  public void onDamaged(int partition, String reason) {
    raiseDamage(partition, reason);
    boolean countedOn = !node.partition(partition).isShelved();
    if (node.engine instanceof StreamEngine) {
      node.partition(partition).abandon();
    } else {
      // A damaged checkpoint has been set aside.
      node.partition(partition).drop();
    }
    if (countedOn) {
      node.listeners.forEach(listener -> listener.onDamaged(partition));
    }
  }
}
