package dev.understudy.state.calls;

import dev.understudy.api.Rows;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.service.Service;
import dev.understudy.service.StateMachine;
import dev.understudy.state.machine.Machine;
import dev.understudy.state.rows.GuardedStore;
import org.jspecify.annotations.Nullable;

/**
 * An instance of the service, with the store that it sees. After a dropped call neither is used
 * again: its fields may hold what was dropped, and its thread may still be running.
 */
final class Instance {
  final Uncommitted rows;
  private final Service service;
  private final GuardedStore store = new GuardedStore(CallRows::new);
  private @Nullable StateMachine machine;
  private @Nullable StoreCall call;

  Instance(Service service, Uncommitted rows) {
    this.service = service;
    this.rows = rows;
  }

  byte[] write(StoreCall running, Entry entry, Write write) {
    StateMachine target = begin(running);
    store.setWritable(true);
    byte[] result =
        target.write(
            write.bytes(),
            write.offset(),
            write.length(),
            entry.wallMillis(),
            Machine.seedOf(entry, write));
    store.setWritable(false);
    call = null;
    return result;
  }

  byte[] read(StoreCall running, byte[] command) {
    byte[] result = begin(running).read(command);
    call = null;
    return result;
  }

  private StateMachine begin(StoreCall running) {
    call = running;
    if (machine == null) {
      machine = service.open(store);
    }
    return machine;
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

    private StoreCall call() {
      if (call == null) {
        throw new IllegalStateException(
            "the store may be used only inside a method of the service");
      }
      return call;
    }
  }
}
