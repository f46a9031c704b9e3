package dev.understudy.state.calls;

import dev.understudy.env.Environment;
import dev.understudy.env.Slots;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.state.DiskStore;
import dev.understudy.state.Growth;
import dev.understudy.state.PartitionState.Answer;
import dev.understudy.state.PartitionState.Completed;
import dev.understudy.state.ids.Mode;
import dev.understudy.state.ids.RequestIds;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.rows.Changes;
import dev.understudy.state.rows.Miss;
import dev.understudy.state.work.Invocation;
import dev.understudy.state.work.Track;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The loop's side of a store service's partition, whichever store has its rows. It sends entries
 * and calls to the worker, and holds a read's answer until all that it could see is committed.
 */
public final class StoreCalls {
  public static final String RERUN_ALARM = "has run a write twice";

  private static final byte[] NOTHING = {};
  private static final int JOB_BYTES = 256;

  public final Track track;
  final CallHost shared;
  final Backing backing;

  /** The number of its page in the {@link StagedRuns}, or 0. */
  int stagedPage;

  final int partition;
  private final Slots<CallToRead>.Queue held;
  private @Nullable Runner runner;

  /** Null unless a call has missed in this term. */
  private @Nullable ParkedCalls parked;

  /** Null unless a heap service has a runner. */
  private @Nullable SharedSaves saves;

  /** The term of the writes that the runner has been given, or 0. */
  private long runnerTerm;

  private long appliedIndex;
  private Mode mode = Mode.OPEN;
  private volatile boolean closed;

  /** The slot of the newest of the writes that wait to run alone, and what all of those may add. */
  private int lastQueued = Slots.NONE;

  private volatile Growth growth = Growth.ANY;

  /** The one that the worker used last. */
  private @Nullable PartitionMachine machine;

  /**
   * Where the rows are. All but {@link #fetchAhead}, {@link #onDamaged} and {@link #onFailedRead}
   * is called on the worker.
   */
  public interface Backing {
    PartitionMachine machine();

    /** See {@link dev.understudy.env.Warmable#listParts}. A call may be running aside. */
    default void listParts(List<Object> found) {
      found.add(this);
    }

    /** The same, or null if that would have to read the disk. */
    default @Nullable PartitionMachine machineAtHand() {
      return machine();
    }

    /** What all its work is to wait for, if making that would wait for the disk. */
    default @Nullable Miss missOfMachine() {
      return null;
    }

    /** Says whether the call's rows may end it with a {@link Miss}, and which one ended it last. */
    default void beforeCall(boolean mayMiss, @Nullable Miss lastMiss) {}

    /** Has a group's first row brought into the cache, for a call that is yet to run. */
    default void fetchAhead(byte[] group) {}

    default void afterCall() {}

    /** Whether the last call has descended in some group. */
    default boolean hasDescended() {
      return false;
    }

    /** No call is expected for a while. */
    default void afterLastCall() {}

    default void afterApplying(Entry entry) {}

    /**
     * A read of the disk has failed in a call, of which nothing is kept. Returns whether sending
     * the call again would be of no use.
     */
    default boolean onCallFailed(DiskStore.Failure failure) {
      throw failure;
    }

    /** A failed read that has left the state usable, for {@link #onFailedRead}. */
    default DiskStore.@Nullable Failure takeFailedRead() {
      return null;
    }

    default void onFailedRead(DiskStore.Failure failure) {}

    /** What work that can start again is to wait for after a failed read, if that may help. */
    default @Nullable Miss pauseFor(DiskStore.Failure failure) {
      return null;
    }

    /** A read of the disk has failed, without which the state cannot go on. */
    default void onFailure(DiskStore.Failure failure) {
      throw failure;
    }

    /** Why the state is of no more use, if it is not. */
    default @Nullable String damage() {
      return null;
    }

    default void onDamaged(String reason) {}
  }

  public StoreCalls(CallHost shared, int partition, Track track, Backing backing) {
    this.shared = shared;
    this.partition = partition;
    this.track = track;
    this.backing = backing;
    held = shared.heldReads.new Queue();
    track.workerParts = this::listWorkerParts;
    track.releaseWithheld = () -> shared.stagedRuns.release(stagedPage);
  }

  /** See {@link dev.understudy.env.Warmable#listParts}. */
  public void listLoopParts(List<Object> found) {
    Collections.addAll(found, this, track, held);
  }

  /** Reads those parts. The caller must keep the sum. */
  public long warm() {
    return appliedIndex + track.warm() + held.size();
  }

  private void listWorkerParts(List<Object> found) {
    found.add(this);
    backing.listParts(found);
    if (machine != null) {
      machine.listParts(found);
    }
    // The loop may be changing it, and either value will do.
    Runner latest = runner;
    if (latest != null) {
      latest.listParts(found);
    }
  }

  /** For the worker. */
  PartitionMachine machine() {
    PartitionMachine latest = backing.machine();
    if (machine != latest) {
      machine = latest;
    }
    return latest;
  }

  /** As {@link PartitionState#apply(Entry, Answer)}. */
  public void apply(Entry entry, @Nullable Answer answer) {
    appliedIndex = entry.index();
    if ((entry.write() != null || entry.effect() != null) && entry.term() != runnerTerm) {
      dismissRunner();
    }
    shared.queue.add(new Apply(entry, answer));
    Effect effect = entry.effect();
    if (effect != null) {
      shared.host.observer().onApplied(partition, entry, effect.status(), effect.result());
    } else if (entry.write() == null) {
      shared.host.observer().onApplied(partition, entry, Status.OK, NOTHING);
    }
    sendHeld();
  }

  /** As {@link PartitionState#apply(Entries)}. */
  public void apply(Entries run) {
    appliedIndex = run.lastIndex();
    if (run.term() != runnerTerm) {
      dismissRunner();
    }
    if (runner != null || !shared.stagedRuns.tryAdd(this, run)) {
      shared.queue.addLater(new ApplyRun(run, runner, StagedRuns.NONE));
    }
    shared.host.observer().onApplied(partition, run);
    sendHeld();
  }

  void queueStaged(Entries runs, int page) {
    appliedIndex = Math.max(appliedIndex, runs.lastIndex());
    shared.queue.addLater(new ApplyRun(runs, null, page));
  }

  /** The state has the entries through that one already. */
  public void startAfter(long index) {
    appliedIndex = index;
  }

  public long appliedIndex() {
    return stagedPage == StagedRuns.NONE ? appliedIndex : shared.stagedRuns.lastIndexIn(stagedPage);
  }

  /** For {@link StagedRuns#tryJoin}. */
  public int stagedPage() {
    return stagedPage;
  }

  void hold(CallToRead read) {
    held.add(read);
  }

  private void sendHeld() {
    while (!held.isEmpty() && held.oldest().sawIndex <= appliedIndex) {
      held.removeOldest().send();
    }
  }

  /** As {@link PartitionState#run}. */
  public void run(Entry draft, Completed then) {
    runnerTerm = draft.term();
    if (shared.host.service().usesStore()) {
      runAlone(draft, null, then);
    } else {
      saves().add(draft, then);
    }
  }

  /** With a verdict, its call has been dropped and does not run again. */
  void runAlone(Entry draft, @Nullable Effect verdict, Completed then) {
    Write write = draft.write();
    if (write == null) {
      shared.queue.add(track, () -> draft, then);
    } else {
      CallToWrite call =
          new CallToWrite(this, runner(), Request.toWrite(draft, write), verdict, then);
      if (parked == null || !parked.holds(call)) {
        queue(call);
      }
    }
  }

  void queue(CallToWrite call) {
    forgetLastQueued();
    lastQueued = shared.lastQueuedWrites.add(call);
    call.reviewGrowth();
    shared.queue.add(call);
  }

  ParkedCalls parked() {
    if (parked == null) {
      parked = new ParkedCalls(this);
    }
    return parked;
  }

  void onRan(CallToWrite call) {
    if (lastQueued != Slots.NONE && call == shared.lastQueuedWrites.get(lastQueued)) {
      forgetLastQueued();
    }
    shared.reviewGrowth();
  }

  private void forgetLastQueued() {
    if (lastQueued != Slots.NONE) {
      shared.lastQueuedWrites.remove(lastQueued);
      lastQueued = Slots.NONE;
    }
  }

  void setGrowth(Growth allowed) {
    if (allowed != growth) {
      growth = allowed;
    }
  }

  /** Any thread may ask. */
  Growth growth() {
    return growth;
  }

  public void read(byte[] command, Answer answer) {
    CallToRead read = new CallToRead(this, runner(), Request.toRead(command), answer);
    if (!shared.host.service().usesStore()) {
      saves().addRead(read);
    } else if (parked == null || !parked.holds(read)) {
      shared.queue.add(read);
    }
  }

  private SharedSaves saves() {
    if (saves == null) {
      saves = new SharedSaves(this, runner());
    }
    return saves;
  }

  /** As {@link PartitionState#endTerm}. */
  public void endTerm() {
    if (runner != null) {
      runner.abandon();
    }
    dismissRunner();
    ParkedCalls abandoned = parked;
    parked = null;
    if (abandoned != null) {
      abandoned.abandon();
    }
    while (!held.isEmpty()) {
      held.removeOldest().send();
    }
  }

  /** Work that has not begun is left undone. */
  public void close() {
    setMode(Mode.OPEN);
    closed = true;
    endTerm();
  }

  void setMode(Mode now) {
    if (now != mode && !closed) {
      mode = now;
      shared.host.events().onMode(partition, now);
    }
  }

  /** Any thread may ask. */
  public boolean isClosed() {
    return closed;
  }

  Runner runner() {
    if (runner == null) {
      track.queueWithheld();
      runner = new Runner(shared, partition, track);
      shared.running.add(this);
    }
    return runner;
  }

  /** Later calls get a new instance of the service. */
  void renewInstance() {
    shared.queue.add(track, runner()::forgetInstance);
  }

  void forgetRetiredInstance() {
    shared.queue.add(track, runner()::forgetRetiredInstance);
  }

  private void dismissRunner() {
    if (saves != null) {
      saves.end();
      saves = null;
    }
    if (runner != null) {
      Runner ended = runner;
      shared.queue.add(
          track,
          () -> {
            ended.end();
            backing.afterLastCall();
          });
      runner = null;
      shared.running.remove(this);
    }
    runnerTerm = 0;
    forgetLastQueued();
  }

  private void afterApplying(Entry entry, @Nullable Runner ranBy) {
    backing.afterApplying(entry);
    if (ranBy != null) {
      ranBy.onApplied(entry);
    }
  }

  private void tellOfRerun(long index) {
    if (index != 0) {
      shared
          .host
          .env()
          .log(
              Environment.Level.ALARM,
              "partition %d %s (entry %d). That is a bug, unless `resume` gave up its request ids"
                  .formatted(partition, RERUN_ALARM, index));
    }
  }

  private final class Apply extends StoreJob {
    private final Entry entry;
    private final @Nullable Answer answer;
    private final @Nullable Runner ranBy = runner;
    private @Nullable Status status;
    private byte[] result = NOTHING;
    private long rerunIndex;
    private Mode leftMode = Mode.OPEN;

    Apply(Entry entry, @Nullable Answer answer) {
      super(StoreCalls.this);
      this.entry = entry;
      this.answer = answer;
    }

    /** Only the logs of the first release hold writes that have yet to run. */
    @Override
    public @Nullable Request request() {
      Write write = entry.write();
      return write == null || entry.effect() != null ? null : Request.toWrite(entry, write);
    }

    @Override
    @Nullable Invocation begin(PartitionMachine machine) {
      Request request = request();
      result = machine.apply(entry);
      if (request != null) {
        backing.afterCall();
      }
      afterApplying(entry, ranBy);
      status = machine.status();
      rerunIndex = machine.takeRerunIndex();
      leftMode = machine.mode();
      return null;
    }

    @Override
    void report() {
      setMode(leftMode);
      tellOfRerun(rerunIndex);
      Status outcome = closed ? null : status;
      if (outcome != null && entry.write() != null && entry.effect() == null) {
        shared.host.observer().onApplied(partition, entry, outcome, result);
      }
      if (answer != null) {
        answer.accept(
            outcome == null ? Status.UNCERTAIN : outcome, outcome == null ? NOTHING : result);
      }
    }

    @Override
    public int weightBytes() {
      return JOB_BYTES + entry.weightBytes();
    }
  }

  private final class ApplyRun extends StoreJob {
    private final Entries run;
    private final int page;

    // Kept from the run, so that reading ahead need not wait for it.
    private final byte[] bytes;
    private final int offset;
    private final int length;
    private final int count;
    private final int weightBytes;
    private final @Nullable Runner ranBy;
    private final long oldBeforeMillis =
        shared.host.events().hasTooManyIds()
            ? shared.host.events().wallMillis() - RequestIds.SHORTEST_WINDOW_MILLIS
            : Long.MIN_VALUE;
    private Entry @Nullable [] decoded;
    private long rerunIndex;
    private Mode foundMode = Mode.OPEN;
    private Mode leftMode = Mode.OPEN;

    ApplyRun(Entries run, @Nullable Runner ranBy, int page) {
      super(StoreCalls.this);
      this.run = run;
      this.page = page;
      this.ranBy = ranBy;
      bytes = run.array();
      offset = run.offset();
      length = run.length();
      count = run.count();
      weightBytes = JOB_BYTES * count + run.weightBytes();
    }

    @Override
    public @Nullable Request request() {
      return null;
    }

    @Override
    public int warm() {
      return warmBytes(bytes, offset, length)
          + (ranBy == null ? 0 : ranBy.warmEnds())
          + run.count();
    }

    @Override
    public void foresee(Foresight sight) {
      decoded = run.decode();
      for (Entry entry : decoded) {
        Write write = entry.write();
        Effect effect = entry.effect();
        if (write != null && effect != null) {
          sight.expect(backing, write.client(), Changes.firstGroup(effect));
        }
      }
    }

    @Override
    @Nullable Invocation begin(PartitionMachine machine) {
      foundMode = machine.mode();
      for (Entry entry : decoded == null ? run.decode() : decoded) {
        if (entry.write() != null && entry.effect() == null) {
          throw new IllegalStateException("entry " + entry.index() + " lacks its effect");
        }
        machine.apply(entry);
        if (entry.wallMillis() < oldBeforeMillis) {
          machine.shedOldResults();
        }
        afterApplying(entry, ranBy);
      }
      rerunIndex = machine.takeRerunIndex();
      leftMode = machine.mode();
      return null;
    }

    @Override
    void report() {
      if (page != StagedRuns.NONE) {
        shared.stagedRuns.giveBack(page);
      }
      tellOfRerun(rerunIndex);
      // Otherwise the partition need not be fetched into the processor's cache again.
      if (foundMode != Mode.OPEN || leftMode != Mode.OPEN) {
        setMode(leftMode);
      }
    }

    @Override
    public int cost() {
      return count;
    }

    @Override
    public int weightBytes() {
      return weightBytes;
    }
  }
}
