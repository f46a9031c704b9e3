package dev.understudy.state.heap;

import dev.understudy.env.Environment;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.service.Versions;
import dev.understudy.state.PartitionState;
import dev.understudy.state.PartitionState.Answer;
import dev.understudy.state.Rerun;
import dev.understudy.state.calls.CallHost;
import dev.understudy.state.engine.Host;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.work.Track;
import dev.understudy.state.work.Turns;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The loop's side of a heap service's partition. It sends entries and reads to the worker, and
 * stops at an entry that fails or that shows a difference from the primary.
 *
 * <p>A change to fields cannot be taken back. So a stop ends by a new {@link Pass} from the last
 * checkpoint, and no checkpoint or copy is made between an entry and the note that skips it.
 */
public final class HeapCalls implements Rerun {
  private static final byte[] NOTHING = {};

  /** Counted here and not by the queue, which a partition that hangs must not fill. */
  private static final long BUSY_BYTES = 256 << 10;

  /** A change of version may take so many times {@code call_time}, and once more for each MiB. */
  private static final int SWITCH_PATIENCE = 4;

  /** Well above what it allocates for a state of the smallest items, garbage included. */
  private static final long SWITCH_BYTES_PER_SAVED_BYTE = 1024;

  final CallHost shared;
  final int partition;
  final Track track = new Track();
  private final Host host;
  private final SlowWrites slowWrites;
  private final Budgets budgets;
  private final Owner owner;
  private final Unproven unproven = new Unproven();
  private final Unlogged unlogged = new Unlogged();
  private final Resumptions resumptions = new Resumptions();
  private final Retries retries = new Retries();
  private final ReplayTime replayTime;
  private final SwitchGate gate;

  /** Those who wait for entries that an ended pass did not run, by index. */
  private final Map<Long, Answer> waiting = new TreeMap<>();

  /** Those who wait for logged reads that have not committed, by index. */
  private final Map<Long, Answer> awaited = new TreeMap<>();

  private Stage stage = new Loading();
  private long finishedIndex;
  private long changedIndex;
  private long rereadAtNanos = Long.MAX_VALUE;
  private long wentBackAtIndex;
  private long queuedBytes;
  private int savedBytes;

  /** The version that the state has after the entries that have been sent to the worker. */
  private long sentVersion;

  private sealed interface Stage {}

  private record Loading() implements Stage {}

  private record Running(Pass pass) implements Stage {}

  private record Stopped(Stop stop, boolean holdsAnswers) implements Stage {}

  private record Closed() implements Stage {}

  /**
   * The state that these calls belong to.
   *
   * @param reload loads the last checkpoint anew, and then calls {@link #begin}
   */
  public record Owner(Runnable reload, Runnable checkpoint, Runnable onReady) {}

  /** A loop's partitions share these. */
  public record Budgets(
      SaveBudget afterWrites, SaveBudget beforeReads, ReplayBudget replay, Turns switches) {
    void onSaved(long queuedNanos, long nanos) {
      afterWrites.onSaved(nanos - queuedNanos, nanos);
      beforeReads.onSaved(nanos - queuedNanos, nanos);
    }
  }

  public HeapCalls(
      CallHost shared, SlowWrites slowWrites, Budgets budgets, int partition, Owner owner) {
    this.shared = shared;
    this.slowWrites = slowWrites;
    this.budgets = budgets;
    this.partition = partition;
    this.owner = owner;
    host = shared.host;
    replayTime = new ReplayTime(host.env());
    gate = new SwitchGate(host, budgets.switches);
  }

  /** Starts a pass from a checkpoint or a copy. */
  public void begin(PartitionMachine machine) {
    long index = machine.position().index();
    finishedIndex = index;
    changedIndex = index;
    unlogged.clear();
    replayTime.onPassBegun();
    Pass pass = new Pass(machine, host.service());
    savedBytes = pass.savedBytes();
    sentVersion = pass.version();
    stage = new Running(pass);
    onCheckpointed(index);
    if (resumptions.forgetSkipsThrough(index)) {
      stop(
          new Stop.Differs("its checkpoint at entry " + index + " holds a write that was skipped"));
    } else if (index > 0) {
      queue(new LoadCheck(this, pass, index));
    }
  }

  /** Takes the place of {@link #begin}. */
  public void onUnloadable(String reason) {
    rereadAtNanos = Long.MAX_VALUE;
    stop(new Stop.Unloadable(reason));
  }

  /** The same for a cause that may pass, so that it is worth another try after that long. */
  public void onUnreadable(String reason, long pauseNanos) {
    onUnloadable(reason);
    rereadAtNanos = host.env().nanos() + pauseNanos;
  }

  /** As {@link Resumptions#rescuerOf}. */
  public long rescuerOf(long checkpointIndex) {
    return resumptions.rescuerOf(checkpointIndex);
  }

  /** The note with which a primary gets past that stop. */
  public Note.Resumption resumptionOf(Stop stop) {
    return stop.resumption(Versions.of(host.service()).own());
  }

  void alarm(String text) {
    host.env().log(Environment.Level.ALARM, "partition " + partition + " " + text);
  }

  boolean isRunning(Pass pass) {
    return stage instanceof Running running && running.pass == pass;
  }

  public boolean isBusy() {
    return stage instanceof Loading || queuedBytes > BUSY_BYTES;
  }

  /** As {@link PartitionState#run}. */
  public Entry complete(Entry draft) {
    return draft.write() == null
        ? draft
        : new Note.Held(budgets.afterWrites.take(savedBytes, host.env().nanos())).addTo(draft);
  }

  /** Has the {@link Note.Ask} that this term logs at that index answered. */
  public void await(long index, Answer answer) {
    awaited.put(index, answer);
  }

  /** The term is over, so other entries may take those indexes. */
  public void refuseAwaited() {
    refuse(awaited);
  }

  /** As {@link PartitionState#apply}. */
  public void apply(Entry entry, @Nullable Answer given) {
    Note note = Note.of(entry);
    Answer answer = note instanceof Note.Ask ? awaited.remove(entry.index()) : given;
    if (note instanceof Note.Check check) {
      unproven.onCheck(check);
    }
    if (note instanceof Note.Resumption resumption
        && entry.index() > resumptions.lastIndex()
        && resumptions.takeUp(entry.index(), resumption, unproven)) {
      goBack();
    } else if (!(stage instanceof Running running)) {
      passOver(entry, answer);
    } else if (answer != null) {
      runAllAsPrimary();
      send(running.pass, entry, answer, true);
    } else {
      unproven.add(entry);
      for (Entry next = unproven.pollProven(sentVersion);
          next != null;
          next = unproven.pollProven(sentVersion)) {
        send(running.pass, next, null, false);
      }
    }
  }

  /** Runs the entries that a backup would hold back until their primary had got past them. */
  public void runAllAsPrimary() {
    runAll(true);
  }

  private void runAll(boolean isPrimary) {
    for (Entry next = unproven.poll(); next != null; next = unproven.poll()) {
      if (stage instanceof Running running) {
        send(running.pass, next, null, isPrimary);
      } else {
        passOver(next, null);
      }
    }
  }

  private void send(Pass pass, Entry entry, @Nullable Answer answer, boolean isPrimary) {
    if (queuedBytes == 0) {
      replayTime.onBusy();
    }
    budgets.replay.onSent(host.env().nanos());
    queuedBytes += entry.weightBytes();
    Apply job = new Apply(pass, entry, answer, isPrimary);
    if (job.note instanceof Note.Use use && entry.index() == 1) {
      sentVersion = use.version();
    } else if (job.note instanceof Note.Use use
        && job.skipReason == null
        && use.switches(sentVersion, entry.index())) {
      sentVersion = use.version();
      job.turn = gate.awaitTurn();
    }
    queue(job);
  }

  private void queue(HeapJob job) {
    gate.pass(() -> shared.queue.add(job));
  }

  private void goBack() {
    host.env().reached("a heap state goes back to its checkpoint");
    wentBackAtIndex = resumptions.lastIndex();
    moveTo(new Loading());
    // The jobs of the ended pass come back first, and leave their answers.
    gate.pass(() -> shared.queue.add(track, () -> this, unused -> owner.reload.run()));
  }

  private void passOver(Entry entry, @Nullable Answer answer) {
    finishedIndex = Math.max(finishedIndex, entry.index());
    if (answer != null) {
      waiting.put(entry.index(), answer);
    }
    if (stage instanceof Closed || (stage instanceof Stopped stopped && !stopped.holdsAnswers)) {
      refuse(waiting);
    }
  }

  private static void refuse(Map<Long, Answer> callers) {
    List<Answer> refused = List.copyOf(callers.values());
    callers.clear();
    refused.forEach(caller -> caller.accept(Status.UNCERTAIN, NOTHING));
  }

  private void stop(Stop stop) {
    host.env().reached("a heap state stops");
    moveTo(new Stopped(stop, true));
    host.env().atEndOfTurn(owner.onReady);
  }

  private void moveTo(Stage next) {
    if (stage instanceof Running running) {
      running.pass.ended = true;
    }
    stage = next;
    budgets.replay.forget(this);
    runAll(false);
  }

  public void read(byte[] command, Answer answer) {
    runAllAsPrimary();
    if (stage instanceof Running running) {
      queue(new HeapRead(this, running.pass, command, answer));
    } else {
      answer.accept(Status.OVERLOADED, NOTHING);
    }
  }

  /**
   * Whether a checkpoint would get past that index, with a state that others may go on from. It
   * leaves out the writes that are held back, since it could not be rid of one that is skipped.
   */
  public boolean mayCheckpoint(long appliedIndex, long durableIndex) {
    return maySave(appliedIndex) && unproven.lastReleasedIndex(appliedIndex) > durableIndex;
  }

  private boolean maySave(long appliedIndex) {
    return stage instanceof Running
        && unproven.lastReleasedIndex(appliedIndex) >= resumptions.lastIndex();
  }

  /** A copy must have every entry given so far. */
  public void prepareCopy() {
    runAll(false);
  }

  /** Saves the state on the worker, after the entries that are not held back. */
  public <T> void save(
      long appliedIndex, Supplier<T> saving, Consumer<T> then, Consumer<IOException> failed) {
    if (stage instanceof Running running && maySave(appliedIndex)) {
      queue(new HeapSave<>(this, running.pass, saving, then, failed));
    } else {
      failed.accept(new IOException("the state has stopped"));
    }
  }

  private void checkpoint() {
    replayTime.onCheckpoint();
    budgets.replay.forget(this);
    owner.checkpoint.run();
  }

  /** The entries through that index will not be applied here again. */
  public void onCheckpointed(long index) {
    resumptions.onCheckpointed(index);
    slowWrites.forget(partition, 0, index);
  }

  public void close() {
    moveTo(new Closed());
    refuseAwaited();
    refuse(waiting);
  }

  @Override
  public @Nullable Stop stop() {
    return stage instanceof Stopped stopped ? stopped.stop : null;
  }

  @Override
  public long finishedIndex() {
    return finishedIndex;
  }

  /** Whether every entry through that index has run to its end, or been skipped. */
  public boolean hasRunThrough(long index) {
    return stage instanceof Running && finishedIndex >= Math.max(index, resumptions.lastIndex());
  }

  @Override
  public void releaseWaiting() {
    if (stage instanceof Stopped stopped) {
      stage = new Stopped(stopped.stop, false);
      refuse(waiting);
    }
  }

  /** Whether a primary has digests to log, now or later. */
  public boolean owesCheck() {
    return stage instanceof Loading
        || queuedBytes > 0
        || (stage instanceof Running && unlogged.isOwed());
  }

  /** The last entry that may have changed the state. */
  public long changedIndex() {
    return changedIndex;
  }

  public boolean isSampleDue() {
    return unlogged.isSampleDue(host.env().nanos());
  }

  /** Returns whether the state may be sampled for the sake of a read, and charges for it. */
  public boolean takeSampleForRead() {
    return budgets.beforeReads.take(savedBytes, host.env().nanos()) > 0;
  }

  /** Takes the digests that have not been logged. It is null if there is nothing to log. */
  public Note.@Nullable Check takeCheck(boolean samples) {
    return unlogged.take(samples);
  }

  @Override
  public boolean awaitsSkip() {
    return stop() instanceof Stop.Failed failed
        && failed.wasHeld()
        && !unproven.isProven(failed.index());
  }

  @Override
  public boolean tryAgain() {
    boolean isDue =
        stop() instanceof Stop.Failed failed
            ? !slowWrites.isGivenUpForGood(partition, failed.index())
                && retries.take(failed.index(), host.env().nanos())
            : stop() instanceof Stop.Unloadable && host.env().nanos() >= rereadAtNanos;
    if (isDue) {
      goBack();
    }
    return isDue;
  }

  private final class Apply extends HeapJob {
    private final Entry entry;
    private final @Nullable Note note;
    private final @Nullable Answer answer;
    private final @Nullable String skipReason;
    private final boolean heedsChecks;
    private final boolean heedsDoubts;
    private final boolean isGivenUp;
    private final boolean mayBeDropped;
    private Pass.@Nullable Outcome outcome;
    private final long queuedNanos = host.env().nanos();
    private int savedBytesAfter;
    private SwitchGate.@Nullable Turn turn;

    Apply(Pass pass, Entry entry, @Nullable Answer answer, boolean isPrimary) {
      super(HeapCalls.this, pass);
      this.entry = entry;
      note = Note.of(entry);
      this.answer = answer;
      skipReason =
          note instanceof Note.Use
                  && pass.hasFallenBack()
                  && resumptions.isBeforeRescue(entry.index())
              ? "that version cannot load the state"
              : resumptions.skipReason(entry.index());
      heedsChecks = resumptions.heedsChecksAt(entry.index());
      heedsDoubts = resumptions.heedsDoubtsAt(entry.index());
      isGivenUp =
          skipReason == null
              && !retries.covers(entry.index())
              && slowWrites.isGivenUp(partition, entry.index());
      // Only a primary can have an entry skipped, and only one whose result nobody has seen.
      mayBeDropped =
          isPrimary && (note instanceof Note.Held || note instanceof Note.Use) && !hasEndedWell();
    }

    @Override
    protected void body() {
      if (isGivenUp) {
        throw new Breach("has twice been slow and not ended well, so this node runs it no more");
      }
      outcome = pass.apply(entry, note, skipReason, heedsChecks, heedsDoubts, mayBeDropped);
      savedBytesAfter = pass.savedBytes();
    }

    /**
     * Saving and loading take as long, and as much room, as the state is large. But a version whose
     * load has yet to return anywhere may never do so.
     */
    @Override
    protected boolean isLimited() {
      return hasResult() || (isSwitch() && !hasEndedWell());
    }

    private boolean isSwitch() {
      return turn != null;
    }

    private boolean hasResult() {
      return entry.write() != null || note instanceof Note.Ask;
    }

    /** If so, its caller may have the result, and it must not fail here for being slower. */
    private boolean hasEndedWell() {
      return isCurrent() && (note == null || unproven.isProven(entry.index()));
    }

    @Override
    protected long memoryBytes() {
      return isSwitch() || hasEndedWell() || pass.isTryingToSave()
          ? Long.MAX_VALUE
          : super.memoryBytes();
    }

    /** It is not endless, since a replica whose state differs may never get through. */
    @Override
    protected int patience() {
      if (isSwitch()) {
        return SWITCH_PATIENCE + (pass.savedBytes() >> 20);
      }
      return hasEndedWell() || pass.isTryingToSave() ? retries.patience(entry.index()) : 1;
    }

    /** The saves beside a write are no work of its own. */
    @Override
    protected int part() {
      return pass.trialSteps();
    }

    @Override
    protected boolean mayBeBlamedForHeap() {
      return !(hasEndedWell() && retries.covers(entry.index()));
    }

    @Override
    protected long explainedBytes() {
      return isSwitch() ? SWITCH_BYTES_PER_SAVED_BYTE * pass.savedBytes() : 0;
    }

    @Override
    protected void onSetAside() {
      if (isLimited()) {
        slowWrites.onSlow(partition, entry.index());
      }
    }

    @Override
    String call() {
      Write write = entry.write();
      if (write != null) {
        return Pass.callOf(host.service(), write).toString();
      } else if (note instanceof Note.Ask ask) {
        return Pass.methodOf(host.service(), ask.command());
      }
      return note instanceof Note.Use use
          ? "load (for version " + Versions.name(use.version()) + ")"
          : "save";
    }

    @Override
    public void conclude() {
      if (failure() != null) {
        pass.ended = true;
      }
    }

    @Override
    public void finish() {
      if (turn != null) {
        turn.end();
      }
      boolean wasBusy = isBusy();
      queuedBytes -= entry.weightBytes();
      budgets.replay.onReturned(host.env().nanos());
      Throwable failure = failure();
      if (!isCurrent()) {
        passOver(entry, answer);
      } else if (failure != null) {
        String text = name() + " failed at entry " + entry.index() + ": it " + describe(failure);
        if (note instanceof Note.Use) {
          host.env().log(Environment.Level.ALARM, text);
        } else {
          shared.warn(text);
        }
        stop(new Stop.Failed(entry.index(), call(), causeOf(failure), note != null));
        passOver(entry, answer);
      } else {
        report(Objects.requireNonNull(outcome));
      }
      if (wasBusy && !isBusy()) {
        owner.onReady.run();
      }
    }

    private void report(Pass.Outcome ran) {
      long index = entry.index();
      if (ran.stop() != null) {
        stop(ran.stop());
        passOver(entry, answer);
        return;
      }
      finishedIndex = index;
      savedBytes = savedBytesAfter;
      if ((mayBeDropped && Pass.chargedBytes(note, skipReason) > 0) || ran.sample() != null) {
        budgets.onSaved(queuedNanos, host.env().nanos());
      }
      if (skipReason == null) {
        slowWrites.forget(partition, index, index);
      }
      if (ran.alarm() != null) {
        alarm(ran.alarm());
      }
      keepDigest(ran);
      host.observer()
          .onApplied(
              partition, entry, ran.status(), entry.write() == null ? NOTHING : ran.result());
      Answer caller = answer != null || waiting.isEmpty() ? answer : waiting.remove(index);
      if (caller != null) {
        caller.accept(ran.status(), ran.result());
      }
      boolean isLong = replayTime.onRan(entry, ran.stateBytes());
      if (index == wentBackAtIndex || ran.hasSwitched() || isLong) {
        // So that the next pass is short, and needs no earlier version.
        checkpoint();
      } else if (!replayTime.isReplayed(entry)) {
        budgets.replay.onRan(HeapCalls.this, savedBytes);
      }
      HeapCalls due = budgets.replay.due();
      if (due != null) {
        due.checkpoint();
      }
    }

    private void keepDigest(Pass.Outcome ran) {
      Environment env = host.env();
      if (note instanceof Note.Check check) {
        unlogged.onStated(check);
      } else if (note instanceof Note.Resumption) {
        unlogged.wantSample();
      }
      if (entry.write() != null || ran.hasSwitched()) {
        changedIndex = entry.index();
      }
      if (hasResult() || ran.hasSwitched()) {
        unlogged.onChange(env.nanos());
      }
      // A switch has no digest, but backups wait for the check that covers it.
      if (hasResult() || ran.stateBytes() >= 0 || ran.hasSwitched()) {
        unlogged.add(entry.index(), ran.digest(), ran.orders());
      }
      if (ran.stateBytes() >= 0) {
        unlogged.onSample(ran.stateBytes(), env.nanos());
      }
      if (!hasResult() && (ran.stateBytes() >= 0 || !(note instanceof Note.Check))) {
        // No answer tells a primary that it can now log more.
        env.atEndOfTurn(owner.onReady);
      }
    }
  }
}
