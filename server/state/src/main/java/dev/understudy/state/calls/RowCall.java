package dev.understudy.state.calls;

import dev.understudy.api.Rows;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.MeterSink;
import dev.understudy.service.CallScope;
import dev.understudy.service.ClassReloads;
import dev.understudy.service.Service;
import dev.understudy.service.call.DroppedResults;
import dev.understudy.state.DiskStore;
import dev.understudy.state.Growth;
import dev.understudy.state.calls.Instance.CallRows;
import dev.understudy.state.mail.Marks;
import dev.understudy.state.mail.Parcel;
import dev.understudy.state.rows.Changes;
import dev.understudy.state.work.Invocation;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One run of a service's code over a partition's rows. Its changes are only recorded, so that they
 * can be dropped, and an error that passes through here fails it even if the service catches that.
 * So does an exception of the store, which is told from a visitor's by {@link #inState}.
 */
abstract class RowCall extends Invocation implements CallScope.Call {
  /** What a row costs beyond its key and value, in the log or in a list. */
  static final int ROW_BYTES = 8;

  /** Each deleted range slows the disk store's reads for a while, so short ones go row by row. */
  private static final int SHORT_RANGE_ROWS = 64;

  /** Finding a range's rows reads their values, so it is not short if those have more. */
  private static final int SHORT_RANGE_VALUE_BYTES = 256 << 10;

  /** Such rows do not count towards a call's limit, so they get some of a frame's spare room. */
  private static final int MOST_SHORT_RANGE_BYTES = 1 << 20;

  final Runner runner;
  final Instance instance;
  long changedBytes;
  boolean hasErased;
  private final @Nullable Changes changes;
  private final @Nullable AddedBytes growth;
  private long shortRangeBytes;

  /** For a read: the last pending write that may have changed a group that it has read, or 0. */
  private long seenIndex;

  private long lastSeenBits;
  private @Nullable Object thread;
  private volatile boolean returned;
  private @Nullable List<Runnable> onSuccess;

  /** The last request whose key was asked for. */
  private @Nullable Keyed keyed;

  private record Keyed(Request request, byte[] key) {}

  /** It is no fault of the call's, which may succeed once a sound replica is back. */
  static final class LostRows extends Breach {
    private static final long serialVersionUID = 1;

    LostRows(DiskStore.Failure failure) {
      super(DroppedResults.LOST_ROWS + ", as " + failure.getMessage());
    }
  }

  /** Calls like it keep being stopped, and may be run again later. */
  static final class Refused extends Breach {
    private static final long serialVersionUID = 1;

    Refused() {
      super("was not run, since such calls keep being stopped midway on this node");
    }
  }

  /** The changes are null for a read. */
  RowCall(Runner runner, Instance instance, @Nullable Changes changes, Growth allowed) {
    growth = allowed == Growth.ANY ? null : new AddedBytes(allowed);
    this.runner = runner;
    this.instance = instance;
    this.changes = changes;
  }

  /** The service's code. */
  abstract void perform();

  /** The request whose method is running, if one is. Any thread may ask. */
  abstract @Nullable Request request();

  /** The outcome of a single call that has not failed. */
  abstract Effect effect();

  /** How many of the cheapest calls would have taken about as long. */
  int cost() {
    return 1;
  }

  void countRead(int bytes) {}

  void chargeChanges() {}

  @Override
  protected final void body() {
    thread = CallingThread.identity();
    CallScope scope = CallScope.enter(this);
    try {
      if (instance.isRetired()) {
        throw new Retired();
      }
      perform();
      if (growth != null && failure == null) {
        growth.requireNone();
      }
    } finally {
      returned = true;
      scope.leave();
    }
  }

  @Override
  public final String context() {
    Request running = request();
    return running == null ? "partition " + runner.partition : runner.contextOf(running);
  }

  @Override
  public final MeterSink meters() {
    return runner.shared.host.observer().meters();
  }

  @Override
  public final void unlessItFails(Runnable task) {
    if (onSuccess == null) {
      onSuccess = new ArrayList<>();
    }
    onSuccess.add(task);
  }

  /** Comes on the worker, once the call is out of the state for good. */
  void settle() {
    if (returned) {
      runner.shared.vacate(instance.seat(), this);
      if (onSuccess != null && failure == null) {
        onSuccess.forEach(Runnable::run);
      }
    }
  }

  @Override
  protected boolean isAbandoned() {
    return runner.isAbandoned();
  }

  @Override
  protected boolean hasReturned() {
    return returned;
  }

  @Override
  protected final void onStopped() {
    runner.shared.reloads.onStopped(instance.generation, work());
  }

  @Override
  protected final void onBegun() {
    runner.shared.reloads.onBegun(instance.generation);
  }

  @Override
  protected final boolean tryEnd() {
    return runner.shared.reloads.tryEnd(instance.generation);
  }

  @Override
  protected final boolean isInReloadedClasses() {
    return instance.generation > 0;
  }

  @Override
  protected final boolean hasLostItsClasses() {
    return instance.isRetired();
  }

  /** Comes before each part of its work. */
  final void requireNotRefused() {
    ClassReloads reloads = runner.shared.reloads;
    if (reloads.refusesAny() && reloads.refuses(work())) {
      throw new Refused();
    }
  }

  /** Any thread may ask. */
  private ClassReloads.Work work() {
    Request running = request();
    if (running == null) {
      return new ClassReloads.Work("load or save in partition " + runner.partition, null);
    }
    byte[] key =
        runner.shared.host.service().keyOf(running.bytes(), running.offset(), running.length());
    return new ClassReloads.Work(runner.methodOf(running), new String(key, StandardCharsets.UTF_8));
  }

  boolean isRunningOn(Instance other) {
    return instance == other && !returned;
  }

  /** Nothing here is locked, so a second thread would garble the changes that go into the log. */
  void requireOwnThread() {
    if (!CallingThread.identity().equals(thread)) {
      Breach breach = new Breach("used its store from another thread");
      failure = failure == null ? breach : failure;
      throw breach;
    }
  }

  /** The key of the request whose method is running. */
  @SuppressWarnings("ReferenceEquality") // Comparing the contents would cost more than it saves.
  byte[] key() {
    Request running = Objects.requireNonNull(request());
    if (keyed == null || keyed.request != running) {
      Service service = runner.shared.host.service();
      keyed =
          new Keyed(running, service.keyOf(running.bytes(), running.offset(), running.length()));
    }
    return keyed.key;
  }

  void send(byte[] to, byte[] call) {
    try {
      byte[] from = key();
      // What a revoked call was charged would never be given back.
      enter();
      instance.outgoing.add(new Parcel.Message(from, to, call));
      chargeChanges();
    } catch (Error error) {
      throw failWith(error);
    } finally {
      inState = false;
    }
  }

  /** Fails the call even if the service catches that. */
  Error failWith(Error error) {
    failure = failure == null ? error : failure;
    return error;
  }

  void onFreed(int bytes) {
    if (growth != null) {
      growth.onFreed(bytes);
    }
  }

  /** What a write has changed so far. */
  Changes changes() {
    return Objects.requireNonNull(changes);
  }

  /**
   * For a read that has returned: the last pending write that its result may depend on, or 0. See
   * journal/early-reads.md.
   */
  long seenIndex() {
    return instance.hasOnlyRows() ? seenIndex : runner.lastPendingIndex();
  }

  private void onSeen(long bits) {
    if (changes == null && bits != lastSeenBits) {
      lastSeenBits = bits;
      seenIndex = Math.max(seenIndex, runner.lastPendingIndexIn(bits));
    }
  }

  byte @Nullable [] get(CallRows group, byte[] key) {
    try {
      enter();
      onSeen(group.bits);
      byte[] value = group.latest(key);
      countRead(key.length + (value == null ? 0 : value.length));
      return value;
    } catch (Throwable thrown) {
      failure = failure == null && (inState || thrown instanceof Error) ? thrown : failure;
      throw thrown;
    } finally {
      inState = false;
    }
  }

  List<byte[]> groupNames(byte[] prefix, int limit) {
    try {
      enter();
      seenIndex = runner.lastPendingIndex();
      return instance.rows.names(prefix, limit);
    } catch (Throwable thrown) {
      failure = failure == null && (inState || thrown instanceof Error) ? thrown : failure;
      throw thrown;
    } finally {
      inState = false;
    }
  }

  void scan(CallRows group, byte[] from, byte[] to, boolean descending, Rows.Visitor visitor) {
    Rows.Visitor outsideState =
        (key, value) -> {
          countRead(key.length + value.length);
          inState = false;
          boolean wanted = visitor.visit(key, value);
          enter();
          return wanted;
        };
    try {
      enter();
      onSeen(group.bits);
      if (descending) {
        group.latest().descend(from, to, outsideState);
      } else {
        group.latest().ascend(from, to, outsideState);
      }
    } catch (Throwable thrown) {
      failure = failure == null && (inState || thrown instanceof Error) ? thrown : failure;
      throw thrown;
    } finally {
      inState = false;
    }
  }

  /** Puts a value, or deletes the row if there is none. */
  void change(CallRows group, byte[] key, byte @Nullable [] value) {
    try {
      enter();
      // A partition has at most one small mark for each other, and can take no message without it.
      if (growth != null && !Marks.isGroup(group.name)) {
        growth.onChange(key, group.latest(key), value);
      }
      if (value == null) {
        record(group, key.length).delete(group.name, key);
      } else {
        record(group, key.length + value.length).put(group.name, key, value);
      }
    } catch (Throwable thrown) {
      failure = failure == null && (inState || thrown instanceof Error) ? thrown : failure;
      throw thrown;
    } finally {
      inState = false;
    }
  }

  void deleteRange(CallRows group, byte[] from, byte[] to) {
    try {
      enter();
      List<byte[]> keys = new ArrayList<>();
      // On a nearly full disk, what it frees lets the call write as much.
      long[] leftBytes = {growth == null ? SHORT_RANGE_VALUE_BYTES : Effect.MAX_CHANGE_BYTES};
      Rows.Visitor whileShort =
          (key, value) -> {
            keys.add(key);
            leftBytes[0] -= value.length;
            return keys.size() <= SHORT_RANGE_ROWS && leftBytes[0] >= 0;
          };
      group.latest().ascend(from, to, whileShort);
      if (growth != null) {
        // Of a long range only the first rows count, since visiting all could take too long.
        keys.forEach(key -> growth.onChange(key, group.latest(key), null));
      }
      long rowByRowBytes = 0;
      for (byte[] key : keys) {
        rowByRowBytes += ROW_BYTES + key.length;
      }
      if (keys.size() > SHORT_RANGE_ROWS
          || leftBytes[0] < 0
          || shortRangeBytes + rowByRowBytes > MOST_SHORT_RANGE_BYTES) {
        record(group, from.length + to.length).deleteRange(group.name, from, to);
      } else {
        shortRangeBytes += rowByRowBytes;
        keys.forEach(key -> record(group, key.length).delete(group.name, key));
      }
    } catch (Throwable thrown) {
      failure = failure == null && (inState || thrown instanceof Error) ? thrown : failure;
      throw thrown;
    } finally {
      inState = false;
    }
  }

  /** Counts a change, and returns where it is to be recorded. */
  private Changes record(CallRows group, int bytes) {
    Changes made = changes();
    changedBytes += ROW_BYTES + bytes + (made.isIn(group.name) ? 0 : ROW_BYTES + group.name.length);
    if (changedBytes - shortRangeBytes > Effect.MAX_CHANGE_BYTES) {
      throw new Breach("changed over " + (Effect.MAX_CHANGE_BYTES >> 20) + " MiB of rows");
    }
    chargeChanges();
    instance.rows.onChanged(group.bits);
    return made;
  }
}
