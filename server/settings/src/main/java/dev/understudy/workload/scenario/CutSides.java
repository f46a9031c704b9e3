package dev.understudy.workload.scenario;

import java.util.List;

/** The two sides of a cut, alike in the emulator and in a drill. */
public record CutSides<T>(List<T> senders, List<T> receivers) {
  /** A machine that both sides name belongs to the smaller, as in a rack cut from all. */
  public static <T> CutSides<T> of(List<T> target, List<T> from) {
    return target.size() > from.size()
        ? new CutSides<>(without(target, from), from)
        : new CutSides<>(target, without(from, target));
  }

  private static <T> List<T> without(List<T> machines, List<T> others) {
    return machines.stream().filter(machine -> !others.contains(machine)).toList();
  }
}
