package dev.understudy.workload.scenario;

import java.util.Random;

/**
 * How a machine is stopped again and again, as a guest of a busy host is.
 *
 * @param gapNanos the mean of the exponential time for which it runs between two pauses
 * @param shortestNanos a pause's length is log-uniform from this to the longest
 * @param together whether all the fault's machines stop at the same moments
 */
public record Pauses(long gapNanos, long shortestNanos, long longestNanos, boolean together) {
  public static final Pauses NONE = new Pauses(0, 0, 0, false);

  /** One machine. Its tasks, and the end of its pauses, must run one at a time. */
  public interface Machine {
    void after(long nanos, Runnable task);

    void pause();

    void resume();
  }

  /** Starts the pauses of one of a fault's machines, and gives what ends them. */
  public Runnable start(long seed, int index, Machine machine) {
    // The first draws of neighbouring seeds would be alike.
    Random random = new Random(new Random(seed).nextLong() * (together ? 1 : 2L * index + 1));
    Series series = new Series(this, random, machine);
    series.run();
    return series::end;
  }

  private static final class Series {
    private final Pauses shape;
    private final Random random;
    private final Machine machine;
    private boolean paused;
    private boolean ended;

    Series(Pauses shape, Random random, Machine machine) {
      this.shape = shape;
      this.random = random;
      this.machine = machine;
    }

    void run() {
      resume();
      double gaps = -StrictMath.log(1 - random.nextDouble());
      machine.after((long) (gaps * (double) shape.gapNanos), this::pause);
    }

    private void pause() {
      if (!ended) {
        paused = true;
        machine.pause();
        double range = (double) shape.longestNanos / (double) shape.shortestNanos;
        double times = StrictMath.pow(range, random.nextDouble());
        machine.after((long) (times * (double) shape.shortestNanos), this::run);
      }
    }

    private void resume() {
      if (paused) {
        paused = false;
        machine.resume();
      }
    }

    void end() {
      ended = true;
      resume();
    }
  }
}
