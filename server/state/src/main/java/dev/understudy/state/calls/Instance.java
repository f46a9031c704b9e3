package dev.understudy.state.calls;

import dev.understudy.api.Rows;
import dev.understudy.api.ServiceException;
import dev.understudy.protocol.Entry;
import dev.understudy.service.Glance;
import dev.understudy.service.Service;
import dev.understudy.service.StateMachine;
import dev.understudy.service.Versions;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.rows.Groups;
import dev.understudy.state.rows.GuardedStore;
import dev.understudy.state.saved.HeapMachine;
import dev.understudy.state.saved.KeyMachine;
import dev.understudy.state.saved.UnreadableState;
import org.jspecify.annotations.Nullable;

/**
 * An instance of the service, with the store that it sees. After a dropped call neither is used
 * again: its fields may hold what was dropped, and its thread may still be running.
 */
final class Instance {
  private static final int DEAR_BYTES = 64 << 10;

  final Uncommitted rows;
  private final Service service;
  private final GuardedStore store = new GuardedStore(CallRows::new, () -> call().key());
  private @Nullable StateMachine machine;
  private Seat seat = new Seat();

  /** Whether its first call read much, as one that fills the service's fields does. */
  boolean isDear;

  private boolean hasRun;

  Instance(Service service, Groups applied, Pending pending, long tableSeed) {
    this.service = service;
    rows = new Uncommitted(applied, pending, tableSeed, () -> call().changes());
  }

  byte[] run(Request request) {
    return request.isWrite() && !request.write().onlyReads()
        ? write(request)
        : machine().read(request.bytes());
  }

  private byte[] write(Request request) {
    Entry entry = request.entry();
    StateMachine target = machine();
    store.setWritable(true);
    SystemHandler handler = request.handler();
    byte[] result =
        handler != null && !handler.claim(store)
            ? new byte[0]
            : target.write(
                request.bytes(),
                request.offset(),
                request.length(),
                entry.wallMillis(),
                PartitionMachine.seedOf(entry, request.write()));
    store.setWritable(false);
    // A client would get this exception, and could try again.
    ServiceException thrown =
        handler == null || result.length == 0 ? null : Glance.thrownIn(result);
    if (thrown != null && Glance.isOfUnreadableRow(thrown)) {
      throw new UnreadableState(thrown);
    }
    return result;
  }

  /** A call has ended, after reading so many bytes of rows. */
  void onRan(long readBytes) {
    if (!hasRun) {
      hasRun = true;
      isDear = readBytes > DEAR_BYTES;
    }
  }

  /** Says where its next call will be found. */
  void use(Seat taken) {
    if (seat != taken) {
      seat = taken;
    }
  }

  Seat seat() {
    return seat;
  }

  private RowCall call() {
    RowCall call = seat.call;
    if (call == null || !call.isRunningOn(this)) {
      throw new IllegalStateException("the store may be used only inside a method of the service");
    }
    call.requireOwnThread();
    return call;
  }

  HeapMachine heap() {
    return (HeapMachine) machine();
  }

  private StateMachine machine() {
    if (machine == null) {
      machine = open();
    }
    return machine;
  }

  private StateMachine open() {
    if (service instanceof Versions versions) {
      return new HeapMachine(versions, store, CallRows::new);
    }
    return service.hasKeyState()
        ? new KeyMachine(service, store, CallRows::new)
        : service.open(store);
  }

  /**
   * Holds the running call for all of a worker's instances. If each held its own, the collector
   * would rescan an old object for every call.
   */
  static final class Seat {
    @Nullable RowCall call;
  }

  /** A handle on one group, which a service may keep from call to call. */
  final class CallRows implements Rows {
    final byte[] name;
    final long bits;
    private @Nullable Rows applied;

    private CallRows(byte[] name) {
      this.name = name;
      bits = Uncommitted.bitsOf(name);
    }

    /** Only for a call that has entered the state. */
    Rows latest() {
      return rows.latest(name, bits, applied());
    }

    /** The same for one row. */
    byte @Nullable [] latest(byte[] key) {
      return rows.get(name, bits, applied(), key);
    }

    private Rows applied() {
      if (applied == null) {
        applied = rows.appliedRows(name);
      }
      return applied;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return call().get(this, key);
    }

    @Override
    public void put(byte[] key, byte[] value) {
      call().change(this, key, value);
    }

    @Override
    public void delete(byte[] key) {
      call().change(this, key, null);
    }

    @Override
    public void deleteRange(byte[] from, byte[] to) {
      call().deleteRange(this, from, to);
    }

    @Override
    public void ascend(byte[] from, byte[] to, Visitor visitor) {
      call().scan(this, from, to, false, visitor);
    }

    @Override
    public void descend(byte[] from, byte[] to, Visitor visitor) {
      call().scan(this, from, to, true, visitor);
    }
  }
}
