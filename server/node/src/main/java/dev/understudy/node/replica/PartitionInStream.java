package dev.understudy.node.replica;

import dev.understudy.node.replica.due.SystemWork;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Section;
import dev.understudy.state.PartitionCalls;
import dev.understudy.state.Stop;
import org.jspecify.annotations.Nullable;

/** A partition of a {@link LedStream}. Its entries become sections, with indexes of its own. */
final class PartitionInStream extends LedPartition {
  private final LedStream stream;
  final PartitionCalls.InStream applied;

  /** Whether it has a place among the {@link WaitingReads}. */
  boolean isInLineToRead;

  private long lastIndex;
  private long lastTerm;

  /** Its last entry that the stream has committed in this term. The state may be behind it. */
  private long committedIndex;

  private long committedPlace;

  PartitionInStream(
      LedStream stream, int number, PartitionCalls.InStream state, long knownIdleUntilMillis) {
    super(stream.node, stream.primary, number, state, knownIdleUntilMillis);
    this.stream = stream;
    applied = state;
  }

  @Override
  public long commitIndex() {
    return state.appliedIndex();
  }

  @Override
  @Nullable Stop impasse() {
    Stop own = super.impasse() == null ? null : applied.stop();
    return Stop.isWhole(own) ? own : null;
  }

  @Override
  boolean knowsCommitIndex() {
    return canRead(readPoint());
  }

  @Override
  long indexBeforeWrites() {
    if (!stream.hasEarlierTerms() || !state.canRunAfter(state.appliedIndex())) {
      return -1;
    }
    lastIndex = state.appliedIndex();
    lastTerm = applied.appliedTerm();
    return lastIndex;
  }

  @Override
  long lastIndex() {
    return lastIndex;
  }

  @Override
  boolean followsDoubt() {
    return lastIndex > 0 && primary.hasDoubtBetween(lastTerm, primary.term);
  }

  /** Released data is converted before it joins a stream. */
  @Override
  boolean mayConvert(long index) {
    return false;
  }

  @Override
  void logSoon() {
    stream.logSoon(this);
  }

  @Override
  void append(Entries entries) {
    stream.append(this, new Section(number, lastTerm, entries));
    lastIndex = entries.lastIndex();
    lastTerm = entries.term();
  }

  @Override
  void watch() {
    stream.watch(this);
  }

  @Override
  public void awaitTheState() {
    if (waits()) {
      watch();
    }
  }

  @Override
  void onReadBehindSystemWrite() {
    stream.readBehindSystemWrites.add(this);
  }

  @Override
  void countWrites(int more) {
    stream.countWrites(more);
  }

  @Override
  long placeInLog(long index) {
    return committedPlace;
  }

  void onCommitted(long index, long placeInLog) {
    committedPlace = placeInLog;
    committedIndex = index;
    onApplied();
  }

  void onApplied() {
    if (stream.hasBegunServing() && stream.awaitsOpening(applied)) {
      writes.openIfItCan();
    }
    writes.onApplied(state.appliedIndex());
    awaitTheState();
  }

  /** Whether more than a read needs a visit that no commit of its own will bring. */
  boolean waits() {
    return writes.awaitsTheState()
        || state.appliedIndex() < committedIndex
        || (!writes.isOpened() && stream.awaitsOpening(applied));
  }

  /** As {@link SystemWork#idleUntilMillis}, for all that it does. */
  long idleUntilMillis() {
    // Each call that has been taken holds some of the allowance.
    return stream.hasBegunServing() && allowance.bytes() == 0 && !waits()
        ? writes.idleUntilMillis()
        : 0;
  }
}
