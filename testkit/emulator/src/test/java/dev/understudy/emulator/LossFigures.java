package dev.understudy.emulator;

import dev.understudy.env.Connection;
import dev.understudy.env.Environment;
import dev.understudy.env.Receiver;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Prints what {@code checks/bench/tcp-loss} measures on real machines. Run it by hand. */
final class LossFigures {
  private static final int FRAME_BYTES = 200;
  private static final int SECONDS = 30;
  private static final long SECOND = 1_000_000_000L;

  private LossFigures() {}

  /** The argument is the round trip without loss, in microseconds. */
  public static void main(String[] args) {
    System.out.println("loss each way | frames/s | p50 ms | p90 | p99 | longest");
    for (double loss : new double[] {0.1, 0.2}) {
      for (int[] rateAndConnections : new int[][] {{10, 30}, {100, 15}, {1000, 4}}) {
        int rate = rateAndConnections[0];
        List<Long> trips =
            roundTrips(Long.parseLong(args[0]) * 500, loss, rate, rateAndConnections[1]);
        System.out.printf(
            "%s | %d | %d | %d | %d | %d%n",
            loss,
            rate,
            millis(trips, 0.5),
            millis(trips, 0.9),
            millis(trips, 0.99),
            millis(trips, 1));
      }
    }
  }

  static long millis(List<Long> sorted, double share) {
    return sorted.get((int) (share * (sorted.size() - 1))) / 1_000_000;
  }

  /** The round trips of frames that are sent at a steady rate and echoed, in ascending order. */
  static List<Long> roundTrips(long latencyNanos, double loss, int rate, int connections) {
    return roundTrips(latencyNanos, loss, rate, connections, FRAME_BYTES);
  }

  static List<Long> roundTrips(
      long latencyNanos, double loss, int rate, int connections, int frameBytes) {
    World world =
        new World(
            1, new Hardware(latencyNanos, 10_000, 0, 1_000_000, 200, new Prices(work -> 0)), 1);
    Machine echo = world.add("echo");
    echo.start().network().listen(back -> onEach(frame -> back.send(frame, frame.length)));
    Machine sender = world.add("sender");
    Environment env = sender.start();
    List<Long> trips = new ArrayList<>();
    for (int each = 0; each < connections; each++) {
      Connection connection =
          env.network()
              .connect(
                  echo.address(),
                  onEach(frame -> trips.add(env.nanos() - ByteBuffer.wrap(frame).getLong())));
      Runnable send =
          () ->
              connection.send(
                  ByteBuffer.allocate(frameBytes).putLong(env.nanos()).array(), frameBytes);
      for (long frame = 0; frame < (long) rate * SECONDS; frame++) {
        env.schedule(SECOND + frame * SECOND / rate, send);
      }
    }
    world.runFor(Duration.ofMillis(500));
    sender.degradeNetwork(loss, Duration.ZERO);
    world.runUntil(() -> trips.size() == connections * rate * SECONDS, Duration.ofHours(1));
    Collections.sort(trips);
    return trips;
  }

  private static Receiver onEach(Consumer<byte[]> frames) {
    return new Receiver() {
      @Override
      public void onFrame(byte[] bytes, int offset, int length) {
        frames.accept(Arrays.copyOfRange(bytes, offset, offset + length));
      }

      @Override
      public void onClosed(boolean refused, String reason) {}
    };
  }
}
