package dev.understudy.workload.check;

import dev.understudy.service.BoundService;
import dev.understudy.service.Service;
import dev.understudy.service.ServiceSwitch;
import dev.understudy.service.StateMachine;
import dev.understudy.service.rows.KeyedStore;
import dev.understudy.service.rows.ServiceStore;
import dev.understudy.service.saved.StateCheck;
import dev.understudy.service.schema.Schema;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The model's service. As on a node, a state is first saved after a write, and the next call meets
 * an instance that has never saved, and has loaded that state.
 */
final class ModelInstance {
  private final Service service;
  private final Supplier<StateMachine> instances;
  private byte[] saved;
  private @Nullable StateMachine machine;

  /** The state is empty if none has been saved. */
  ModelInstance(
      BoundService service, KeyedStore store, Runnable onContextUsed, Reruns reruns, byte[] saved) {
    Schema schema = service.description();
    // A version that adds services must find the first one's state where it keeps the others'.
    boolean isAlone = !reruns.latest().isSeveral();
    Function<String, StateMachine> opener =
        name -> {
          Supplier<StateMachine> own =
              () -> service.open(ServiceStore.of(store, name), onContextUsed);
          return isAlone || schema.keyState(name) == null
              ? own.get()
              : new ModelKeyState(service, name, store, own);
        };
    instances =
        () ->
            new HostedMachine(
                service.isSeveral() ? new ServiceSwitch(schema, opener) : opener.apply(""),
                reruns.watcher());
    this.service = service;
    this.saved = saved;
  }

  byte[] saved() {
    return saved;
  }

  /** The result, or null if a node would drop the call. */
  byte @Nullable [] write(byte[] command, Reruns.Inputs inputs) {
    return unlessDropped(
        () -> {
          byte[] result = machine().write(command, inputs.wallMillis(), inputs.seed());
          saved = machine().saveState();
          machine = saved.length == 0 ? machine : null;
          if (StateCheck.isNothing(service, "", saved, () -> instances.get().saveState())) {
            saved = new byte[0];
          }
          return result;
        });
  }

  /** The same. */
  byte @Nullable [] read(byte[] command) {
    return unlessDropped(() -> machine().read(command));
  }

  /** The order may be one that never happened. */
  private byte @Nullable [] unlessDropped(Supplier<byte[]> call) {
    try {
      return call.get();
    } catch (OutOfMemoryError ofTheCheck) {
      throw ofTheCheck;
    } catch (Error | RuntimeException dropped) {
      machine = null;
      return null;
    }
  }

  private StateMachine machine() {
    if (machine == null) {
      machine = saved.length == 0 ? instances.get() : loaded(saved);
    }
    return machine;
  }

  private StateMachine loaded(byte[] state) {
    StateMachine fresh = instances.get();
    fresh.loadState(state);
    return fresh;
  }
}
