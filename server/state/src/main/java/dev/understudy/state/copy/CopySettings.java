package dev.understudy.state.copy;

/**
 * How a node sends and receives full copies.
 *
 * @param paced whether copies slow down when live writes do
 * @param floorBytesPerSecond the rate, in each direction, below which pacing never goes
 * @param maxBytesPerSecond a cap on the rate in each direction, or {@link Long#MAX_VALUE}
 * @param concurrency how many large copies run at once in each direction; urgent ones may double it
 */
public record CopySettings(
    boolean paced, long floorBytesPerSecond, long maxBytesPerSecond, int concurrency) {
  public static final CopySettings DEFAULTS = new CopySettings(true, 4 << 20, Long.MAX_VALUE, 4);

  public CopySettings {
    if (floorBytesPerSecond < 1 || maxBytesPerSecond < 1 || concurrency < 1) {
      throw new IllegalArgumentException("the rates and the concurrency of copies must be above 0");
    }
  }
}
