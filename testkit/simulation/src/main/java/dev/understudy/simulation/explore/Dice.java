package dev.understudy.simulation.explore;

import dev.understudy.emulator.SeededRandom;
import java.util.List;

/** The choices that drawing a scenario needs. */
final class Dice {
  private final SeededRandom random;

  Dice(long seed) {
    random = new SeededRandom(seed);
  }

  int below(int bound) {
    return random.nextInt(bound);
  }

  boolean oneIn(int times) {
    return below(times) == 0;
  }

  @SafeVarargs
  final <T> T pick(T... choices) {
    return choices[below(choices.length)];
  }

  <T> T from(List<T> choices) {
    return choices.get(below(choices.size()));
  }
}
