package dev.understudy.conversion;

import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.service.Versions;
import dev.understudy.service.WrappedService;
import dev.understudy.service.call.DroppedResults;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.state.StateSettings;
import dev.understudy.state.Stop;
import dev.understudy.state.ids.IdAccount;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.rows.GroupTable;
import dev.understudy.state.saved.HeapRows;
import dev.understudy.state.snapshot.HeapImage;
import dev.understudy.state.work.Invocation;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs a released log from its checkpoint on, by the rules of the releases that wrote it. It runs
 * on the worker, and is of no use once it has thrown.
 */
final class Replay {
  private final Versions versions;
  private final StateSettings settings;
  private final Course course;
  private final ReleasedInstance instance;
  private final Ledger ledger = new Ledger();
  private @Nullable PartitionMachine machine;
  private @Nullable Converted outcome;

  /** Null while the checkpoint is loaded, and while the outcome is saved. */
  private volatile @Nullable Entry running;

  Replay(Versions versions, StateSettings settings, Course course) {
    this.versions = versions;
    this.settings = settings;
    this.course = course;
    instance = new ReleasedInstance(versions);
  }

  /** An image without a saved state stands for a new instance. */
  void load(HeapImage image) {
    HeapCheckpoint saved = HeapCheckpoint.decode(image.saved());
    long version = course.usesOwnCode() ? versions.own() : versionOf(saved);
    if (course.lastUncheckedIndex() > 0 && !isNamed(versionOf(saved))) {
      throw new Obstacle(
          Obstacle.Kind.UNNAMED_CODE,
          Stop.atForeignCall(course.lastUncheckedIndex(), versions.own()).reason());
    }
    long index = image.position().index();
    if (course.skipsAnyThrough(index)) {
      heed("its checkpoint at entry " + index + " holds a write that was skipped", Long.MAX_VALUE);
    }
    ledger.load(saved.ledger());
    instance.load(saved, version, course.rescuer());
    machine =
        new PartitionMachine(
            new WrappedService(versions, store -> instance),
            settings.idWindowMillis(),
            () -> new GroupTable(0),
            image.position(),
            image.ids(),
            new IdAccount(bytes -> {}));
  }

  private long versionOf(HeapCheckpoint saved) {
    return saved.version() != Versions.UNNAMED
        ? saved.version()
        : versions.kept().stream().filter(this::isNamed).findAny().orElse(versions.kept().get(0));
  }

  private boolean isNamed(long version) {
    return settings.wasLoggedBy(version);
  }

  void apply(Entry entry) {
    running = entry;
    PartitionMachine partition = Objects.requireNonNull(machine);
    long index = entry.index();
    Note note = Note.of(entry);
    if (note instanceof Note.Check check) {
      heed(ledger.settle(check), index);
    } else if (note instanceof Note.Use use && index == 1 && !course.usesOwnCode()) {
      instance.beginWith(use.version());
    }
    if (note instanceof Note.Trust || !course.heedsDigestsAt(index)) {
      ledger.forgetDoubts();
    }
    Write write = entry.write();
    if (!course.mayHaveBeenSeen(index)) {
      partition.apply(
          write == null
              ? entry
              : new Entry(entry.term(), index, entry.wallMillis(), entry.elapsedMillis(), null));
    } else if (write == null) {
      partition.apply(entry);
      follow(entry, note, course.skipReason(index));
    } else {
      byte[] result = instance.around(note, course.skipReason(index), () -> partition.apply(entry));
      ledger.onWrite(index, callOf(write), Note.Check.digestOf(partition.status(), result));
    }
  }

  /** Does what a note without a write asks for. */
  private void follow(Entry entry, @Nullable Note note, @Nullable String skipReason) {
    if (note instanceof Note.Ask ask) {
      byte[] found =
          skipReason == null ? instance.read(ask.command()) : DroppedResults.result(skipReason);
      ledger.onRead(entry.index(), methodOf(ask), Note.Check.digestOf(Status.OK, found));
    } else if (note instanceof Note.Check check && check.samples()) {
      ledger.onSample(
          entry.index(), skipReason == null ? instance.sample(Note.isEarlierCheck(entry)) : null);
    } else if (note instanceof Note.Use use
        && skipReason == null
        && !course.usesOwnCode()
        && !(instance.isRescued() && course.isBeforeRescue(entry.index()))
        && use.switches(instance.version(), entry.index())) {
      instance.switchTo(use.version());
    }
  }

  private void heed(@Nullable String difference, long index) {
    if (difference != null && course.heedsDigestsAt(index)) {
      throw new Obstacle(Obstacle.Kind.DIFFERS, difference);
    }
  }

  /** Follows the last entry. */
  void finish() {
    running = null;
    heed(ledger.doubt(), Long.MAX_VALUE);
    byte[] state = instance.saveState();
    if (instance.keepsOrderOf(ledger.reorderedPlaces())) {
      heed("a saved list has another order than it had before the upgrade", Long.MAX_VALUE);
    }
    String lost = instance.lostByLoading(state);
    if (lost != null && !course.acceptsLossyLoad()) {
      throw new Obstacle(Obstacle.Kind.LOSSY_LOAD, "the service's save and load lose " + lost);
    }
    GroupTable table = new GroupTable(0);
    new HeapRows(table.rows(SystemGroups.heapState())).write(instance.version(), state);
    outcome = new Converted(Objects.requireNonNull(machine).encodeIds(), table.freeze());
  }

  Converted outcome() {
    return Objects.requireNonNull(outcome);
  }

  /** Any thread may ask. */
  long runningIndex() {
    Entry entry = running;
    return entry == null ? 0 : entry.index();
  }

  /** Any thread may ask. */
  int stateBytes() {
    return instance.savedBytes();
  }

  /** Explains what one of the steps has thrown, or was revoked for. */
  Obstacle obstacleOf(Throwable thrown) {
    Entry entry = running;
    if (thrown instanceof Obstacle obstacle) {
      return obstacle;
    } else if (entry == null) {
      return new Obstacle(
          Obstacle.Kind.BAD_STATE, "loading or saving its state " + Invocation.causeOf(thrown));
    }
    Write write = entry.write();
    Object call =
        write != null
            ? callOf(write)
            : Note.of(entry) instanceof Note.Ask ask ? methodOf(ask) : "save or load";
    return new Obstacle(
        Obstacle.Kind.FAILED,
        "%s at entry %d %s".formatted(call, entry.index(), Invocation.causeOf(thrown)),
        entry.index());
  }

  private String methodOf(Note.Ask ask) {
    return versions.methodOf(ask.command(), 0, ask.command().length);
  }

  private Ledger.Call callOf(Write write) {
    String method = versions.methodOf(write.bytes(), write.offset(), write.length());
    return new Ledger.Call(method, write.client(), write.sequence(), write.issuedMillis());
  }
}
