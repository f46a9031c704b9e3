package dev.understudy.process.support;

/** Checks the numbers that users give. */
public final class Ranges {
  private Ranges() {}

  public static int require(String option, int value, int least, int most) {
    if (value < least || value > most) {
      throw new IllegalArgumentException(
          option + " must be from " + least + " to " + most + ", not " + value);
    }
    return value;
  }
}
