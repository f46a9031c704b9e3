package dev.understudy.conversion;

import dev.understudy.service.ReleasedEncodings;
import dev.understudy.service.Service;
import dev.understudy.service.StateMachine;
import dev.understudy.service.Versions;
import dev.understudy.service.call.DroppedResults;
import dev.understudy.service.schema.Schema;
import dev.understudy.state.rows.GroupTable;
import dev.understudy.state.rows.GuardedStore;
import dev.understudy.state.saved.HeapMachine;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One partition of a heap service, in the version of the code that its log has reached. */
final class ReleasedInstance implements StateMachine {
  /** A state was saved beside a write unless it had outgrown the primary's estimate so far. */
  private static final int MOST_GROWTH = 4;

  private final Versions versions;
  private OutdatedCallers outdated = new OutdatedCallers();
  private long version;
  private @Nullable StateMachine machine;
  private volatile int savedBytes;
  private @Nullable String skipReason;
  private boolean isEarlierWrite;
  private boolean isRescued;

  /** Whether the state was saved after its last change. */
  private boolean isKnownSavable;

  ReleasedInstance(Versions versions) {
    this.versions = versions;
  }

  long version() {
    return version;
  }

  /** Whether another version than its own had to load the checkpoint. */
  boolean isRescued() {
    return isRescued;
  }

  /** The size of the state when it was last loaded or saved. Any thread may ask. */
  int savedBytes() {
    return savedBytes;
  }

  /** The rescuer, if it is named, loads what the first version cannot. */
  void load(HeapCheckpoint saved, long first, long rescuer) {
    outdated = saved.outdated();
    version = first;
    savedBytes = saved.state().length;
    if (savedBytes == 0) {
      return;
    }
    try {
      replaceBy(first, saved.state());
    } catch (RuntimeException | LinkageError | AssertionError | StackOverflowError failure) {
      if (rescuer == Versions.UNNAMED) {
        throw failure;
      }
      isRescued = true;
      replaceBy(rescuer, saved.state());
    }
    if (!isRescued
        && !CollectionOrder.restore(
            saved.layout(), machine().asReleased().instance(), saved.state().length)) {
      replaceBy(first, saved.state());
    }
  }

  /** Gives a partition that has no history its first version. */
  void beginWith(long first) {
    machine = null;
    version = first;
  }

  void switchTo(long next) {
    isKnownSavable = false;
    replaceBy(next, saved(machine()));
  }

  /**
   * If the new instance saves something else, that is loaded in its turn, as the releases did. It
   * turns a queue back that {@code load} has reversed.
   */
  private void replaceBy(long next, byte[] saved) {
    machine = null;
    version = next;
    machine = loaded(saved);
    try {
      byte[] again = saved(machine);
      if (!Arrays.equals(saved, again)) {
        StateMachine second = loaded(again);
        int twice = fingerprintOf(saved(second)).content();
        if (twice == fingerprintOf(saved).content() || twice == fingerprintOf(again).content()) {
          machine = second;
        }
      }
    } catch (RuntimeException unsaved) {
      // The first instance stays, and a later write may mend its state.
    }
  }

  /** Applies a logged write, with the saves that came with it, since one may tidy the fields. */
  byte[] around(@Nullable Note note, @Nullable String skipped, Supplier<byte[]> applying) {
    skipReason = skipped;
    isEarlierWrite = !(note instanceof Note.Held);
    int chargedBytes = note instanceof Note.Held held && skipped == null ? held.chargedBytes() : 0;
    boolean saves =
        chargedBytes > 0
            && savedBytes <= MOST_GROWTH * chargedBytes
            && (isKnownSavable || tryToSave());
    byte[] result = applying.get();
    isKnownSavable = saves && tryToSave();
    return result;
  }

  private boolean tryToSave() {
    try {
      saved(machine());
      return true;
    } catch (RuntimeException | Error unsaved) {
      return false;
    }
  }

  @Override
  public byte[] write(byte[] command, long wallMillis, long seed) {
    if (skipReason != null) {
      outdated.onSkipped(command, skipReason, wallMillis);
      return DroppedResults.result(skipReason);
    } else if (isEarlierWrite) {
      machine().asReleased().repeatEarlierRelease(true);
      byte[] result = machine().write(command, wallMillis, seed);
      machine().asReleased().repeatEarlierRelease(false);
      return ReleasedEncodings.earlierResult(schema().methodOf(command).result(), result);
    }
    byte[] refusal = refusalOf(command);
    refusal = refusal != null ? refusal : outdated.refusalOf(command, wallMillis);
    return refusal != null ? refusal : machine().write(command, wallMillis, seed);
  }

  @Override
  public byte[] read(byte[] command) {
    byte[] refusal = refusalOf(command);
    return refusal != null ? refusal : machine().read(command);
  }

  /** Of its text, a digest covers nothing. */
  private byte @Nullable [] refusalOf(byte[] command) {
    return HeapMachine.refusalOf(command, schema(), version);
  }

  /** Null if the state cannot be saved. */
  @Nullable Fingerprint sample(boolean isEarlier) {
    StateMachine source = machine();
    source.asReleased().repeatEarlierRelease(isEarlier);
    try {
      return fingerprintOf(saved(source));
    } catch (RuntimeException unsaved) {
      return null;
    } finally {
      source.asReleased().repeatEarlierRelease(false);
    }
  }

  @Override
  public byte[] saveState() {
    return machine().saveState();
  }

  /**
   * Whether the order of the saved lists in those places may matter. It does not if an instance
   * that loads them backwards differs in nothing but the order within its hash tables.
   */
  boolean keepsOrderOf(BitSet places) {
    if (places.isEmpty()) {
      return false;
    }
    byte[] saved = saved(machine());
    try {
      return fieldsOf(saved) != fieldsOf(fingerprintOf(saved).reversedIn(places));
    } catch (RuntimeException | AssertionError | StackOverflowError unknown) {
      return true;
    }
  }

  private long fieldsOf(byte[] saved) {
    return FieldWalk.over(loaded(saved).asReleased().instance(), saved.length, FieldWalk.LOOK)
        .exact();
  }

  /**
   * What an instance lacks that loads that outcome of {@link #saveState}, or null. The releases
   * made up for a lost order, and from now on nothing does.
   */
  @Nullable String lostByLoading(byte[] state) {
    StateMachine next = fresh();
    next.loadState(state);
    Fingerprint before = fingerprintOf(saved(machine()));
    Fingerprint after = fingerprintOf(saved(next));
    if (before.content() != after.content()) {
      return "some of the state";
    }
    boolean keepsOrders;
    try {
      Object old = machine().asReleased().instance();
      Object loaded = next.asReleased().instance();
      keepsOrders =
          CollectionOrder.keepsOrders(old, loaded, savedBytes)
              && !CollectionOrder.stopsSorting(old, loaded, savedBytes);
    } catch (RuntimeException | LinkageError | StackOverflowError unseen) {
      // Then only what is saved can tell.
      keepsOrders = true;
    }
    BitSet reordered = Fingerprint.differing(before.orders(), after.orders());
    return keepsOrders && !keepsOrderOf(reordered) ? null : "the order within a collection";
  }

  private Fingerprint fingerprintOf(byte[] saved) {
    return new Fingerprint(schema().state(), saved);
  }

  private byte[] saved(StateMachine source) {
    byte[] saved = source.asReleased().save();
    savedBytes = saved.length;
    return saved;
  }

  private StateMachine loaded(byte[] saved) {
    StateMachine fresh = fresh();
    fresh.asReleased().load(saved);
    return fresh;
  }

  private StateMachine machine() {
    if (machine == null) {
      machine = fresh();
      machine.asReleased().repeatEarlierRelease(false);
    }
    return machine;
  }

  private StateMachine fresh() {
    return code().open(new GuardedStore(new GroupTable(0)));
  }

  private Schema schema() {
    return code().description();
  }

  private Service code() {
    Service code = versions.code(version);
    if (code == null) {
      throw new Obstacle(
          Obstacle.Kind.MISSING_CODE,
          "this node lacks versions/%s".formatted(Versions.name(version)));
    }
    return code;
  }
}
