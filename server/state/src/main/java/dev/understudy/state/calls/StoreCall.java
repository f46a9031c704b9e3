package dev.understudy.state.calls;

import dev.understudy.api.Rows;
import dev.understudy.protocol.Effect;
import dev.understudy.state.calls.Instance.CallRows;
import dev.understudy.state.rows.Changes;
import dev.understudy.state.work.Invocation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One call's use of its store. Its changes are only recorded, so that they can be dropped, and an
 * error that passes through here fails it even if the service catches that.
 */
final class StoreCall extends Invocation {
  /** What a row costs beyond its key and value, in the log or in a list. */
  private static final int ROW_BYTES = 8;

  /** Covers the store's copies of the smallest rows, and the objects that they are decoded to. */
  private static final int MEMORY_PER_ROW_BYTE = 16;

  private static final int CHEAP_CALL_BYTES = 2048;
  private static final int READ_STEP_BYTES = 1 << 20;

  /** Each deleted range slows the disk store's reads for a while, so short ones go row by row. */
  private static final int SHORT_RANGE_ROWS = 64;

  /** Such rows do not count towards a call's limit, so they get some of a frame's spare room. */
  private static final int MOST_SHORT_RANGE_BYTES = 1 << 20;

  private static final byte[] NOTHING = {};

  private final Runner runner;
  private final Instance instance;
  private final Request request;
  private final @Nullable Changes changes;
  private long changedBytes;
  private long shortRangeBytes;
  private long readBytes;
  private long chargedReadBytes;
  private long chargedChangeBytes;
  private byte[] result = NOTHING;
  private @Nullable Object thread;
  private volatile boolean returned;

  /** Other calls are using the memory that this one needs, so it may be tried again. */
  static final class Crowded extends Breach {
    private static final long serialVersionUID = 1;

    Crowded() {
      super("found no room beside other calls");
    }
  }

  StoreCall(Runner runner, Instance instance, Request request) {
    this.runner = runner;
    this.instance = instance;
    this.request = request;
    changes = request.isWrite() ? new Changes(request.write()) : null;
  }

  @Override
  protected void body() {
    thread = CallingThread.identity();
    try {
      result =
          request.isWrite() && !request.write().onlyReads()
              ? instance.write(request.entry(), request.write())
              : instance.read(request.bytes());
      requireFits(result);
    } finally {
      returned = true;
      if (chargedReadBytes > 0) {
        runner.shared.readBytes.addAndGet(-chargedReadBytes);
      }
    }
  }

  @Override
  protected String name() {
    return runner.nameOf(request);
  }

  @Override
  protected boolean isAbandoned() {
    return runner.isAbandoned();
  }

  @Override
  protected byte @Nullable [] readCommand() {
    return request.isWrite() ? null : request.bytes();
  }

  /** The counts may be a little old. */
  @Override
  protected long memoryBytes() {
    return runner.shared.limits.memoryBytes() + MEMORY_PER_ROW_BYTE * (readBytes + changedBytes);
  }

  /** How many of the cheapest calls would have taken about as long. */
  int cost() {
    return 1 + (int) ((readBytes + changedBytes) / CHEAP_CALL_BYTES);
  }

  boolean hasReturned() {
    return returned;
  }

  boolean isRunningOn(Instance other) {
    return instance == other && !returned;
  }

  /** Nothing here is locked, so a second thread would garble the changes that go into the log. */
  void requireOwnThread() {
    if (!CallingThread.identity().equals(thread)) {
      Breach breach = new Breach("used its store from another thread, as a parallel stream does");
      failure = failure == null ? breach : failure;
      throw breach;
    }
  }

  /** What a write has changed so far. */
  Changes changes() {
    return Objects.requireNonNull(changes);
  }

  Request request() {
    return request;
  }

  /** Comes on the worker, once the call is out of the state for good. It may yet be refused. */
  void settle() {
    if (chargedChangeBytes > 0) {
      runner.shared.changingBytes.addAndGet(-chargedChangeBytes);
    }
    if (!returned) {
      return;
    }
    runner.shared.vacate(instance.seat(), this);
    boolean isLarge = changedBytes + result.length > CallHost.SMALL_WRITE_BYTES;
    if (failure == null && request.isWrite() && isLarge && !runner.shared.hasRoomForLarge(0)) {
      failure = new Crowded();
    }
  }

  /** The outcome of a call that has not failed. */
  Effect effect() {
    return changes == null ? new Effect(Effect.Kind.RAN, result) : changes.toEffect(result);
  }

  byte @Nullable [] get(CallRows group, byte[] key) {
    try {
      enter();
      byte[] value = group.latest(key);
      countRead(key.length + (value == null ? 0 : value.length));
      return value;
    } catch (Error error) {
      failure = failure == null ? error : failure;
      throw error;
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
      if (descending) {
        group.latest().descend(from, to, outsideState);
      } else {
        group.latest().ascend(from, to, outsideState);
      }
    } catch (Error error) {
      failure = failure == null ? error : failure;
      throw error;
    } finally {
      inState = false;
    }
  }

  /** Puts a value, or deletes the row if there is none. */
  void change(CallRows group, byte[] key, byte @Nullable [] value) {
    try {
      enter();
      if (value == null) {
        record(group, key.length).delete(group.name, key);
      } else {
        record(group, key.length + value.length).put(group.name, key, value);
      }
    } catch (Error error) {
      failure = failure == null ? error : failure;
      throw error;
    } finally {
      inState = false;
    }
  }

  void deleteRange(CallRows group, byte[] from, byte[] to) {
    try {
      enter();
      List<byte[]> keys = new ArrayList<>();
      group
          .latest()
          .ascend(from, to, (key, value) -> keys.add(key) && keys.size() <= SHORT_RANGE_ROWS);
      long rowByRowBytes = 0;
      for (byte[] key : keys) {
        rowByRowBytes += ROW_BYTES + key.length;
      }
      if (keys.size() > SHORT_RANGE_ROWS
          || shortRangeBytes + rowByRowBytes > MOST_SHORT_RANGE_BYTES) {
        record(group, from.length + to.length).deleteRange(group.name, from, to);
      } else {
        shortRangeBytes += rowByRowBytes;
        keys.forEach(key -> record(group, key.length).delete(group.name, key));
      }
    } catch (Error error) {
      failure = failure == null ? error : failure;
      throw error;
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

  private void chargeChanges() {
    long uncharged = changedBytes - chargedChangeBytes;
    if (uncharged > CallHost.SMALL_WRITE_BYTES) {
      long ofAllCalls = runner.shared.changingBytes.addAndGet(uncharged);
      chargedChangeBytes = changedBytes;
      if (!runner.shared.hasRoomForLarge(ofAllCalls - changedBytes)) {
        throw new Crowded();
      }
    }
  }

  private void countRead(int bytes) {
    readBytes += ROW_BYTES + bytes;
    long uncharged = readBytes - chargedReadBytes;
    if (uncharged > READ_STEP_BYTES) {
      long limit = runner.shared.limits.readBytes();
      if (readBytes > limit) {
        throw new Breach("read over " + (limit >> 20) + " MiB of rows");
      }
      long ofAllCalls = runner.shared.readBytes.addAndGet(uncharged);
      chargedReadBytes = readBytes;
      if (ofAllCalls > limit + limit / 2) {
        throw new Crowded();
      }
    }
  }
}
