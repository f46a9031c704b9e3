package dev.understudy.state.calls;

import dev.understudy.api.Rows;
import dev.understudy.api.ServiceException;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.service.Misuse;
import dev.understudy.service.NamedService;
import dev.understudy.service.Service;
import dev.understudy.service.ServiceSwitch;
import dev.understudy.service.StateMachine;
import dev.understudy.service.VersionGap;
import dev.understudy.service.Versions;
import dev.understudy.service.call.CallPeek;
import dev.understudy.service.call.DroppedResults;
import dev.understudy.service.encoding.SpareRoom;
import dev.understudy.service.erasure.Erasure;
import dev.understudy.service.erasure.Fences;
import dev.understudy.service.erasure.KeyRows;
import dev.understudy.service.rows.ServiceStore;
import dev.understudy.service.rows.SystemRows;
import dev.understudy.service.schema.Schema;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.mail.Marks;
import dev.understudy.state.rows.Groups;
import dev.understudy.state.rows.GuardedStore;
import dev.understudy.state.saved.HeapMachine;
import dev.understudy.state.saved.KeyMachine;
import dev.understudy.state.saved.Saving;
import dev.understudy.state.work.Invocation;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An instance of the service, with the store that it sees. After a dropped call neither is used
 * again: its fields may hold what was dropped, and its thread may still be running.
 */
final class Instance {
  private static final int DEAR_BYTES = 64 << 10;

  final Uncommitted rows;
  final Outgoing outgoing = new Outgoing();
  private final CallHost shared;

  /** Of the service's classes. It is never used again once that has been retired. */
  final int generation;

  private final Service service;
  private final GuardedStore store = new GuardedStore(CallRows::new, new Running());
  private @Nullable StateMachine machine;
  private @Nullable Schema schema;
  private @Nullable Marks marks;
  private Seat seat = new Seat();

  /**
   * Whether a miss would cost more than a wait for the disk: its first call read much, as one that
   * fills the service's fields does, or its classes would keep the error.
   */
  boolean isDear;

  private boolean hasRun;

  /** Null until they are needed, and after a call has changed them. */
  private @Nullable Fences fences;

  Instance(CallHost shared, Groups applied, Pending pending) {
    this.shared = shared;
    generation = shared.reloads.generation();
    isDear = shared.reloads.keepsMisses();
    service = shared.host.service().inGeneration(generation);
    rows = new Uncommitted(applied, pending, shared.tableSeed, () -> call().changes());
  }

  /** Follows one whose call has ended in a miss, and keeps nothing of its service. */
  Instance(Instance missed) {
    shared = missed.shared;
    generation = missed.generation;
    service = missed.service;
    fences = missed.fences;
    rows = missed.rows.withoutRunning(() -> call().changes());
  }

  boolean isRetired() {
    return shared.reloads.isRetired(generation);
  }

  void listParts(List<Object> found) {
    Collections.addAll(found, this, rows, store);
    if (machine != null) {
      machine.listParts(found);
    }
  }

  byte[] run(Request request) {
    if (request.handler() instanceof TryLoadHandler) {
      return new byte[0];
    } else if (request.handler() instanceof CheckStatesHandler check) {
      check.states().forEach(state -> Saving.rehearseWrite(service, state));
      return new byte[0];
    }
    // A logged read may be what the next write follows, so it goes through the fence too.
    if (request.isWrite()
        && request.handler() == null
        && !passesErasures(request)
        && !request.write().onlyReads()) {
      return ErasureFence.dropped();
    }
    return request.isWrite() && !request.write().onlyReads()
        ? write(request)
        : machine().read(request.bytes());
  }

  private byte[] write(Request request) {
    Entry entry = request.entry();
    StateMachine target = machine();
    store.setWritable(true);
    SystemHandler handler = request.handler();
    if (handler != null && schema().unknownIn(request.bytes()) != null) {
      throw new VersionGap("is not known to this version of the service");
    }
    boolean runs = handler == null || handler.claim(store, this);
    Erasure.Line line = runs ? request.line() : null;
    if (line != null
        && line.madeMillis() < fences(store).latestMillis()
        && fenceOf(request, store).bars(line)) {
      throw new Invocation.Breach(
          "was not run, since its key has been erased since its import began");
    }
    byte[] result =
        !runs
            ? new byte[0]
            : target.write(
                request.bytes(),
                request.offset(),
                request.length(),
                entry.wallMillis(),
                PartitionMachine.seedOf(entry, request.write()));
    if (handler != null && result.length > 0 && !DroppedResults.isOverlong(result)) {
      requireReturned(result);
    }
    if (handler != null && result.length > 0) {
      call().onFreed(handler.freedBytes());
    }
    outgoing.putInto(store, request, shared);
    if (marks != null) {
      marks.save(store);
    }
    store.setWritable(false);
    return result;
  }

  private boolean passesErasures(Request request) {
    boolean haveToFall = fences(store).areAheadOf(request.entry().wallMillis());
    if (!haveToFall && request.write().madeMillis() > fences(store).latestMillis()) {
      return true;
    }
    ErasureFence fence = fenceOf(request, store);
    if (haveToFall) {
      fences = null;
    }
    store.setWritable(true);
    boolean passes = fence.tryPass(shared.host.events().level());
    store.setWritable(false);
    return passes;
  }

  /** Takes the partition's latest rows. */
  ErasureFence fenceOf(Request request, SystemRows latest) {
    return new ErasureFence(latest, fences(latest), service, schema(), request);
  }

  Fences fences(SystemRows latest) {
    if (fences == null) {
      fences = service.usesStore() ? Fences.in(latest) : Fences.NONE;
    }
    return fences;
  }

  /** No caller hears of a system command's exception, so its call is dropped and can be retried. */
  private static void requireReturned(byte[] result) {
    ServiceException thrown = CallPeek.thrownIn(result);
    if (thrown == null) {
      return;

    } else if (DroppedResults.is(result)) {
      throw new VersionGap(thrown.detail());
    }
    throw new Invocation.Breach("threw the exception " + thrown.getMessage());
  }

  /** A call has ended, after reading so many bytes of rows. */
  void onRan(long readBytes) {
    if (!hasRun) {
      hasRun = true;
      isDear |= readBytes > DEAR_BYTES;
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

  /** A service may decode it each time that it is asked. */
  Schema schema() {
    if (schema == null) {
      schema = service.description();
    }
    return schema;
  }

  Marks marks() {
    if (marks == null) {
      marks = new Marks(this::partitionsInUse);
    }
    return marks;
  }

  /** The loop may be changing it, and either value will do. */
  private int partitionsInUse() {
    return shared.running.size();
  }

  /** Whether a call can learn of earlier ones only from the rows that it reads. */
  boolean hasOnlyRows() {
    return machine != null && !machine.remembersCalls();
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
    return service.isSeveral() ? new ServiceSwitch(schema(), this::open) : open("");
  }

  private StateMachine open(String name) {
    if (!name.isEmpty() && !shared.host.events().isEnabled(name)) {
      throw new VersionGap(
          "is of " + name + ", which waits until every node hosts it, and for feature level 3");
    }
    return service.hasKeyState() && (!service.isSeveral() || schema().keyState(name) != null)
        ? new KeyMachine(
            service,
            name,
            store,
            CallRows::new,
            this::partitionsInUse,
            shared.checkedStates,
            shared.host.events()::checksReads)
        : service.open(ServiceStore.of(store, name));
  }

  private final class Running implements GuardedStore.RunningCall {
    @Override
    public byte[] key() {
      return call().key();
    }

    @Override
    public SpareRoom room() {
      return seat.room;
    }

    @Override
    public boolean isSuperseded() {
      return shared.host.events().lineage().isSuperseded(NamedService.versionOf(service));
    }

    @Override
    public long undisputedMillis(long wallMillis) {
      return shared.host.events().undisputedMillis(wallMillis);
    }

    /** A read that is in a chain has been logged. */
    @Override
    public long readMillis() {
      Request request = Objects.requireNonNull(call().request());
      return request.isWrite() ? request.entry().wallMillis() : call().runner.readMillis;
    }

    @Override
    public void send(byte[] to, byte[] sent) {
      call().send(to, sent);
    }

    @Override
    public List<byte[]> groupNames(byte[] prefix, int limit) {
      return call().groupNames(prefix, limit);
    }

    @Override
    public void onPassedOver(int bytes) {
      if (call() instanceof StoreCall limited) {
        limited.onPassedOver(bytes);
      }
    }

    @Override
    public void eraseKeyIn(String name) {
      if (shared.host.events().level() < Levels.THIRD) {
        throw call()
            .failWith(new VersionGap("would erase its key, which waits for feature level 3"));
      }
      KeyRows owned = new KeyRows(store, schema(), new String(key(), StandardCharsets.UTF_8), name);
      String objection = owned.objection();
      if (objection != null) {
        throw new Misuse(objection);
      }
      owned.erase(Long.MAX_VALUE);
      Request request = Objects.requireNonNull(call().request());
      if (shared.host.events().level() >= Levels.FOURTH) {
        long wallMillis = request.entry().wallMillis();
        owned.tellReaders(
            wallMillis,
            undisputedMillis(wallMillis),
            PartitionMachine.seedOf(request.entry(), request.write()));
      }
      // Until another service is enabled, a successor may host only this one and look under the
      // key.
      boolean isAlone =
          schema().addedServices().stream().noneMatch(shared.host.events()::isEnabled);
      byte[] noted = isAlone ? key() : ErasureFence.nameOf(name, key());
      Write by = request.handler() == null ? request.write() : null;
      int level = shared.host.events().level();
      Fences.raise(store, noted, by, request.line(), request.entry().wallMillis(), level);
      fences = null;
      call().hasErased = true;
    }
  }

  /**
   * Holds the running call for all of a worker's instances. If each held its own, the collector
   * would rescan an old object for every call.
   */
  static final class Seat {
    @Nullable RowCall call;
    final SpareRoom room = new SpareRoom();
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
