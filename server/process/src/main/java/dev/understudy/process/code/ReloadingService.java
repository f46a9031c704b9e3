package dev.understudy.process.code;

import dev.understudy.api.Store;
import dev.understudy.runtime.Leash;
import dev.understudy.service.BoundService;
import dev.understudy.service.ClassReloads;
import dev.understudy.service.ReleasedMachine;
import dev.understudy.service.Service;
import dev.understudy.service.Services;
import dev.understudy.service.StateMachine;
import dev.understudy.service.WrappedService;
import dev.understudy.service.saved.StateCheck;
import dev.understudy.service.schema.Schema;
import java.util.List;

/** A service whose classes are loaded anew for each of the {@link ClassGenerations}. */
public final class ReloadingService implements Service {
  private final ClassGenerations generations;
  private volatile Loaded current;

  private record Loaded(BoundService code, int generation) {}

  /** Takes a service that a {@link LeashedLoader} has loaded. */
  public ReloadingService(BoundService first, ClassGenerations generations) {
    this.generations = generations;
    if (first.loader() instanceof LeashedLoader loader) {
      generations.add(loader);
    }
    current = new Loaded(first.checkedBy(Leash::check), generations.generation());
  }

  /** It is the first call of a generation that loads it, so its limits cover that too. */
  private synchronized Loaded catchUp(int generation) {
    if (current.generation < generation) {
      current = new Loaded(reload(current.code).checkedBy(Leash::check), generation);
    }
    return current;
  }

  private BoundService reload(BoundService old) {
    LeashedLoader loader = ((LeashedLoader) old.loader()).anew();
    generations.add(loader);
    return Services.bindAnew(old, loader);
  }

  @Override
  public StateMachine open(Store store) {
    return new Machine(latest(generations.generation()).code.open(store));
  }

  private Loaded latest(int generation) {
    Loaded known = current;
    return known.generation < generation ? catchUp(generation) : known;
  }

  @Override
  public ClassReloads reloads() {
    return generations;
  }

  @Override
  public Service inGeneration(int generation) {
    return new WrappedService(
        this,
        store -> {
          Loaded found = latest(generation);
          if (found.generation != generation) {
            throw new LinkageError("the classes in which this call began have been retired");
          }
          return new Machine(found.code.open(store));
        });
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
  public boolean isSeveral() {
    return current.code.isSeveral();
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

  /** A service may leave its thread's flag set, and the next call there is anybody's. */
  private record Machine(StateMachine machine) implements StateMachine {
    private static void forgetInterrupt() {
      var unused = Thread.interrupted();
    }

    @Override
    public void listParts(List<Object> found) {
      found.add(this);
      machine.listParts(found);
    }

    @Override
    public byte[] write(byte[] command, long wallMillis, long seed) {
      return write(command, 0, command.length, wallMillis, seed);
    }

    @Override
    public byte[] write(byte[] bytes, int offset, int length, long wallMillis, long seed) {
      try {
        return machine.write(bytes, offset, length, wallMillis, seed);
      } finally {
        forgetInterrupt();
      }
    }

    @Override
    public byte[] read(byte[] command) {
      try {
        return machine.read(command);
      } finally {
        forgetInterrupt();
      }
    }

    @Override
    public boolean remembersCalls() {
      return machine.remembersCalls();
    }

    @Override
    public byte[] saveState() {
      try {
        return machine.saveState();
      } finally {
        forgetInterrupt();
      }
    }

    @Override
    public void loadState(byte[] saved) {
      try {
        machine.loadState(saved);
      } finally {
        forgetInterrupt();
      }
    }

    @Override
    public StateCheck check() {
      return machine.check();
    }

    @Override
    public ReleasedMachine asReleased() {
      return machine.asReleased();
    }
  }
}
