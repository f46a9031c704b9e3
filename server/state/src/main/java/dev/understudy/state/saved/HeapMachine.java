package dev.understudy.state.saved;

import dev.understudy.api.Store;
import dev.understudy.service.Service;
import dev.understudy.service.StateMachine;
import dev.understudy.service.Versions;
import dev.understudy.service.call.DroppedResults;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.schema.Schema;
import dev.understudy.state.rows.Groups;
import dev.understudy.state.work.Invocation.Breach;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One partition of a {@code HeapState} service, in the version of the code that its rows name. It
 * must not be used after one of its methods has thrown.
 */
public final class HeapMachine implements StateMachine {
  private final Versions versions;
  private final Store store;
  private final HeapRows rows;
  private long version;
  private @Nullable StateMachine instance;
  private @Nullable Schema schema;
  private boolean isChecked;
  private volatile int stateBytes;
  private volatile HeapRows.@Nullable Saved beingUpgraded;

  public HeapMachine(Versions versions, Store store, Groups groups) {
    this.versions = versions;
    this.store = store;
    rows = new HeapRows(groups.rows(SystemGroups.heapState()));
  }

  public boolean isLoaded() {
    return instance != null;
  }

  /** The size of what was last loaded or saved. Any thread may ask. */
  public int stateBytes() {
    return stateBytes;
  }

  /**
   * Comes before all else. The enabled version starts an empty partition, and takes over from code
   * that this node does not have, as after a restore.
   *
   * @param upgrading whether it takes over in any case
   */
  public void load(long enabled, boolean upgrading) {
    HeapRows.Saved saved = rows.read();
    beingUpgraded = upgrading ? saved : null;
    version =
        saved == null || upgrading || versions.code(saved.version()) == null
            ? enabled
            : saved.version();
    schema = versions.descriptionUnlessOwn(version);
    if (saved == null) {
      instance = code().open(store);
    } else {
      stateBytes = saved.state().length;
      instance = Saving.load(saved.state(), code().open(store));
    }
  }

  /** Comes before a write. A state that the code would not keep whole can still be read. */
  public void requireStoredIsKept() {
    HeapRows.Saved stored = isChecked ? null : rows.read();
    if (stored != null) {
      Saving.requireStoredIsKept(stored.state(), code().open(store));
    }
    isChecked = true;
  }

  /**
   * Fails unless a standby could write once it opens. It then passes to the enabled version, or
   * keeps the present one if that fails.
   */
  public void rehearseWrite(long enabled) {
    HeapRows.Saved stored = rows.read();
    if (stored == null) {
      return;
    }
    try {
      Saving.rehearseWrite(Objects.requireNonNull(versions.code(enabled)), stored.state());
    } catch (Breach ofEnabled) {
      if (version == enabled) {
        throw ofEnabled;
      }
      Saving.rehearseWrite(code(), stored.state());
    }
  }

  /** Puts the state in the rows, and goes on with an instance that has loaded it. */
  public void save() {
    byte[] saved = Saving.save(Objects.requireNonNull(instance));
    stateBytes = saved.length;
    // The heap need not hold three copies of the state.
    instance = null;
    Saving.requireWrittenIsKept(saved, code().open(store));
    instance = Saving.load(saved, code().open(store));
    rows.write(version, saved);
    beingUpgraded = null;
  }

  /** The state that the enabled version has been given, and has yet to save. Any thread may ask. */
  public HeapRows.@Nullable Saved beingUpgraded() {
    return beingUpgraded;
  }

  @Override
  public byte[] write(byte[] command, long wallMillis, long seed) {
    byte[] refusal = refusalOf(command, schema, version);
    return refusal != null
        ? refusal
        : Objects.requireNonNull(instance).write(command, wallMillis, seed);
  }

  @Override
  public byte[] read(byte[] command) {
    byte[] refusal = refusalOf(command, schema, version);
    return refusal != null ? refusal : Objects.requireNonNull(instance).read(command);
  }

  /** The cluster admits the calls of a new version even if this partition could not pass to it. */
  public static byte @Nullable [] refusalOf(byte[] command, @Nullable Schema schema, long version) {
    String unknown = schema == null ? null : schema.unknownIn(command);
    return unknown == null
        ? null
        : DroppedResults.result(
            "this partition runs version %s of the service, which cannot take the call: %s; it changed nothing"
                .formatted(Versions.name(version), unknown));
  }

  private Service code() {
    return Objects.requireNonNull(versions.code(version), "the enabled version is not kept here");
  }
}
