package dev.understudy.log;

import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.LogSummary;
import dev.understudy.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** One partition's log. Its changes wait here until the {@link BatchWriter} collects them. */
final class LoggedPartition implements PartitionLog {
  /** A shelved log is stored under its partition's number with this bit set. */
  static final int SHELF = 1 << 30;

  static final byte[] NO_NOTE = {};

  final int number;
  private final SharedLog log;
  private final Positions shape;
  private @Nullable SectionIndex sections;
  private @Nullable EntryCache cache;
  private boolean damaged;
  private byte[] note;

  /** The entries through this index are durable. */
  private long storedIndex;

  /** The entries through this index are durable, or in the batch that is being written. */
  private long writtenIndex;

  /** The entries through this index came before a change of shape, and cannot be stored later. */
  private long reshapedAtIndex;

  private long uncachedIndex;
  private long committedIndex;

  /** Starts at 0 in each boot, because the state may have come back older than it was. */
  private long checkpointedIndex;

  private long retainedAfter = Long.MAX_VALUE;
  boolean keepsAll;
  private long heldAfter = Long.MAX_VALUE;
  private long heldInCacheAfter = Long.MAX_VALUE;

  /** Counts truncations and resets, which overtake work on the entries they drop. */
  int cuts;

  private @Nullable SealedPart sealed;

  /** Whether the next batch must store the shape, because more than appends happened. */
  private boolean reshaped;

  private boolean resetWaiting;
  private boolean resetWriting;
  private boolean noteWaiting;
  private boolean noteWriting;

  /** Whether it is on the writer's list for the next batch. */
  boolean queued;

  /** Whether it is on the list of commit points to be stored. */
  boolean commitQueued;

  /** Whether it has been removed for good, and nobody has asked for it since. */
  boolean isUnwanted;

  /** The first and the last entry that could not be read. Some between them may be readable. */
  long unreadFromIndex;

  long unreadIndex;

  /** Whether somebody waits for those entries who would do with a checkpoint past them. */
  boolean isUnreadAskedFor;

  int failedReads;

  @Nullable EntryId endBeforeDamage;
  boolean carrying;
  long checkpointCost;
  long checkpointAskedNanos;

  /** How often a checkpoint was asked for since one last moved forward. */
  int unansweredAsks;

  int asksPastDamage;

  LoggedPartition(SharedLog log, int number) {
    this(log, number, new Positions(), null, false, 0, NO_NOTE);
  }

  LoggedPartition(
      SharedLog log,
      int number,
      Positions shape,
      @Nullable SectionIndex sections,
      boolean damaged,
      long committedIndex,
      byte[] note) {
    this.note = note;
    this.committedIndex = committedIndex;
    this.log = log;
    this.number = number;
    this.shape = shape;
    this.sections = sections;
    this.damaged = damaged;
    this.storedIndex = shape.lastIndex();
    this.writtenIndex = storedIndex;
  }

  @Override
  public long baseIndex() {
    return shape.baseIndex();
  }

  @Override
  public long lastIndex() {
    return shape.lastIndex();
  }

  @Override
  public long termAt(long index) {
    return shape.termAt(index);
  }

  @Override
  public LogSummary summary() {
    return shape.summary();
  }

  @Override
  public long durableIndex() {
    return resetWaiting || resetWriting ? -1 : storedIndex;
  }

  @Override
  public long sealedIndex() {
    if (sealed == null) {
      sealed = new SealedPart(log, this);
    }
    return sealed.index();
  }

  @Override
  public void append(Entries entries) {
    if (entries.firstIndex() != lastIndex() + 1) {
      throw new IllegalArgumentException(
          "entry "
              + entries.firstIndex()
              + " cannot follow "
              + summary()
              + " in partition "
              + number);
    }
    if (cache == null) {
      cache = new EntryCache(log.cachedRuns);
    }
    cache.add(entries);
    shape.extend(entries.term(), entries.count());
    log.writer.onChange(this, entries.weightBytes());
  }

  @Override
  public void truncateAfter(long index) {
    if (index >= lastIndex()) {
      return;
    }
    shape.truncateAfter(index);
    boolean lowered = index < durableIndex();
    cutAfter(index);
    if (lowered && !isShelved()) {
      log.observer.onLogged(number, index, termAt(index));
    }
  }

  @Override
  public void reset(long baseIndex, long baseTerm) {
    shape.reset(baseIndex, baseTerm);
    cutAfter(0);
    sections = null;
    cache = null;
    storedIndex = baseIndex;
    writtenIndex = baseIndex;
    resetWaiting = true;
    if (!isShelved()) {
      log.observer.onReset(number, baseIndex, baseTerm);
    }
  }

  @Override
  public @Nullable Entries cached(long index) {
    return cache == null ? null : cache.get(index);
  }

  @Override
  public void listParts(List<Object> found) {
    Collections.addAll(found, this, shape);
    if (cache != null) {
      cache.listParts(found);
    }
  }

  @Override
  public long warm() {
    return number + retainedAfter + shape.warmEnd() + (cache == null ? 0 : cache.warm());
  }

  @Override
  public int warmOldestCached() {
    return cache == null ? 0 : cache.warmOldest();
  }

  /** The same for its commit point. */
  long warmPositions() {
    return number + committedIndex + shape.warmEnd();
  }

  /** The same for a manifest. */
  long warmShape() {
    return shape.warm() + note.length;
  }

  @Override
  public void uncacheThrough(long index) {
    uncachedIndex = Math.min(Math.max(uncachedIndex, index), lastIndex());
    evictUnneeded();
  }

  @Override
  public void read(long fromIndex, int maxBytes, Consumer<List<Entry>> then) {
    readRuns(
        fromIndex,
        maxBytes,
        null,
        runs -> then.accept(runs.stream().flatMap(run -> Arrays.stream(run.decode())).toList()));
  }

  @Override
  public long endPlace() {
    return log.segments.usedEnd();
  }

  @Override
  public long placeOf(long index) {
    return index > baseIndex() && index < firstCachedIndex()
        ? sections().address(sections().slotOf(index))
        : NO_PLACE;
  }

  @Override
  public void readRuns(
      long fromIndex,
      int maxBytes,
      @Nullable SharedLogRange sharedLogRange,
      Consumer<List<Entries>> then) {
    if (fromIndex <= unreadIndex()) {
      isUnreadAskedFor = true;
      // Whoever asks will ask again at once.
      log.env.schedule(SharedLog.RETRY_NANOS, () -> then.accept(List.of()));
    } else {
      log.reader.read(this, fromIndex, maxBytes, sharedLogRange, then);
    }
  }

  @Override
  public long unreadIndex() {
    return unreadIndex >= firstUnreadIndex() ? unreadIndex : 0;
  }

  @Override
  public long firstUnreadIndex() {
    return Math.max(unreadFromIndex, baseIndex() + 1);
  }

  @Override
  public boolean replaceUnread(List<Entry> offered, Runnable done) {
    List<Entry> taken = new ArrayList<>();
    for (Entry entry : offered) {
      long next = firstUnreadIndex() + taken.size();
      if (entry.index() == next && next <= unreadIndex() && holds(entry)) {
        taken.add(entry);
      }
    }
    if (taken.isEmpty()) {
      return false;
    }
    long last = taken.get(taken.size() - 1).index();
    int cutsBefore = cuts;
    log.writer.carry(
        this,
        taken,
        () -> {
          onReadable(last, cutsBefore);
          done.run();
        });
    return true;
  }

  /** The unread entries through an index can be read, unless the log was cut since. */
  void onReadable(long index, int cutsBefore) {
    if (cuts == cutsBefore && unreadIndex() != 0) {
      unreadFromIndex = Math.max(unreadFromIndex, index + 1);
      if (unreadIndex() == 0) {
        log.reportUnreadChanged(this);
      }
    }
  }

  /** A log that keeps all may be their only copy, and the error may pass. */
  boolean mayDropUnread() {
    return unreadIndex() != 0 && (!keepsAll || isUnreadAskedFor);
  }

  void dropUnreadIfCheckpointed() {
    if (mayDropUnread() && unreadIndex <= checkpointedIndex) {
      raiseBase(unreadIndex);
      reshape();
    }
  }

  @Override
  public void committed(long index) {
    committedIndex = Math.max(committedIndex, Math.min(index, lastIndex()));
    if (!commitQueued) {
      commitQueued = true;
      log.writer.commitPoints.onMoved(this);
    }
  }

  @Override
  public long committedIndex() {
    return committedIndex;
  }

  @Override
  public boolean isOverlong() {
    return hasEntries() && sections().bytes() > log.trimmer.limitBytes() / 4;
  }

  @Override
  public void checkpointed(long index) {
    if (index > checkpointedIndex && unansweredAsks > 0) {
      unansweredAsks = 0;
      checkpointAskedNanos = 0;
      log.trimmer.reviewSoon();
    }
    checkpointedIndex = index;
    dropUnreadIfCheckpointed();
  }

  @Override
  public void checkpointCost(long bytes) {
    checkpointCost = bytes;
  }

  @Override
  public void retainAfter(long index) {
    retainedAfter = index;
  }

  @Override
  public void keepAll(boolean isWanted) {
    keepsAll = isWanted;
  }

  @Override
  public boolean hasNoRoomToKeepMore() {
    return keepsAll && log.keepsTooMuch();
  }

  @Override
  public void holdForReaders(long index, long cachedAfter) {
    heldAfter = index;
    heldInCacheAfter = cachedAfter;
    evictUnneeded();
  }

  @Override
  public boolean isDamaged() {
    return damaged;
  }

  @Override
  public @Nullable EntryId endBeforeDamage() {
    return endBeforeDamage;
  }

  @Override
  public void setDamaged(boolean value) {
    endBeforeDamage = null;
    if (damaged != value) {
      damaged = value;
      reshape();
    }
  }

  @Override
  public byte[] note() {
    return note;
  }

  @Override
  public void setNote(byte[] value) {
    if (!Arrays.equals(note, value)) {
      note = value.clone();
      noteWaiting = true;
      reshape();
    }
  }

  @Override
  public boolean isNoteDurable() {
    return !noteWaiting && !noteWriting;
  }

  /** Makes it like a log that never existed. */
  void clear() {
    if (exists()) {
      reset(0, 0);
      damaged = false;
      setNote(NO_NOTE);
    }
    checkpointedIndex = 0;
    retainedAfter = Long.MAX_VALUE;
    keepsAll = false;
    checkpointCost = 0;
  }

  /** Takes the stored entries of another log, which the caller then resets. */
  void takeOver(LoggedPartition other) {
    if (other.storedIndex < other.lastIndex()) {
      throw new IllegalStateException("log " + other.number + " has entries that are not durable");
    }
    reset(other.baseIndex(), other.termAt(other.baseIndex()));
    shape.become(other.shape);
    sections = other.sections;
    other.sections = null;
    log.trimmer.onHandover();
    storedIndex = lastIndex();
    writtenIndex = storedIndex;
    committedIndex = other.committedIndex;
    checkpointedIndex = other.checkpointedIndex;
    unreadFromIndex = other.unreadFromIndex;
    unreadIndex = other.unreadIndex;
  }

  /** Takes the entries through this log's base from another, which the caller then resets. */
  void prepend(LoggedPartition earlier) {
    long base = baseIndex();
    if (Math.min(durableIndex(), earlier.durableIndex()) < base
        || earlier.termAt(base) != termAt(base)) {
      throw new IllegalStateException(earlier.summary() + " is not stored up to " + summary());
    }
    earlier.truncateAfter(base);
    shape.extendBackBy(earlier.shape);
    sections = earlier.sections().followedBy(sections());
    earlier.sections = null;
    log.trimmer.onHandover();
    checkpointedIndex = earlier.checkpointedIndex;
    // A crash would still bring the gap back, so nothing may vouch for the whole log yet.
    resetWaiting = true;
    reshape();
  }

  void dropUnsynced() {
    truncateAfter(storedIndex);
  }

  boolean isShelved() {
    return (number & SHELF) != 0;
  }

  boolean exists() {
    return damaged || note.length > 0 || !shape.isUntouched();
  }

  /** Whether nothing on the disk, or on its way there, needs this object. */
  boolean mayBeForgotten() {
    return isUnwanted && !exists() && !queued && durableIndex() >= 0 && isNoteDurable();
  }

  boolean holds(Entry entry) {
    return shape.holds(entry.index(), entry.term());
  }

  boolean holds(Entries run) {
    return shape.holds(run.firstIndex(), run.term()) && shape.holds(run.lastIndex(), run.term());
  }

  boolean hasEntries() {
    return lastIndex() > baseIndex();
  }

  SectionIndex sections() {
    if (sections == null) {
      sections = new SectionIndex(log.sparePages);
    }
    return sections;
  }

  /** The entries from this index on are in memory. */
  long firstCachedIndex() {
    return lastIndex() + 1 - (cache == null ? 0 : cache.count());
  }

  /** Frees the older half of the durable entries in memory. */
  void evictHalf() {
    long first = firstCachedIndex();
    evictThrough(first + (storedIndex - first) / 2);
  }

  /** The base may rise to this index without costing this node anything. */
  long checkpointedIndex() {
    return Math.max(baseIndex(), Math.min(checkpointedIndex, storedIndex));
  }

  /** The base may rise to this index without costing an absent member anything either. */
  long unneededIndex() {
    return Math.max(baseIndex(), Math.min(checkpointedIndex(), Math.min(retainedAfter, heldAfter)));
  }

  /** The caller sees to it that the new base becomes durable. */
  void raiseBase(long index) {
    if (index > baseIndex()) {
      shape.raiseBase(index);
      sections = sections().after(index);
      evictThrough(index);
    }
  }

  /** Moves entries that are durable in a second place there, unless they were cut meanwhile. */
  void onCarried(SectionIndex moved, int cutsBefore) {
    if (cuts == cutsBefore) {
      sections = sections().overlaid(moved);
    }
  }

  /**
   * Adds the waiting changes to a batch, or a prefix of them if that is full. The shape is left out
   * if a manifest will bring it.
   */
  void writeChanges(BatchWriter batch, boolean withManifest) {
    LongFunction<Entries> runs = this::unwrittenRun;
    while (writtenIndex < (batch.isFull() ? reshapedAtIndex : lastIndex())) {
      writtenIndex = batch.putSection(number, writtenIndex + 1, lastIndex(), runs, sections());
    }
    if (reshaped && !withManifest) {
      batch.putShape(this);
    }
    reshaped = false;
    resetWriting = resetWaiting;
    resetWaiting = false;
    noteWriting = noteWaiting;
    noteWaiting = false;
  }

  /** The last entry that is in a batch. No record may speak of a later one. */
  long writtenIndex() {
    return writtenIndex;
  }

  /** The weight of the entries that are in no batch yet. */
  long unwrittenBytes() {
    long bytes = 0;
    for (long index = writtenIndex; index < lastIndex(); ) {
      Entries run = unwrittenRun(index + 1);
      bytes += run.weightBytes();
      index = run.lastIndex();
    }
    return bytes;
  }

  private Entries unwrittenRun(long index) {
    return Objects.requireNonNull(cached(index));
  }

  void encodeShape(Encoder out) {
    shape.encodeThrough(
        writtenIndex, out.putVar(number).putBoolean(damaged).putVar(checkpointedIndex()));
    if (note.length > 0) {
      out.putByte(Batch.NOTE).putVar(number).putBytes(note);
    }
  }

  void onWritten() {
    storedIndex = writtenIndex;
    resetWriting = false;
    noteWriting = false;
    evictUnneeded();
  }

  /** Makes the changes of a failed batch wait again. The next batch has a manifest. */
  void onWriteFailed() {
    writtenIndex = storedIndex;
    sections().truncateAfter(storedIndex);
    resetWaiting |= resetWriting;
    resetWriting = false;
    noteWaiting |= noteWriting;
    noteWriting = false;
  }

  private void cutAfter(long index) {
    cuts++;
    committedIndex = Math.min(committedIndex, index);
    storedIndex = Math.min(storedIndex, index);
    writtenIndex = Math.min(writtenIndex, index);
    uncachedIndex = Math.min(uncachedIndex, index);
    checkpointedIndex = Math.min(checkpointedIndex, index);
    unreadIndex = Math.min(unreadIndex, index);
    sections().truncateAfter(index);
    if (cache != null) {
      cache.dropAfter(index);
    }
    reshape();
  }

  void reshape() {
    reshaped = true;
    reshapedAtIndex = lastIndex();
    log.writer.onChange(this, 0);
  }

  private void evictUnneeded() {
    evictThrough(Math.min(uncachedIndex, heldInCacheAfter));
  }

  private void evictThrough(long index) {
    if (cache != null) {
      cache.dropThrough(Math.min(index, storedIndex));
    }
  }
}
