package dev.understudy.node.replica;

import dev.understudy.env.Work;
import dev.understudy.node.replica.admission.Admission;
import dev.understudy.node.replica.protocol.Primary;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Section;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.PartitionCalls;
import dev.understudy.state.ReplicatedState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stream's partitions in one term of its primary. It logs what they have run in a turn as one
 * entry, and visits only those that a commit concerns or that wait. See journal/streams.md.
 */
final class LedStream implements LedPartitions {
  final Replicas node;
  final Primary primary;
  final PartitionsInUse inUse;

  /** Those that each commit must visit, since something other than a read waits for the state. */
  private final Set<PartitionInStream> waiting = new LinkedHashSet<>();

  private final WaitingReads reads;

  /** Each message that runs asks about these, so they must not be looked for among all. */
  final Set<PartitionInStream> readBehindSystemWrites = new LinkedHashSet<>(0);

  private final ArrayDeque<PartitionInStream> ran = new ArrayDeque<>();
  private final ArrayDeque<Logged> uncommitted = new ArrayDeque<>();

  // The entry that is being made.
  private List<Section> sections = new ArrayList<>();
  private int sectionBytes;

  private int openWrites;
  private long leadingSinceNanos;
  private boolean hasBegunServing;

  /** A section, in the stream's entry with that index. */
  private record Logged(long index, PartitionInStream partition, long lastOwnIndex) {}

  LedStream(Replicas node, Primary primary) {
    this.node = node;
    this.primary = primary;
    reads = new WaitingReads(node, primary);
    inUse = new PartitionsInUse(this, primary.replica.config().partitions());
    node.sweeps.add(inUse);
  }

  @Override
  public @Nullable PartitionInStream get(int partition) {
    return inUse.use(partition);
  }

  @Override
  public void onNewWork(Consumer<LedPartition> action) {
    inUse.all().toList().forEach(action);
    inUse.forgetIdleTimes();
    node.sweeps.sweepSoon(inUse);
  }

  @Override
  public int trySetIdWindow(int millis) {
    inUse.setIdWindow(millis);
    return millis;
  }

  @Override
  public void addResting(BitSet partitions) {
    inUse.addResting(partitions);
  }

  long leadingSinceNanos() {
    return leadingSinceNanos;
  }

  boolean hasBegunServing() {
    return hasBegunServing;
  }

  /** Whether the node's own work could run, or would be a reason to go on alone. */
  boolean mayWake() {
    return hasEarlierTerms() && (hasBegunServing || looksForStrandedCalls());
  }

  private boolean looksForStrandedCalls() {
    return node.hasLaterCalls
        && primary.commitWait.decidesOnGoingAlone()
        && primary.commitWait.nanos() == 0;
  }

  /**
   * Readers take a partition whose last entry is from before a recovery for one that has forked.
   */
  boolean awaitsOpening(PartitionCalls.InStream state) {
    long forcedAt = primary.replica.config().forcedAt();
    return forcedAt != 0 && state.appliedTerm() < forcedAt;
  }

  /** Those with calls that are not at a worker. One may come several times. */
  private Stream<LedPartition> busy() {
    return Stream.<Stream<? extends LedPartition>>of(
            uncommitted.stream().map(Logged::partition),
            ran.stream(),
            waiting.stream(),
            reads.partitions())
        .flatMap(each -> each);
  }

  /** While a term begins all wait for the same thing. After that only those do that lag. */
  private void forEachWaiting(Consumer<PartitionInStream> action) {
    if (!waiting.isEmpty() && hasEarlierTerms()) {
      for (PartitionInStream each : List.copyOf(waiting)) {
        node.parts.env().did(Work.PARTITION_LOOK);
        action.accept(each);
      }
      waiting.removeIf(each -> !each.waits());
    }
  }

  void watch(PartitionInStream partition) {
    if (partition.waits()) {
      waiting.add(partition);
    }
    reads.note(partition);
    primary.watch();
  }

  void countWrites(int more) {
    openWrites += more;
  }

  /**
   * Whether the state has been given all that was logged before this term, or by those that rest.
   */
  boolean hasEarlierTerms() {
    ReplicatedState state = primary.replica.state;
    return state.exists()
        && state.appliedIndex() >= Math.max(primary.firstIndex() - 1, inUse.restedAtIndex());
  }

  @Override
  public void onLeading() {
    leadingSinceNanos = node.parts.clock().turnNanos();
    inUse.all().forEach(each -> each.writes.onLeading(leadingSinceNanos, false));
  }

  void logSoon(PartitionInStream partition) {
    if (ran.isEmpty()) {
      node.host.appends.add(primary);
    }
    ran.add(partition);
  }

  @Override
  public void logRan() {
    while (!ran.isEmpty()) {
      ran.remove().writes.logRan();
    }
    logEntry();
  }

  void append(PartitionInStream partition, Section section) {
    int bytes = section.run().bytes().length;
    if (sectionBytes + bytes > Entries.FULL_BYTES) {
      logEntry();
    }
    sections.add(section);
    sectionBytes += bytes;
    uncommitted.add(new Logged(nextIndex(), partition, section.run().lastIndex()));
  }

  private long nextIndex() {
    return primary.replica.log.lastIndex() + 1;
  }

  private void logEntry() {
    if (sections.isEmpty()) {
      return;
    }
    Entry entry =
        Entry.ofSections(primary.term, nextIndex(), node.parts.clock().wallMillis(), sections);
    sections = new ArrayList<>();
    sectionBytes = 0;
    Encoder out = node.scratch();
    entry.encode(out);
    primary.append(new Entries(primary.term, entry.index(), 1, node.takeScratch()));
  }

  @Override
  public void onApplied(long index) {
    while (!uncommitted.isEmpty() && uncommitted.element().index <= index) {
      Logged logged = uncommitted.remove();
      logged.partition.onCommitted(logged.lastOwnIndex, logged.index);
    }
    if (!hasBegunServing && primary.isServing() && index >= primary.firstIndex()) {
      hasBegunServing = true;
      inUse.all().forEach(PartitionInStream::onApplied);
      node.sweeps.sweepSoon(inUse);
    }
    forEachWaiting(PartitionInStream::onApplied);
    forgetAnsweredReads();
  }

  @Override
  public void runWaiting() {
    forEachWaiting(each -> each.writes.runWaiting());
  }

  @Override
  public void serveReads() {
    reads.serve();
  }

  @Override
  public void lookForStrandedCalls(long nowNanos) {
    if (looksForStrandedCalls()) {
      inUse.all().forEach(each -> each.strandedCalls.onTick(nowNanos));
    }
  }

  @Override
  public void onTick(long nowNanos) {
    reads.expire(nowNanos);
    if (primary.stoppedPrimaryHandover.isReached()) {
      inUse.all().forEach(each -> each.reads.refuseIfStopped());
    }
    if (!primary.canCommit()) {
      // They are stuck together, so one speaks for all.
      busy()
          .map(each -> each.allowance)
          .filter(each -> each.bytes() > 0)
          .findFirst()
          .ifPresent(Admission.Allowance::onTick);
    }
  }

  @Override
  public void abandon() {
    node.sweeps.remove(inUse);
    inUse
        .all()
        .forEach(
            each -> {
              each.writes.abandon();
              each.reads.abandon();
            });
    waiting.clear();
    reads.clear();
    uncommitted.clear();
  }

  @Override
  public boolean hasWrites() {
    return openWrites > 0;
  }

  /** It also counts those that the commit will answer, which only keeps a timer running longer. */
  @Override
  public boolean hasWritesAfter(long index) {
    return hasWrites();
  }

  /** A slow call's write is left out, since it says nothing about the stream. */
  @Override
  public long oldestWriteNanos() {
    return uncommitted.isEmpty() ? 0 : uncommitted.element().partition.writes.oldestNanos();
  }

  @Override
  public boolean hasWaitingReads() {
    return reads.areAny();
  }

  @Override
  public boolean isReadBehindSystemWrite() {
    return !readBehindSystemWrites.isEmpty();
  }

  private void forgetAnsweredReads() {
    if (!readBehindSystemWrites.isEmpty()) {
      readBehindSystemWrites.removeIf(each -> !each.writes.isReadBehindSystemWrite());
    }
  }

  @Override
  public boolean awaitsTheTime() {
    return !waiting.isEmpty() && waiting.stream().anyMatch(each -> each.writes.awaitsTheTime());
  }

  @Override
  public boolean hasLightCaller() {
    return busy().anyMatch(each -> each.writes.hasLightCaller() || each.reads.hasLightCaller());
  }

  @Override
  public void listPartsForAppending(List<Object> found) {
    Collections.addAll(found, this, uncommitted);
  }

  @Override
  public void listParts(List<Object> found) {}

  @Override
  public long warmOldest() {
    return 0;
  }
}
