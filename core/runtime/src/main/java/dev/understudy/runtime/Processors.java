package dev.understudy.runtime;

import com.sun.management.OperatingSystemMXBean;
import dev.understudy.env.Stopwatch;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.DoubleSupplier;

/**
 * How busy a loop and its machine or container are. Time that a hypervisor took away counts as
 * busy. Work of a low priority does not, since it yields.
 */
final class Processors {

  private static final int NICE = 2;
  private static final int IDLE = 4;
  private static final int IO_WAIT = 5;
  private static final int STEAL = 8;

  private final Stopwatch loop;
  private final Path hostTicks;
  private final DoubleSupplier containerShare;
  private long sampledNanos;
  private long loopNanos;
  private long allTicks;
  private long idleTicks;

  Processors(Stopwatch loop) {
    this(
        loop,
        Path.of("/proc/stat"),
        ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())::getCpuLoad);
  }

  Processors(Stopwatch loop, Path hostTicks, DoubleSupplier containerShare) {
    this.loop = loop;
    this.hostTicks = hostTicks;
    this.containerShare = containerShare;
  }

  /** The larger of the two shares since the last call, from 0 to 1. */
  double busyShare() {
    // The host's share includes the neighbours, and the container's includes work of a low
    // priority.
    return Math.max(loopShare(), Math.min(hostShare(), containerShare.getAsDouble()));
  }

  private double loopShare() {
    long now = System.nanoTime();
    long total = loop.totalNanos(now);
    double share = (double) (total - loopNanos) / (double) Math.max(1, now - sampledNanos);
    loopNanos = total;
    sampledNanos = now;
    return share;
  }

  private double hostShare() {
    String[] fields;
    try (BufferedReader in = Files.newBufferedReader(hostTicks)) {
      fields = in.readLine().split(" +", -1);
    } catch (IOException hidden) {
      return 1;
    }
    long all = 0;
    for (int i = 1; i <= STEAL; i++) {
      all += Long.parseLong(fields[i]);
    }
    long idle =
        Long.parseLong(fields[NICE])
            + Long.parseLong(fields[IDLE])
            + Long.parseLong(fields[IO_WAIT]);
    double share = all == allTicks ? 0 : 1 - (double) (idle - idleTicks) / (all - allTicks);
    allTicks = all;
    idleTicks = idle;
    return share;
  }
}
