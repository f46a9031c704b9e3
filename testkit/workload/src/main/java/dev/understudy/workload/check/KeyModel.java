package dev.understudy.workload.check;

import dev.understudy.api.ServiceException;
import dev.understudy.service.schema.Signature;
import dev.understudy.workload.history.Request;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The service with one key's state, which takes that key's writes in one given order. */
final class KeyModel {
  final ModelStore store;

  /** Whether some read has asked the clock. */
  boolean hasReadTheClock;

  private final Reruns reruns;

  private final ModelInstance machine;

  KeyModel(Reruns reruns, String key) {
    this(reruns, new ModelStore(key), new byte[0]);
  }

  private KeyModel(Reruns reruns, ModelStore store, byte[] saved) {
    this.reruns = reruns;
    this.store = store;
    machine = new ModelInstance(reruns.versions().get(0), store, () -> {}, reruns, saved);
  }

  Signature methodOf(Request request) {
    return reruns.methodOf(request);
  }

  /** The result, or null if a node would drop the call. */
  byte @Nullable [] write(byte[] command, Reruns.Inputs inputs) {
    return machine.write(command, inputs);
  }

  KeyModel copy() {
    return new KeyModel(reruns, store.copy(), machine.saved());
  }

  /** Whether a read would get the same answer now. */
  boolean explains(Request read) {
    Signature method = methodOf(read);
    byte[] command = ModelJudge.command(method, read);
    return store.holdsAtSomeTime(
        () -> {
          hasReadTheClock = true;
          return reruns.timesOf(read);
        },
        () -> isAnswer(read, method, machine.read(command)));
  }

  /** Whether a result is what a request was answered with. */
  static boolean isAnswer(Request request, Signature method, byte @Nullable [] result) {
    try {
      return result != null
          && Objects.equals(method.plainResult(result), request.result())
          && request.error() == null;
    } catch (ServiceException thrown) {
      return Objects.equals(thrown.getMessage(), request.error());
    }
  }
}
