package dev.understudy.workload.load;

import dev.understudy.inbox.StoredInbox;
import dev.understudy.service.BoundService;
import java.util.List;

/** Finds the workload for a service. */
public final class Workloads {
  private Workloads() {}

  /** The inbox's own workload, or for another service one that calls each method at random. */
  public static Workload of(BoundService service) {
    return of(service, service);
  }

  /** The same for an upgrade, in which it also calls the methods that the later version adds. */
  public static Workload of(BoundService first, BoundService latest) {
    boolean addsMethods =
        latest.description().callableMethods().stream()
            .anyMatch(each -> first.description().counterpart(each) == null);
    return first.implementations().equals(List.of(StoredInbox.class)) && !addsMethods
        ? new InboxWorkload()
        : new SchemaWorkload(first.description(), latest.description());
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
