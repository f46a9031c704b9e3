package dev.understudy.manager.placement;

/** The counts that are near enough to even that nothing should move for them. */
record Band(double mean, int low, int high) {
  private static final double TOLERANCE = 0.08;

  static Band around(double mean) {
    int low = (int) Math.min(Math.floor(mean), Math.ceil(mean * (1 - TOLERANCE)));
    int high = (int) Math.max(Math.ceil(mean), Math.floor(mean * (1 + TOLERANCE)));
    return new Band(mean, low, high);
  }
}
