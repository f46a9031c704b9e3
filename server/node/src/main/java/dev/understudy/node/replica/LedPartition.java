package dev.understudy.node.replica;

import dev.understudy.node.replica.admission.Admission;
import dev.understudy.node.replica.due.StrandedCalls;
import dev.understudy.node.replica.due.SystemWork;
import dev.understudy.node.replica.protocol.Primary;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Entries;
import dev.understudy.state.PartitionCalls;
import dev.understudy.state.Stop;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * One partition in one term of its primary: its calls, and its own numbering of their entries.
 * Indexes here are the partition's, which need not be those of the primary's log.
 */
public abstract sealed class LedPartition permits LonePartition, PartitionInStream {
  public final Replicas node;
  public final Primary primary;
  public final int number;
  public final PartitionCalls state;
  public final Admission.Allowance allowance;
  public final Writes writes;

  /** What {@link SystemWork#idleUntilMillis} said when it last rested, or 0 if nothing is known. */
  public long knownIdleUntilMillis;

  final Reads reads;
  final StrandedCalls strandedCalls;

  LedPartition(
      Replicas node, Primary primary, int number, PartitionCalls state, long knownIdleUntilMillis) {
    this.knownIdleUntilMillis = knownIdleUntilMillis;
    this.node = node;
    this.primary = primary;
    this.number = number;
    this.state = state;
    allowance = node.admission.new Allowance(primary::canCommit);
    writes = new Writes(this);
    strandedCalls = new StrandedCalls(this);
    reads = new Reads(this);
  }

  /** What callers are told in place of an answer, if anything. */
  @Nullable Stop impasse() {
    return primary.stoppedPrimaryHandover.reached();
  }

  byte[] refusalFor(Stop stop) {
    return "partition %d has stopped: %s"
        .formatted(number, stop.reason())
        .getBytes(StandardCharsets.UTF_8);
  }

  public void onRequest(Caller caller, CallMessage.Request request) {
    Stop stop = impasse();
    if (stop != null) {
      caller.answer(request.tag(), CallMessage.Status.INVALID, refusalFor(stop));
      return;
    }
    primary.commitWait.endIfOver();
    if (request instanceof CallMessage.WriteRequest write) {
      node.host.work.ages.add(node.parts.clock().wallMillis() - write.write().issuedMillis());
      writes.take(caller, write);
      watch();
    } else {
      reads.take(caller, (CallMessage.ReadRequest) request);
      if (!reads.isEmpty()) {
        watch();
      }
    }
    primary.commitWait.noteCaller();
  }

  /** A place in the primary's log through which a read that comes now must see. */
  public long readPoint() {
    return primary.replica.commitIndex();
  }

  /** Whether the state can take a read that came at that point. It also sees all earlier terms. */
  public boolean canRead(long point) {
    long least = primary.isServing() ? primary.firstIndex() : readPoint();
    return state.exists()
        && !state.isBusy()
        && primary.replica.state.appliedIndex() >= Math.max(point, least);
  }

  /** Its last entry that is known to be committed. */
  public abstract long commitIndex();

  /** The index in the primary's log of one of its entries that has just been committed. */
  long placeInLog(long index) {
    return index;
  }

  /** Whether that is the last that is committed. */
  boolean knowsCommitIndex() {
    return true;
  }

  /** Its last entry before the term's writes, or -1 until the state has all earlier terms'. */
  abstract long indexBeforeWrites();

  /** Its last entry in the log, once {@link #indexBeforeWrites} has given one. */
  abstract long lastIndex();

  /** See {@link dev.understudy.protocol.IdRules#followsDoubt}. */
  boolean followsDoubt() {
    return false;
  }

  /** Whether a released heap state may be converted, now that it is applied through that index. */
  abstract boolean mayConvert(long index);

  /** Has {@link Writes#logRan} called at the end of the turn. */
  abstract void logSoon();

  /** Logs the entries that follow its last. */
  abstract void append(Entries entries);

  /** Something here may wait for the state, a lease or a commit. */
  abstract void watch();

  /** Has its work told of each commit of the primary's, for as long as it waits. */
  public void awaitTheState() {}

  /** {@link Writes#isReadBehindSystemWrite} is true. */
  void onReadBehindSystemWrite() {}

  /** So many more writes are taken and not answered. */
  void countWrites(int more) {}
}
