package dev.understudy.simulation;

import dev.understudy.inbox.StoredInbox;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.simulation.inboxes.EmittingInbox;
import dev.understudy.simulation.inboxes.KeyInbox;
import dev.understudy.simulation.inboxes.OwnInbox;
import dev.understudy.simulation.inboxes.PartitionInbox;
import dev.understudy.simulation.inboxes.SendingInbox;
import dev.understudy.simulation.inboxes.SharedCluster;
import dev.understudy.simulation.inboxes.TimedInbox;
import dev.understudy.workload.load.Application;
import dev.understudy.workload.load.Workload;
import dev.understudy.workload.load.Workloads;
import dev.understudy.workload.scenario.Scenario;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The service under test, and the workload that calls it. Runs may share one. */
public final class Subject {
  private final List<Class<?>> implementations;
  private final Map<String, String> settings;
  private final @Nullable Workload workload;
  private final @Nullable BoundService nextVersion;

  /** Binding uses reflection, which would otherwise be a good part of a short run. */
  private final Map<Choice, BoundService> bound = new ConcurrentHashMap<>();

  private record Choice(List<Class<?>> types, Map<String, String> settings) {}

  private Subject(
      List<Class<?>> implementations,
      Map<String, String> settings,
      @Nullable Workload workload,
      @Nullable BoundService nextVersion) {
    this.nextVersion = nextVersion;
    this.implementations = implementations;
    this.settings = new TreeMap<>(settings);
    this.workload = workload;
  }

  public static Subject inbox() {
    return new Subject(List.of(StoredInbox.class), Map.of(), null, null);
  }

  /** Without a {@link Workload} class, requests are drawn from the methods' types. */
  public static Subject of(
      Class<?> implementation, Map<String, String> settings, @Nullable Class<?> workload) {
    return of(List.of(implementation), settings, workload);
  }

  /** The same for several services in one deployment. */
  public static Subject of(
      List<Class<?>> implementations, Map<String, String> settings, @Nullable Class<?> workload) {
    return new Subject(
        implementations,
        settings,
        workload == null ? null : Workloads.named(workload.getName(), workload.getClassLoader()),
        null);
  }

  /** The same, with a rolling upgrade to another class in the middle half of each workload. */
  public Subject upgradedTo(Class<?> next) {
    return upgradedTo(List.of(next));
  }

  public Subject upgradedTo(List<Class<?>> next) {
    return new Subject(implementations, settings, workload, Services.bind(next, settings));
  }

  @Nullable BoundService nextVersion() {
    return nextVersion;
  }

  /** Whether the clients run code that can be killed half-way. */
  public boolean hasActors() {
    return workload instanceof Application;
  }

  public boolean isInbox() {
    return implementations.equals(List.of(StoredInbox.class)) && nextVersion == null;
  }

  BoundService service(Scenario scenario) {
    Map<String, String> all = new TreeMap<>(scenario.origin().settings());
    all.putAll(settings);
    if (isInbox()) {
      all.putIfAbsent("keep", String.valueOf(scenario.workload().keep()));
    }
    List<Class<?>> types =
        !isInbox()
            ? implementations
            : scenario.settings().flag("inbox_services", false)
                ? SharedCluster.CLASSES
                : List.of(inboxOf(scenario));
    return bound.computeIfAbsent(new Choice(types, all), chosen -> Services.bind(types, all));
  }

  private static Class<?> inboxOf(Scenario scenario) {
    if (Stream.of("inbox_messages", "inbox_timers", "inbox_events")
        .allMatch(feature -> scenario.settings().flag(feature, false))) {
      return EmittingInbox.WithBoth.class;
    } else if (scenario.settings().flag("inbox_messages", false)) {
      return switch (scenario.settings().text("inbox_state", "store")) {
        case "key" -> SendingInbox.ByKey.class;
        case "heap" -> SendingInbox.OnHeap.class;
        default ->
            scenario.settings().flag("inbox_events", false)
                ? EmittingInbox.WithMessages.class
                : SendingInbox.InTables.class;
      };
    }
    boolean timed = scenario.settings().flag("inbox_timers", false);
    String state = scenario.settings().text("inbox_state", "store");
    if (scenario.settings().flag("inbox_events", false)) {
      return switch (state) {
        case "key" -> EmittingInbox.ByKey.class;
        case "heap" -> EmittingInbox.OnHeap.class;
        default -> timed ? EmittingInbox.WithTimers.class : EmittingInbox.InTables.class;
      };
    }
    return switch (state) {
      case "own" -> timed ? TimedInbox.InTables.class : OwnInbox.class;
      case "key" -> timed ? TimedInbox.ByKey.class : KeyInbox.class;
      case "heap" -> timed ? TimedInbox.OnHeap.class : PartitionInbox.class;
      default -> timed ? TimedInbox.InTables.class : StoredInbox.class;
    };
  }

  Workload workload(BoundService service) {
    return workload == null
        ? Workloads.of(service, Objects.requireNonNullElse(nextVersion, service))
        : workload;
  }
}
