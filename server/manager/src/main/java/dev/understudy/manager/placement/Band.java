package dev.understudy.manager.placement;

/** The weights that are near enough to even that nothing should move for them. */
record Band(double mean, int low, int high) {
  private static final double TOLERANCE = 0.08;

  /** Its ends are whole steps. */
  static Band around(double mean, int step) {
    double steps = mean / step;
    int low = (int) Math.min(Math.floor(steps), Math.ceil(steps * (1 - TOLERANCE)));
    int high = (int) Math.max(Math.ceil(steps), Math.floor(steps * (1 + TOLERANCE)));
    return new Band(mean, low * step, high * step);
  }
}
