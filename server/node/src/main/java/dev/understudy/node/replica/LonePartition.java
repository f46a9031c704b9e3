package dev.understudy.node.replica;

import dev.understudy.node.replica.protocol.Primary;
import dev.understudy.node.replica.protocol.Replica;
import dev.understudy.protocol.Entries;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** A partition that has the primary's log to itself, and so that log's indexes and opening. */
final class LonePartition extends LedPartition implements LedPartitions {
  private final Replica replica;

  LonePartition(Replicas node, Primary primary) {
    super(
        node,
        primary,
        primary.replica.partition,
        node.parts.state().partition(primary.replica.partition),
        0);
    replica = primary.replica;
  }

  @Override
  public LedPartition get(int partition) {
    return this;
  }

  @Override
  public void onNewWork(Consumer<LedPartition> action) {
    action.accept(this);
  }

  @Override
  public int trySetIdWindow(int millis) {
    return writes.trySetIdWindow(millis);
  }

  @Override
  public long commitIndex() {
    return replica.commitIndex();
  }

  @Override
  long indexBeforeWrites() {
    return state.canRunAfter(primary.firstIndex() - 1) ? lastIndex() : -1;
  }

  @Override
  long lastIndex() {
    return replica.log.lastIndex();
  }

  @Override
  boolean mayConvert(long index) {
    return primary.isServing() && index >= primary.firstIndex();
  }

  @Override
  void logSoon() {
    node.host.appends.add(primary);
  }

  @Override
  void append(Entries entries) {
    primary.append(entries);
  }

  @Override
  void watch() {
    primary.watch();
  }

  @Override
  public void onLeading() {
    writes.onLeading(node.parts.clock().turnNanos(), true);
  }

  @Override
  public void runWaiting() {
    writes.runWaiting();
  }

  @Override
  public void logRan() {
    writes.logRan();
  }

  @Override
  public void onApplied(long index) {
    writes.onApplied(index);
  }

  @Override
  public void serveReads() {
    reads.serve();
  }

  @Override
  public void lookForStrandedCalls(long nowNanos) {
    strandedCalls.onTick(nowNanos);
  }

  @Override
  public void onTick(long nowNanos) {
    reads.expire(nowNanos);
    reads.refuseIfStopped();
    allowance.onTick();
  }

  @Override
  public void abandon() {
    writes.abandon();
    reads.abandon();
  }

  @Override
  public boolean hasWrites() {
    return !writes.isEmpty();
  }

  @Override
  public boolean hasWritesAfter(long index) {
    return writes.anyAfter(index);
  }

  @Override
  public long oldestWriteNanos() {
    return writes.oldestNanos();
  }

  @Override
  public boolean hasWaitingReads() {
    return !reads.isEmpty();
  }

  @Override
  public boolean isReadBehindSystemWrite() {
    return writes.isReadBehindSystemWrite();
  }

  @Override
  public boolean awaitsTheTime() {
    return writes.awaitsTheTime();
  }

  @Override
  public boolean hasLightCaller() {
    return writes.hasLightCaller() || reads.hasLightCaller();
  }

  @Override
  public void listPartsForAppending(List<Object> found) {
    Collections.addAll(found, this, writes);
  }

  @Override
  public void listParts(List<Object> found) {
    found.add(allowance);
    writes.listParts(found);
    reads.listParts(found);
  }

  @Override
  public long warmOldest() {
    return writes.warmOldest();
  }
}
