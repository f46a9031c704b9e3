package dev.understudy.workload.check;

import dev.understudy.service.BoundService;
import dev.understudy.service.rows.KeyedStore;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Signature;
import dev.understudy.workload.history.Request;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What a model needs in order to run a write again, and a history does not hold. The emulator knows
 * it, and a real cluster's logs hold it.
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

  /** In the oldest version that has it. A later one's messages and timers may call a new method. */
  default Signature methodOf(Request request) {
    Schema first = versions().get(0).description();
    boolean isNew = first.methods().stream().noneMatch(each -> each.name().equals(request.op()));
    return (isNew ? latest().description() : first).method(request.op());
  }

  default BoundService latest() {
    return versions().get(versions().size() - 1);
  }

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

  /** Whether one of those has thrown, so that it changed nothing. */
  default boolean wasUndone(Request write) {
    return false;
  }

  /** False if it is known that the key has never been erased. */
  default boolean mayHaveErased(String key) {
    return true;
  }

  /** What the clock may have shown a read, in milliseconds. Empty if that is not known. */
  default LongStream timesOf(Request read) {
    return LongStream.empty();
  }

  /** All of a key's writes in their logged order, or null. It takes the place of their inputs. */
  default @Nullable List<LoggedWrite> logOf(String key) {
    return null;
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

  /** The calls of timers and messages that have failed, also on keys that no client has called. */
  default List<Finding> failedLaterCalls() {
    return List.of();
  }
}
