package dev.understudy.cli.drill;

import dev.understudy.runtime.faults.Conditions;
import dev.understudy.workload.scenario.Fault;
import dev.understudy.workload.scenario.Fault.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The lasting faults on one process's machine, which add up to its {@link Conditions}. */
final class MachineFaults {
  private final long linkMbit;
  private final Consumer<Conditions> apply;
  private final List<Fault> faults = new ArrayList<>();
  private final List<String> cannotSendTo = new ArrayList<>();
  private final List<String> cannotHear = new ArrayList<>();

  MachineFaults(long linkMbit, Consumer<Conditions> apply) {
    this.linkMbit = linkMbit;
    this.apply = apply;
  }

  /** Returns the undo. */
  Runnable suffer(Fault fault) {
    change(() -> faults.add(fault));
    return () -> change(() -> faults.remove(fault));
  }

  /** Silences one or both directions of the connections to some listeners, and returns the undo. */
  Runnable cutFrom(List<String> listeners, boolean sending, boolean hearing) {
    List<String> unreached = sending ? listeners : List.of();
    List<String> unheard = hearing ? listeners : List.of();
    change(
        () -> {
          cannotSendTo.addAll(unreached);
          cannotHear.addAll(unheard);
        });
    // Another cut may name the same listener, so only one mention of each goes.
    return () ->
        change(
            () -> {
              unreached.forEach(cannotSendTo::remove);
              unheard.forEach(cannotHear::remove);
            });
  }

  void publish() {
    change(() -> {});
  }

  private synchronized void change(Runnable change) {
    change.run();
    apply.accept(
        new Conditions(
            all(Kind.ISOLATE).findAny().isPresent()
                ? 1
                : all(Kind.BAD_NETWORK).mapToDouble(Fault::loss).max().orElse(0),
            all(Kind.BAD_NETWORK).mapToLong(Fault::delayNanos).max().orElse(0),
            linkMbit,
            List.copyOf(cannotSendTo),
            List.copyOf(cannotHear),
            all(Kind.SLOW_DISK).mapToLong(Fault::syncNanos).max().orElse(0),
            all(Kind.STALL_DISK).findAny().isPresent(),
            all(Kind.FULL_DISK).findAny().isPresent(),
            all(Kind.CLOCK_DRIFT).mapToLong(Fault::ppm).reduce(0, (earlier, latest) -> latest),
            TimeUnit.NANOSECONDS.toMillis(all(Kind.CLOCK_JUMP).mapToLong(Fault::byNanos).sum()),
            all(Kind.POWER_LOSS).findAny().isPresent()));
  }

  private Stream<Fault> all(Kind kind) {
    return faults.stream().filter(fault -> fault.kind() == kind);
  }
}
