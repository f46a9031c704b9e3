package dev.understudy.workload.load;

import dev.understudy.inbox.StoredInbox;
import dev.understudy.service.BoundService;
import java.util.List;

/** Finds the workload for a service. */
public final class Workloads {
  private Workloads() {}

  /** The inbox's own workload, or for another service one that calls each method at random. */
  public static Workload of(BoundService service) {
    return service.implementations().equals(List.of(StoredInbox.class))
        ? new InboxWorkload()
        : new SchemaWorkload(service);
  }

  /** Makes an instance of a class that implements {@link Workload}, as named by a user. */
  public static Workload named(String className, ClassLoader loader) {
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
