package dev.understudy.workload.check;

import dev.understudy.service.BoundService;
import dev.understudy.service.KeyedStore;
import dev.understudy.workload.history.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a model needs in order to run a write again, and a history does not hold. Only the emulator
 * knows it. It says nothing of the order of clients' writes, or of their results.
 */
public interface Reruns {
  /**
   * What a write ran with.
   *
   * @param version a position in {@link #versions}
   */
  record Inputs(long wallMillis, long seed, int version) {}

  /** The versions of the service that the cluster has had, oldest first. */
  List<BoundService> versions();

  /** Null if the write never took effect, or if that is not known. */
  @Nullable Inputs inputsOf(Request write);

  /** Whether the inputs of every write that took effect are known. */
  boolean isComplete();

  /** The calls that the system has made with a key, as for its timers. No client records them. */
  default List<Request> systemCalls(String key) {
    return List.of();
  }

  /** Does to the model's rows what comes before a write, and returns whether they let it run. */
  default boolean claim(Request write, KeyedStore model) {
    return true;
  }

  /** It hears of the model's calls. */
  default HostedMachine.Watcher watcher() {
    return HostedMachine.Watcher.NONE;
  }

  /** For a history of a real cluster, of which nothing more is known. */
  static Reruns unknown(BoundService service) {
    return new Reruns() {
      @Override
      public List<BoundService> versions() {
        return List.of(service);
      }

      @Override
      public @Nullable Inputs inputsOf(Request write) {
        return null;
      }

      @Override
      public boolean isComplete() {
        return false;
      }
    };
  }
}
