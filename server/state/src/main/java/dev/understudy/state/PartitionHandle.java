package dev.understudy.state;

import dev.understudy.env.Address;
import dev.understudy.env.Disk;
import dev.understudy.log.PartitionLog;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.state.PartitionState.Answer;
import dev.understudy.state.PartitionState.Completed;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.Engine;
import dev.understudy.state.engine.HeapConverter;
import dev.understudy.state.engine.HeapConverter.Converting;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.RunState;
import dev.understudy.state.runs.ShardedState;
import dev.understudy.state.streams.PartitionRepair;
import dev.understudy.state.streams.StreamState;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A partition's state across its lives: it exists, is dropped or shelved, and comes back by a copy.
 */
final class PartitionHandle implements PartitionState, HeapConverter.Owner {
  private static final long BUSY_NANOS = 10_000_000;

  private final NodeStates node;
  final int partition;
  private final PartitionLog currentLog;

  /** Where the state is durable, or null if there is none, not even shelved. */
  private @Nullable Position durable;

  /** Null until the state is first used. */
  private @Nullable LiveState live;

  private boolean shelved;

  /** Whether a damaged state is still stored, which no call uses. */
  private boolean keptDamaged;

  private Position storedOfRemnant = Position.EMPTY;

  /** The state takes no entries meanwhile, or it would outrun its replacement. */
  private boolean awaitsRepair;

  /**
   * The partitions whose rows it has been asked for since it was shelved, and is too old to give.
   */
  private Set<Integer> tooOldToMend = Set.of();

  private boolean hasToldOfUnreadEntries;
  private int erasures;
  private long checkpointBytes;
  private long lastCallIndex;
  private @Nullable Stop foreignCall;

  /** Null until it first gives or takes one, or may have to. */
  private @Nullable Differences differences;

  PartitionHandle(NodeStates node, int partition, @Nullable Position durable) {
    this.node = node;
    this.partition = partition;
    this.durable = durable;
    currentLog = node.log.partition(partition);
  }

  @Override
  public boolean exists() {
    return durable != null && !shelved;
  }

  @Override
  public long appliedIndex() {
    return shelved ? 0 : live != null ? live.appliedIndex() : durable != null ? durable.index() : 0;
  }

  @Override
  public long reachedIndex() {
    return exists() ? furthestIndex() : 0;
  }

  private long furthestIndex() {
    Position ahead = node.engine.ahead(partition);
    if (ahead != null) {
      return ahead.index();
    }
    return live == null ? Objects.requireNonNull(durable).index() : live.appliedIndex();
  }

  /** Whether parts of a stream's state are ahead of the rest, and its log cannot make up for it. */
  boolean isTorn() {
    Position ahead = node.engine.ahead(partition);
    return ahead != null && !ahead.isIn(ownLog());
  }

  @Override
  public void listParts(List<Object> found) {
    found.add(this);
    if (live != null) {
      live.listParts(found);
    }
  }

  @Override
  public boolean isBusy() {
    return exists()
        && (awaitsRepair || foreignCall != null || stopsAtUnreadEntries() || live().isBusy());
  }

  private boolean stopsAtUnreadEntries() {
    if (lacksEntries() && !hasToldOfUnreadEntries) {
      hasToldOfUnreadEntries = true;
      node.env.schedule(0, () -> node.onReady(partition));
    }
    return lacksEntries();
  }

  boolean lacksEntries() {
    return currentLog.unreadIndex() != 0 && currentLog.unreadIndex() > appliedIndex();
  }

  @Override
  public boolean isBehind() {
    return exists() && live().isBehind();
  }

  @Override
  public long queueNanos() {
    return live == null ? 0 : live.queueNanos();
  }

  @Override
  public long laterCallNanos() {
    return live == null ? 0 : live.laterCallNanos();
  }

  @Override
  public long ownQueueNanos() {
    return live == null ? 0 : live.ownQueueNanos();
  }

  @Override
  public void apply(Entry entry, @Nullable Answer answer) {
    if (node.usesStore && entry.write() != null && entry.effect() == null) {
      if (!node.mayRunLoggedCalls) {
        foreignCall = Stop.atForeignCall(entry.index(), node.ownVersion);
        node.env.schedule(0, () -> node.onReady(partition));
        return;
      }
      lastCallIndex = entry.index();
    } else if (!node.usesStore && HeapConverter.isNeededFor(entry)) {
      live = unconverted(live());
    }
    if (differences != null) {
      differences.onApplied(entry.index(), entry.term());
    }
    live().apply(entry, answer);
    if (entry.write() == null) {
      saveCalls();
    }
  }

  @Override
  public void apply(Entries run) {
    if (differences != null) {
      differences.onApplied(run.lastIndex(), run.term());
    }
    live().apply(run);
  }

  @Override
  public @Nullable Entry convert(Entry draft) {
    return exists() && live() instanceof Converting old ? old.convert(draft) : null;
  }

  @Override
  public boolean resume() {
    return live != null && live.onResumed();
  }

  @Override
  public void awaitPeer() {
    if (live != null) {
      live.awaitPeer();
    }
  }

  private LiveState unconverted(LiveState state) {
    return state instanceof Converting ? state : node.converter.takeOver(partition, state, this);
  }

  private void giveWayToCopy() {
    if (live instanceof Converting old) {
      old.giveWayToCopy();
    } else if (partitionRepair() != null) {
      cancelCopy();
    }
  }

  /** Null unless this is a stream, and the copy on its way is of some of its partitions. */
  @Nullable PartitionRepair partitionRepair() {
    return live instanceof StreamState stream ? stream.repair() : null;
  }

  private void cancelCopy() {
    node.copies.cancel(partition);
    if (live instanceof StreamState stream) {
      stream.endRepair();
    }
  }

  @Override
  public boolean mayInstall() {
    return exists() && !node.copies.isReceiving(partition);
  }

  @Override
  public PartitionLog log() {
    return currentLog;
  }

  /**
   * The first release logged calls for every replica to run. They must not run again, since by then
   * the service may have changed.
   */
  private void saveCalls() {
    if (exists()
        && Objects.requireNonNull(durable).index() < lastCallIndex
        && lastCallIndex < appliedIndex()) {
      checkpoint();
    }
  }

  @Override
  public boolean canRunAfter(long index) {
    return exists() && live().canRunAfter(index);
  }

  @Override
  public void run(Entry draft, Completed then) {
    live().run(draft, then);
  }

  @Override
  public void endTerm() {
    if (live != null) {
      live.endTerm();
    }
  }

  @Override
  public void read(byte[] command, Answer answer) {
    live().read(command, answer);
  }

  @Override
  public @Nullable Stop stop() {
    if (exists() && lacksEntries()) {
      return Stop.unreadable(
          "its log through entry " + currentLog.unreadIndex() + " cannot be read");
    }
    return !exists() ? null : foreignCall != null ? foreignCall : live().stop();
  }

  @Override
  public void checkpoint() {
    if (live != null) {
      live.checkpoint();
    } else if (durable != null) {
      onDurable(durable, 0);
    }
  }

  @Override
  public void copy(long minIndex, Supplier<List<Address>> sources, boolean urgent) {
    if (!shelved && !keptDamaged) {
      drop();
    }
    giveWayToCopy();
    node.copies.receive(partition, minIndex, sources, urgent, () -> node.onReady(partition));
  }

  Differences differences() {
    differences = differences == null ? new Differences(node, this) : differences;
    return differences;
  }

  @Override
  public void keepChanges() {
    differences().keep();
  }

  @Override
  public void stopKeepingChanges() {
    if (differences != null) {
      differences.end();
      differences = null;
    }
  }

  /** Null unless it is a sound state of the disk store, though it may be shelved. */
  @Nullable ShardedState soundState() {
    return durable != null
            && foreignCall == null
            && live() instanceof ShardedState state
            && state.stop() == null
        ? state
        : null;
  }

  /** The last entry of which it may hold anything, or null if its log cannot tell the term. */
  @Nullable Position furthest() {
    Position ahead = node.engine.ahead(partition);
    long index = furthestIndex();
    if (ahead != null || index == Objects.requireNonNull(durable).index()) {
      return ahead == null ? durable : ahead;
    }
    PartitionLog log = ownLog();
    return durable.isIn(log) && index <= log.lastIndex()
        ? new Position(index, log.termAt(index))
        : null;
  }

  @Override
  public boolean isCopyRefused() {
    return node.copies.isRefused(partition);
  }

  @Override
  public void repair(Supplier<List<Address>> sources, Runnable done) {
    long minIndex = foreignCall == null ? reachedIndex() : appliedIndex() + 1;
    giveWayToCopy();
    if (live instanceof StreamState stream && !lacksEntries()) {
      stream.beginRepair();
    }
    awaitsRepair =
        partitionRepair() == null
            && live != null
            && live.stop() != null
            && !Stop.isWhole(live.stop());
    node.copies.receive(
        partition, Math.max(minIndex, currentLog.unreadIndex()), sources, false, done);
  }

  @Override
  public void mend(Donors donors) {
    live().mend(donors, node.fetcher);
  }

  /** Takes this state's number, or that of a partition in this stream. */
  void exportPart(
      int number, long minIndex, byte[] part, Consumer<Snapshots.@Nullable Export> then) {
    LiveState state = durable == null ? null : live();
    if (number != partition && state instanceof StreamState stream) {
      state = stream.partitions.ifUsed(number);
    }
    if (state == null || state.appliedIndex() < minIndex) {
      if (shelved) {
        tooOldToMend = new HashSet<>(tooOldToMend);
        tooOldToMend.add(number);
      }
      then.accept(null);
    } else if (number != partition && state instanceof RunState rows) {
      rows.exportRows(part, furthest(), then);
    } else {
      state.exportPart(part, then);
    }
  }

  /** A shelved state may have the very rows that its source lacks, so it must have been asked. */
  Snapshots.@Nullable Forgone forgone() {
    if (exists() || node.switchboard.level() < Levels.FOURTH) {
      return null;
    } else if (durable == null || !takesSpace()) {
      return new Snapshots.Forgone(null);
    }
    Set<Integer> askedInVain = new TreeSet<>(tooOldToMend);
    if (live instanceof ShardedState state) {
      state.partitionStates().stream()
          .filter(RunState::hasFailedToMend)
          .forEach(each -> askedInVain.add(each.partition));
    }
    int[] numbers = askedInVain.stream().mapToInt(Integer::intValue).toArray();
    return numbers.length == 0 ? null : new Snapshots.Forgone(PartitionRanges.of(numbers));
  }

  /** Without a state, the copy on its way is one that must go on. */
  @Override
  public void cancelRepair() {
    if (exists()) {
      cancelCopy();
    }
    if (awaitsRepair) {
      awaitsRepair = false;
      node.env.schedule(0, () -> node.onReady(partition));
    }
  }

  @Override
  public void discard() {
    node.copies.cancel(partition);
    drop();
  }

  @Override
  public void startEmpty() {
    discard();
    node.evictFor(partition);
    durable = Position.EMPTY;
  }

  @Override
  public void shelve(long baseIndex, long baseTerm) {
    giveWayToCopy();
    node.log.shelve(partition, baseIndex, baseTerm);
    tooOldToMend = shelved ? tooOldToMend : Set.of();
    shelved = true;
  }

  @Override
  public void shelveState() {
    tooOldToMend = shelved ? tooOldToMend : Set.of();
    shelved = true;
    currentLog.checkpointed(0);
    checkpoint();
  }

  @Override
  public long shelvedIndex() {
    PartitionLog shelf = shelved ? node.log.shelved(partition) : null;
    if (shelf == null
        || !isInLog()
        || recoverableEnd() == null
        || shelf.unreadIndex() != 0
        || currentLog.unreadIndex() != 0
        || live instanceof Converting
        || node.copies.isReceiving(partition)) {
      return -1;
    }
    return furthestIndex();
  }

  @Override
  public void joinShelved() {
    node.log.joinShelved(partition);
    shelved = false;
  }

  @Override
  public @Nullable Position recoverableEnd() {
    if (durable == null) {
      return null;
    }
    PartitionLog log = ownLog();
    boolean inLog = durable.isIn(log);
    // Damage can cut the log back to before what has been applied, and then the two do not fit.
    if (live != null && live.appliedIndex() > (inLog ? log.lastIndex() : durable.index())) {
      return null;
    }
    long synced = log.durableIndex();
    return inLog && synced > durable.index() ? new Position(synced, log.termAt(synced)) : durable;
  }

  @Override
  public boolean hasUnreadRows() {
    Stop stop = live == null ? null : live.stop();
    return stop != null && stop.hasFailedARead();
  }

  @Override
  public boolean isInLog() {
    return durable != null && durable.isIn(ownLog()) && !isTorn();
  }

  @Override
  public void recover() {
    stopKeepingChanges();
    cancelCopy();
    if (shelved) {
      node.env.reached("an operator goes back to a shelved state");
      if (node.log.shelved(partition) != null) {
        node.log.unshelve(partition);
      }
      shelved = false;
    }
    alignLog();
    if (isTorn()) {
      node.engine.acceptAhead(partition);
    }
  }

  @Override
  public void finishErasing(Runnable then) {
    erasures++;
    node.engine.syncErasures(
        failure -> {
          if (failure == null) {
            erasures--;
            then.run();
            node.onReady(partition);
          } else {
            node.env.schedule(
                Disk.RETRY_NANOS,
                () -> {
                  erasures--;
                  finishErasing(then);
                });
          }
        });
  }

  @Override
  public boolean isErasing() {
    return erasures > 0;
  }

  /** Not so the empty state, which any partition that is asked about has. */
  boolean takesSpace() {
    return keptDamaged || (durable != null && (durable.index() > 0 || appliedIndex() > 0));
  }

  /** As {@link Engine#storedBytes}. An engine that writes whole states tells it with each. */
  long storedBytes() {
    return Math.max(checkpointBytes, node.engine.storedBytes(partition));
  }

  void checkpointAnew() {
    if (exists()) {
      live().checkpoint();
    }
  }

  /** Whether it has the empty state, and nothing to apply to that. */
  boolean isBlank() {
    return Position.EMPTY.equals(durable)
        && !shelved
        && appliedIndex() == 0
        && reachedIndex() == 0
        && currentLog.lastIndex() == 0;
  }

  /** Also one that is shelved, or of no use. */
  boolean hasAnyState() {
    return durable != null || keptDamaged;
  }

  /** Whether it stores rows that are no state of this number. */
  boolean isRemnant() {
    return durable == null && keptDamaged;
  }

  /** As {@link #abandon}, but the rows stay open, for a recovery to take them over. */
  void keepAsRemnant() {
    if (durable != null) {
      storedOfRemnant = durable;
      live = null;
      abandon();
    }
  }

  /** Its partitions have passed to other numbers, so it is only a remnant from now on. */
  void onEnded() {
    stopKeepingChanges();
    if (shelved && recoverableEnd() != null) {
      recover();
    }
    cancelCopy();
    awaitsRepair = false;
    if (durable != null && node.isStream(partition)) {
      // The engine must know that it holds its partitions, even if it has yet to apply anything.
      live();
    }
  }

  /** The calls that the first release logged, and its heap states, need a log of their own. */
  boolean mayBeInherited() {
    return durable != null
        && foreignCall == null
        && lastCallIndex <= durable.index()
        && !(live() instanceof Converting)
        && !(live() instanceof RunState lone && lone.isClosed());
  }

  /** Whether its state and its log lead to that entry, and the state holds nothing beyond it. */
  boolean leadsTo(Position end) {
    return exists()
        && mayBeInherited()
        && isInLog()
        && reachedIndex() <= end.index()
        && end.isIn(currentLog)
        && currentLog.durableIndex() >= end.index()
        && !lacksEntries();
  }

  /** The last entry that it knows to be committed, if its log goes on from its state to there. */
  @Nullable Position committedEnd() {
    if (!exists() || !isInLog() || reachedIndex() > currentLog.lastIndex() || lacksEntries()) {
      return null;
    }
    long index = Math.max(reachedIndex(), currentLog.committedIndex());
    return new Position(index, currentLog.termAt(index));
  }

  Position lastStored() {
    return durable == null ? storedOfRemnant : durable;
  }

  /** Another stream has taken its partitions, but for any that are in that state. */
  void passOn(@Nullable LiveState remainder) {
    if (remainder == null) {
      live = null;
      durable = null;
      checkpointBytes = 0;
      close();
    } else {
      replaceLive(durable == null ? live : remainder);
    }
  }

  /** It has that state from its parents, whose logs make it durable. */
  void begin(LiveState inherited, Position base) {
    replaceLive(inherited);
    durable = base;
  }

  boolean isAttached() {
    return live != null;
  }

  boolean isShelved() {
    return shelved;
  }

  void alignLog() {
    Position position = Objects.requireNonNull(durable);
    PartitionLog log = ownLog();
    if (!position.isIn(log)) {
      node.env.reached("state is ahead of its log");
      log.reset(position.index(), position.term());
    }
    // The log remembers the last checkpoint that it was told of, which may have been lost.
    checkpoint();
  }

  /** The log that goes on from the state. */
  PartitionLog ownLog() {
    PartitionLog old = shelved ? node.log.shelved(partition) : null;
    return old == null ? node.log.partition(partition) : old;
  }

  /** Ends the state, and makes the log keep every entry that the next one may need. */
  void drop() {
    node.log.partition(partition).checkpointed(0);
    end();
  }

  /**
   * As {@link #drop}, but what is stored stays until a copy replaces it. Most of it is intact, it
   * may be the last there is, and a restart finds it again.
   */
  void abandon() {
    node.log.partition(partition).checkpointed(0);
    durable = null;
    close();
    keptDamaged = true;
  }

  /** Ends the state, if there is one. */
  void end() {
    if (takesSpace()) {
      node.space.onErased();
    }
    if (durable != null || keptDamaged) {
      durable = null;
      checkpointBytes = 0;
      close();
      node.engine.erase(partition);
    }
  }

  /** The changes that were kept are of no use for another state. */
  private void replaceLive(@Nullable LiveState next) {
    stopKeepingChanges();
    live = next;
  }

  private void close() {
    LiveState ended = live;
    replaceLive(null);
    lastCallIndex = 0;
    foreignCall = null;
    shelved = false;
    keptDamaged = false;
    awaitsRepair = false;
    node.log.removeShelved(partition);
    if (ended != null) {
      ended.close();
    }
  }

  @Override
  public void export(long minIndex, Consumer<Snapshots.@Nullable Export> then) {
    if (mayExport(minIndex)) {
      live().export(then);
    } else {
      then.accept(null);
    }
  }

  boolean mayExport(long minIndex) {
    return exists() && appliedIndex() >= Math.max(minIndex, reachedIndex());
  }

  @Override
  public void exportRecoverable(Consumer<Snapshots.@Nullable Export> then) {
    if (durable == null) {
      then.accept(null);
    } else if (live() instanceof StreamState stream && stream.isBusy() && stream.stop() == null) {
      // It may have yet to apply its parents' logs.
      node.env.schedule(BUSY_NANOS, () -> exportRecoverable(then));
    } else {
      live().export(then);
    }
  }

  @Override
  public void install(LiveState copied, Position position) {
    boolean isOutranked = shelved && durable != null && durable.index() >= position.index();
    close();
    live = copied;
    durable = position;
    if (isOutranked) {
      // A start would prefer the shelved state, which is of a history that was given up.
      node.engine.eraseRivalsOf(partition, position);
      finishErasing(() -> {});
    }
    copied.checkpoint();
  }

  void onDurable(Position position, long costBytes) {
    durable = position;
    PartitionLog log = ownLog();
    if (costBytes > 0) {
      checkpointBytes = costBytes;
      log.checkpointCost(costBytes);
    }
    // A copy may be ahead of the log, which asks again when it wants to drop entries.
    if (position.isIn(log) && (!shelved || node.log.shelved(partition) != null)) {
      log.checkpointed(position.index());
    }
    if (position.index() < lastCallIndex) {
      node.env.schedule(Disk.RETRY_NANOS, this::saveCalls);
    }
  }

  LiveState live() {
    if (live == null) {
      if (durable == null) {
        throw new IllegalStateException("partition " + partition + " has no state here");
      }
      live = node.engine.attach(partition, durable);
    }
    if (!node.usesStore && live.releasedHeap() != null) {
      live = unconverted(live);
    }
    return live;
  }
}
