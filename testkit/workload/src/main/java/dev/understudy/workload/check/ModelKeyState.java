package dev.understudy.workload.check;

import dev.understudy.api.Rows;
import dev.understudy.service.Service;
import dev.understudy.service.StateMachine;
import dev.understudy.service.rows.KeyedStore;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.saved.StateCheck;
import java.util.function.Supplier;

/**
 * A {@code KeyState} among several services, whose state the model keeps in a row as a node does.
 */
final class ModelKeyState implements StateMachine {
  private static final byte[] ROW = {};

  private final Service code;
  private final String service;
  private final Rows rows;
  private final Supplier<StateMachine> instances;

  ModelKeyState(Service code, String service, KeyedStore store, Supplier<StateMachine> instances) {
    this.code = code;
    this.service = service;
    this.instances = instances;
    rows = store.system(SystemGroups.keyState(store.key(), service));
  }

  @Override
  public byte[] write(byte[] command, long wallMillis, long seed) {
    StateMachine instance = loaded();
    byte[] result = instance.write(command, wallMillis, seed);
    byte[] saved = instance.saveState();
    if (StateCheck.isNothing(code, service, saved, () -> instances.get().saveState())) {
      rows.delete(ROW);
    } else {
      rows.put(ROW, saved);
    }
    return result;
  }

  @Override
  public byte[] read(byte[] command) {
    return loaded().read(command);
  }

  private StateMachine loaded() {
    StateMachine fresh = instances.get();
    byte[] saved = rows.get(ROW);
    if (saved != null) {
      fresh.loadState(saved);
    }
    return fresh;
  }
}
