package dev.understudy.workload.load;

import dev.understudy.inbox.StoredInbox;
import dev.understudy.service.BoundService;
import dev.understudy.workload.check.Invariants;
import java.util.List;
import java.util.Map;

/**
 * Says what requests a service gets, and what must hold of the answers. All clients share one
 * instance, on several threads, so it must keep no state of its own.
 */
public interface Workload extends Invariants {
  /** The operations that a scenario's {@code mix} may name, with their weights if it has none. */
  Map<String, Double> mix();

  /** The operation that adds data, which {@code preload} and bursts use. */
  String filler();

  /** Makes the request for an operation. */
  Call call(String operation, Draw draw);

  /** The reads that show what was saved for a user, made at the end if the user was written. */
  List<Call> readBack(Draw draw);

  /** The inbox's own workload, or for another service one that calls each method at random. */
  static Workload of(BoundService service) {
    return service.implementation() == StoredInbox.class
        ? new InboxWorkload()
        : new SchemaWorkload(service.description());
  }

  /** Makes an instance of a class that implements this interface, as named by a user. */
  static Workload named(String className, ClassLoader loader) {
    try {
      return Class.forName(className, true, loader)
          .asSubclass(Workload.class)
          .getConstructor()
          .newInstance();
    } catch (ReflectiveOperationException | ClassCastException bad) {
      throw new IllegalArgumentException(
          className
              + " must be a public class on the class path that implements "
              + Workload.class.getName()
              + " and has a public constructor without parameters ("
              + bad
              + ")",
          bad);
    }
  }
}
