package dev.understudy.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import dev.understudy.cli.support.Failure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;

/** What the JDK does not offer for handling other processes. */
public final class Linux {
  private Linux() {}

  /** A process's arguments; none if it has ended. */
  public static List<String> commandOf(long pid) {
    return List.of(read(pid, "cmdline").split("\0", -1));
  }

  /** Whether some thread of a killed process still holds its files and ports. */
  static boolean isDying(long pid) {
    String status = read(pid, "status");
    return !status.isEmpty()
        && read(pid, "cmdline").isEmpty()
        && !(status.contains("State:\tZ") && status.contains("Threads:\t1\n"))
        && !status.contains("Kthread:\t1");
  }

  /** The cores on which a process may run; none if it has ended. */
  static BitSet coresOf(long pid) {
    BitSet cores = new BitSet();
    read(pid, "status")
        .lines()
        .filter(line -> line.startsWith("Cpus_allowed_list:"))
        .forEach(
            line -> {
              for (String range : line.substring(line.indexOf(':') + 1).strip().split(",", -1)) {
                String[] ends = range.split("-", -1);
                cores.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
              }
            });
    return cores;
  }

  static void signal(String name, List<Long> pids) {
    if (!pids.isEmpty()) {
      // A process that has just died needs no signal.
      run(
          "sh",
          "-c",
          "kill -"
              + name
              + " "
              + pids.stream().map(String::valueOf).collect(Collectors.joining(" "))
              + " || true");
    }
  }

  /** Runs a program to its end, and fails with its output if it does. */
  public static void run(String... command) {
    try {
      Process process = ChildArguments.builder(List.of(command)).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), ChildArguments.OF_LOCALE);
      if (process.onExit().join().exitValue() != 0) {
        throw new Failure(String.join(" ", command) + " failed: " + output.strip());
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** The machine's memory, or the container's. */
  public static long memoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  public static void deleteTree(Path directory) {
    run("rm", "-rf", "--", directory.toString());
  }

  private static String read(long pid, String name) {
    try {
      return new String(
          Files.readAllBytes(Path.of("/proc", Long.toString(pid), name)), ChildArguments.OF_LOCALE);
    } catch (IOException ended) {
      return "";
    }
  }
}
