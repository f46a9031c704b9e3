package dev.understudy.process.code;

import dev.understudy.api.Store;
import dev.understudy.runtime.Leash;
import dev.understudy.service.BoundService;
import dev.understudy.service.ReleasedMachine;
import dev.understudy.service.Service;
import dev.understudy.service.Services;
import dev.understudy.service.StateMachine;
import dev.understudy.service.saved.StateCheck;
import dev.understudy.service.schema.Schema;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Loads a service's classes anew once a static initialiser has run out of heap or stack, since the
 * JVM never runs one again, and once their static fields are filling the heap.
 */
public final class ReloadingService implements Service {
  /** It doubles, since an initialiser may always fail, and old classes may keep threads. */
  private static final long FIRST_PAUSE_NANOS = 1_000_000_000;

  private volatile Loaded current;

  private static final class Loaded {
    final BoundService code;
    final long keptUntilNanos;
    final long nextPauseNanos;
    final AtomicBoolean isBroken = new AtomicBoolean();
    final @Nullable Hoard hoard;
    private volatile boolean hasRunOut;

    Loaded(BoundService code, long keptNanos, long nextPauseNanos) {
      this.code = code.checkedBy(Leash::check);
      keptUntilNanos = System.nanoTime() + keptNanos;
      this.nextPauseNanos = nextPauseNanos;
      hoard =
          code.implementation().getClassLoader() instanceof LeashedLoader own
              ? new Hoard(own)
              : null;
    }

    /** The trace of such an error may be cut short, and then only the next use shows the harm. */
    void onError(Error error) {
      if (error instanceof VirtualMachineError) {
        hasRunOut = true;
        if (Arrays.stream(error.getStackTrace())
            .anyMatch(frame -> frame.getMethodName().equals("<clinit>"))) {
          isBroken.set(true);
        }
      } else if (error instanceof NoClassDefFoundError && hasRunOut) {
        isBroken.set(true);
      }
    }
  }

  /** Takes a service that a {@link LeashedLoader} has loaded. */
  public ReloadingService(BoundService first) {
    current = new Loaded(first, 0, FIRST_PAUSE_NANOS);
  }

  /** No lock is held, as an initialiser may never end. Other calls have the old classes so long. */
  private Loaded mended() {
    Loaded old = current;
    if (old.isBroken.get()
        && System.nanoTime() - old.keptUntilNanos >= 0
        && old.isBroken.compareAndSet(true, false)
        && current == old) {
      current = new Loaded(reload(old.code), old.nextPauseNanos, 2 * old.nextPauseNanos);
    } else if (old.hoard != null && old.hoard.isFillingTheHeap() && current == old) {
      current = new Loaded(reload(old.code), 0, old.nextPauseNanos);
    }
    return current;
  }

  private static BoundService reload(BoundService old) {
    Class<?> type = old.implementation();
    try {
      return Services.bind(
          ((LeashedLoader) type.getClassLoader()).anew().loadClass(type.getName()),
          old.description().settingValues());
    } catch (ClassNotFoundException missing) {
      throw new LinkageError("cannot load " + type.getName() + " again", missing);
    }
  }

  @Override
  public StateMachine open(Store store) {
    return new Machine(store);
  }

  @Override
  public boolean usesStore() {
    return current.code.usesStore();
  }

  @Override
  public byte[] keyOf(byte[] bytes, int offset, int length) {
    return current.code.keyOf(bytes, offset, length);
  }

  @Override
  public boolean hasKeyState() {
    return current.code.hasKeyState();
  }

  @Override
  public String methodOf(byte[] bytes, int offset, int length) {
    return current.code.methodOf(bytes, offset, length);
  }

  @Override
  public byte[] schema() {
    return current.code.schema();
  }

  @Override
  public Schema description() {
    return current.code.description();
  }

  @Override
  public Gate gate(byte[] enabledSchema, int partitions) {
    return current.code.gate(enabledSchema, partitions);
  }

  private final class Machine implements StateMachine {
    private final Store store;
    private Loaded loaded;
    private StateMachine machine;

    Machine(Store store) {
      this.store = store;
      loaded = mended();
      machine = open(loaded, store);
    }

    private static StateMachine open(Loaded loaded, Store store) {
      try {
        return loaded.code.open(store);
      } catch (Error error) {
        loaded.onError(error);
        throw error;
      }
    }

    @Override
    public void listParts(List<Object> found) {
      found.add(this);
      machine.listParts(found);
    }

    /** A service may leave its thread's flag set, and the next call there is anybody's. */
    private static void forgetInterrupt() {
      var unused = Thread.interrupted();
    }

    /** An instance whose fields are the state keeps its classes until that is loaded anew. */
    private StateMachine latest() {
      Loaded now = usesStore() && !hasKeyState() ? mended() : loaded;
      if (now != loaded) {
        machine = open(now, store);
        loaded = now;
      }
      return machine;
    }

    @Override
    public byte[] write(byte[] command, long wallMillis, long seed) {
      return write(command, 0, command.length, wallMillis, seed);
    }

    @Override
    public byte[] write(byte[] bytes, int offset, int length, long wallMillis, long seed) {
      try {
        return latest().write(bytes, offset, length, wallMillis, seed);
      } catch (Error error) {
        loaded.onError(error);
        throw error;
      } finally {
        forgetInterrupt();
      }
    }

    @Override
    public byte[] read(byte[] command) {
      try {
        return latest().read(command);
      } catch (Error error) {
        loaded.onError(error);
        throw error;
      } finally {
        forgetInterrupt();
      }
    }

    @Override
    public byte[] saveState() {
      return watched(machine::saveState);
    }

    @Override
    public void loadState(byte[] saved) {
      var unused =
          watched(
              () -> {
                machine.loadState(saved);
                return saved;
              });
    }

    @Override
    public StateCheck check() {
      return machine.check();
    }

    private <T> T watched(Supplier<T> code) {
      try {
        return code.get();
      } catch (Error error) {
        loaded.onError(error);
        throw error;
      } finally {
        forgetInterrupt();
      }
    }

    @Override
    public ReleasedMachine asReleased() {
      return machine.asReleased();
    }
  }
}
