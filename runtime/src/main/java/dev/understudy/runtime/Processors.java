package dev.understudy.runtime;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * How busy the whole machine is. Time that a hypervisor took away counts as busy. Work of a low
 * priority, such as a compaction, does not, since it yields.
 */
final class Processors {
  private static final Path STAT = Path.of("/proc/stat");
  private static final int NICE = 2;
  private static final int IDLE = 4;
  private static final int IO_WAIT = 5;
  private static final int STEAL = 8;

  private long allTicks;
  private long idleTicks;

  /** The share since the last call, from 0 to 1. */
  double busyShare() {
    String[] fields;
    try (BufferedReader in = Files.newBufferedReader(STAT)) {
      fields = in.readLine().split(" +", -1);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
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
