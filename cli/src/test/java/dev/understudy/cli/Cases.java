package dev.understudy.cli;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Chooses the cases that a test tries: a seeded few, or all if {@code EVERY_CASE} is set. */
final class Cases {
  private Cases() {}

  static <T> List<T> some(List<T> all, int few, long seed) {
    if (System.getenv("EVERY_CASE") != null || all.size() <= few) {
      return all;
    }
    List<T> shuffled = new ArrayList<>(all);
    Collections.shuffle(shuffled, new Random(seed));
    return shuffled.subList(0, few);
  }
}
