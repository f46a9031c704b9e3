package dev.understudy.node.replica;

import dev.understudy.node.replica.admission.Admission;
import dev.understudy.node.replica.due.StrandedCalls;
import dev.understudy.node.replica.protocol.Primary;
import dev.understudy.node.replica.protocol.PrimaryPartitions;
import dev.understudy.node.replica.protocol.Replica;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Entries;
import dev.understudy.state.PartitionState;
import dev.understudy.state.Stop;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;

/**
 * One partition in one term of its primary: its calls, and its own numbering of their entries. It
 * has the primary's log to itself, so its indexes are that log's. No other class may assume so.
 */
public final class LedPartition implements PrimaryPartitions {
  public final Replicas node;
  public final Primary primary;
  public final int number;
  public final PartitionState state;
  public final Admission.Allowance allowance;
  public final Writes writes;
  private final Replica replica;
  private final Reads reads;
  private final StrandedCalls strandedCalls;

  LedPartition(Replicas node, Primary primary) {
    this.node = node;
    this.primary = primary;
    replica = primary.replica;
    number = replica.partition;
    state = node.parts.state().partition(number);
    allowance = node.admission.new Allowance(primary::canCommit);
    writes = new Writes(this);
    strandedCalls = new StrandedCalls(this);
    reads = new Reads(this);
  }

  public void onRequest(Caller caller, CallMessage.Request request) {
    Stop stop = primary.stoppedPrimaryHandover.reached();
    if (stop != null) {
      String reason = "partition %d has stopped: %s".formatted(number, stop.reason());
      caller.answer(
          request.tag(), CallMessage.Status.INVALID, reason.getBytes(StandardCharsets.UTF_8));
      return;
    }
    primary.commitWait.endIfOver();
    if (request instanceof CallMessage.WriteRequest write) {
      writes.take(caller, write);
      primary.watch();
    } else {
      reads.take(caller, (CallMessage.ReadRequest) request);
      if (!reads.isEmpty()) {
        primary.watch();
      }
    }
    primary.commitWait.noteCaller();
  }

  /** The partition's last entry in the log. */
  long lastIndex() {
    return replica.log.lastIndex();
  }

  /** Its last entry that is committed. */
  public long commitIndex() {
    return replica.commitIndex();
  }

  /** Its first entry in this term. */
  long firstIndex() {
    return primary.firstIndex();
  }

  /** What a read must see, however early it came. */
  public long readableIndex() {
    return primary.isServing() ? firstIndex() : commitIndex();
  }

  /** Logs the entries that follow its last. */
  void append(Entries entries) {
    primary.append(entries);
  }

  @Override
  public void onLeading() {
    writes.onLeading();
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
