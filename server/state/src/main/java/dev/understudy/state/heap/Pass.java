package dev.understudy.state.heap;

import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.service.Digests;
import dev.understudy.service.Dropped;
import dev.understudy.service.Service;
import dev.understudy.service.VersionedMachine;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.work.Invocation;
import dev.understudy.state.work.Invocation.Breach;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a partition's log, from a checkpoint on. It runs on the worker. A failed write may
 * have left anything in the service's fields, so it ends the pass.
 */
final class Pass {
  /** Stands for a state that cannot be saved. */
  private static final VersionedMachine.Sample UNSAVED =
      new VersionedMachine.Sample(1, List.of(), 0);

  /** The writes that were queued ahead of one may have made the state so many times larger. */
  private static final int MOST_GROWTH = 4;

  private final PartitionMachine machine;
  private final Service service;
  private final VersionedMachine instance;
  private final Ledger ledger;
  private boolean isUnsavable;

  /** Whether the state was tried after its last change. */
  private boolean isKnownSavable;

  private volatile int trialSteps;

  /** Once set, by any thread, no more work begins. */
  volatile boolean ended;

  /**
   * What came of an entry.
   *
   * @param sample null unless the digest is that of the state
   * @param alarm what an operator must hear, if anything
   * @param stop how this replica differs from the primary, in which case nothing was applied
   */
  record Outcome(
      Status status,
      byte[] result,
      int digest,
      VersionedMachine.@Nullable Sample sample,
      boolean hasSwitched,
      @Nullable String alarm,
      @Nullable Stop stop) {
    /** It is -1 unless the entry took a sample. */
    int stateBytes() {
      return sample == null ? -1 : sample.bytes();
    }

    List<Integer> orders() {
      return sample == null ? List.of() : sample.orders();
    }
  }

  Pass(PartitionMachine machine, Service service) {
    this.machine = machine;
    this.service = service;
    instance = (VersionedMachine) machine.instance();
    ledger = new Ledger(instance.memo());
  }

  boolean hasLoadedOtherContent() {
    return instance.hasLoadedOtherContent();
  }

  boolean hasFallenBack() {
    return instance.hasFallenBack();
  }

  long version() {
    return instance.version();
  }

  int savedBytes() {
    return instance.savedBytes();
  }

  /**
   * Applies an entry and its note.
   *
   * @param skipReason null unless the service's code is to be left out
   * @param heedsChecks false if an operator has accepted the differences up to here
   * @param heedsDoubts false if a later entry says to go on whatever reads have shown
   * @param mayBeDropped whether it fails if it returns too much, or is found to leave a state that
   *     cannot be saved
   */
  Outcome apply(
      Entry entry,
      @Nullable Note note,
      @Nullable String skipReason,
      boolean heedsChecks,
      boolean heedsDoubts,
      boolean mayBeDropped) {
    String difference = note instanceof Note.Check check ? ledger.settle(check, instance) : null;
    String doubt = entry.term() == machine.position().term() ? null : ledger.takeDoubt();
    if (difference != null && heedsChecks) {
      return stopAt(new Stop.Differs(difference));
    } else if (doubt != null && heedsChecks && heedsDoubts) {
      return stopAt(new Stop.Doubted(doubt));
    }
    instance.impose(skipReason == null ? null : Dropped.result(skipReason));
    instance.repeatEarlierRelease(
        note instanceof Note.Check stated
            ? stated.samples() && Note.isEarlierCheck(entry)
            : !(note instanceof Note.Held));
    int chargedBytes = chargedBytes(note, skipReason);
    // A state that is spoilt already is no fault of this write, which may be on the way to mend it.
    boolean mustStaySavable =
        chargedBytes > 0
            && savedBytes() <= MOST_GROWTH * chargedBytes
            && (isKnownSavable || tryToSave() == null);
    byte[] result = machine.apply(entry);
    Status status = machine.status();
    Write write = entry.write();
    if (write != null) {
      if (mayBeDropped) {
        Invocation.requireFits(result);
      }
      Throwable unsaved = mustStaySavable ? tryToSave() : null;
      if (unsaved != null && mayBeDropped) {
        throw new Breach("left a state that cannot be saved: " + unsaved);
      }
      isKnownSavable = mustStaySavable && unsaved == null;
      int digest = Note.Check.digestOf(status, result);
      ledger.onWrite(entry.index(), callOf(service, write), digest);
      return new Outcome(status, result, digest, null, false, null, null);
    } else if (note instanceof Note.Ask ask) {
      byte[] found = skipReason == null ? read(ask.command()) : Dropped.result(skipReason);
      int digest = Digests.ofResult(found);
      ledger.onRead(entry.index(), methodOf(service, ask.command()), digest);
      return new Outcome(status, found, digest, null, false, null, null);
    } else if (note instanceof Note.Check check && check.samples()) {
      return sample(entry.index(), skipReason != null);
    }
    boolean switched =
        note instanceof Note.Use use && skipReason == null && use(use, entry.index(), mayBeDropped);
    return new Outcome(status, result, 0, null, switched, ledger.takeOrderAlarm(), null);
  }

  private @Nullable Throwable tryToSave() {
    int before = trialSteps;
    trialSteps = before + 1;
    Throwable unsaved = instance.tryToSave();
    trialSteps = before + 2;
    return unsaved;
  }

  /** How often a save beside a write has begun or ended. Any thread may ask. */
  int trialSteps() {
    return trialSteps;
  }

  boolean isTryingToSave() {
    return trialSteps % 2 != 0;
  }

  /** It is 0 unless the state is to be saved after that entry's write. */
  static int chargedBytes(@Nullable Note note, @Nullable String skipReason) {
    return note instanceof Note.Held held && skipReason == null ? held.chargedBytes() : 0;
  }

  private Outcome stopAt(Stop stop) {
    ended = true;
    return new Outcome(Status.UNCERTAIN, new byte[0], 0, null, false, null, stop);
  }

  static String methodOf(Service service, byte[] command) {
    return service.methodOf(command, 0, command.length);
  }

  static Ledger.Call callOf(Service service, Write write) {
    return Ledger.Call.of(service.methodOf(write.bytes(), write.offset(), write.length()), write);
  }

  private Outcome sample(long index, boolean isSkipped) {
    VersionedMachine.Sample sample = UNSAVED;
    String alarm = null;
    try {
      if (!isSkipped) {
        sample = instance.sample();
        isUnsavable = false;
      }
    } catch (IOException | RuntimeException unsaved) {
      if (!isUnsavable) {
        alarm =
            "cannot be saved, and so neither copied nor upgraded, since %s: %s"
                .formatted(ledger.writesSinceSample(), unsaved);
      }
      isUnsavable = true;
    }
    if (alarm == null) {
      alarm = ledger.takeOrderAlarm();
    }
    ledger.onSample(index, sample.digest(), sample.orders());
    return new Outcome(Status.OK, new byte[0], sample.digest(), sample, false, alarm, null);
  }

  /** Returns whether the state has passed from one version to another. */
  private boolean use(Note.Use use, long index, boolean mayBeDropped) {
    try {
      if (index == 1) {
        instance.beginWith(use.version());
      } else if (use.switches(version(), index)) {
        isKnownSavable = false;
        instance.switchTo(use.version(), mayBeDropped);
        return true;
      }
      return false;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  byte[] read(byte[] command) {
    return machine.read(command);
  }

  /** Comes before the state is saved. */
  void prepareToSave() {
    instance.setMemo(ledger.encode());
  }
}
