package dev.understudy.runtime.faults;

import java.util.List;
import java.util.Objects;

/**
 * What is wrong with one process's machine just now. The zero of each value means nothing is.
 *
 * @param loss the share of frames, in each direction, that need to be sent again; 1 is silence
 * @param delayNanos added in each direction
 * @param linkMbit the rate of each loop's link, in each direction
 * @param cannotSendTo listeners, as {@code HOST:PORT}, that do not hear what this process sends on
 *     the connections it dialed. Only a dialer knows who is at the other end, so a cut is told to
 *     both sides.
 * @param cannotHear listeners whose answers this process does not hear
 * @param syncNanos added to each sync
 * @param powerOff once set, the process is silent for good and has lost unsynced writes
 */
public record Conditions(
    double loss,
    long delayNanos,
    long linkMbit,
    List<String> cannotSendTo,
    List<String> cannotHear,
    long syncNanos,
    boolean diskStalled,
    boolean diskFull,
    long driftPpm,
    long wallOffsetMillis,
    boolean powerOff) {
  /** A file may leave the lists out. */
  public Conditions {
    cannotSendTo = Objects.requireNonNullElse(cannotSendTo, List.of());
    cannotHear = Objects.requireNonNullElse(cannotHear, List.of());
  }

  public static final Conditions HEALTHY =
      new Conditions(0, 0, 0, List.of(), List.of(), 0, false, false, 0, 0, false);

  /** Whether nothing passes either way on a connection to that listener. */
  boolean severs(String listener) {
    return loss >= 1 || (cannotSendTo.contains(listener) && cannotHear.contains(listener));
  }
}
