package peers;

import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/** The driver's handle on one server. */
final class ServerProcess {
  record Status(int led, int placed, long applied, long gcMs) {}

  private final Process process;
  private final PrintStream commands;
  private final BlockingQueue<Status> statuses = new LinkedBlockingQueue<>();

  ServerProcess(List<String> command, Path log, IntConsumer onProbeWrite) throws IOException {
    process =
        new ProcessBuilder(command)
            .directory(log.getParent().toFile())
            .redirectError(log.toFile())
            .start();
    commands = new PrintStream(process.getOutputStream(), true);
    new Thread(
            () ->
                process
                    .inputReader()
                    .lines()
                    .forEach(
                        line -> {
                          String[] f = line.split(" ");
                          switch (f[0]) {
                            case "wrote" -> onProbeWrite.accept(Integer.parseInt(f[1]));
                            case "status" ->
                                statuses.add(
                                    new Status(
                                        Integer.parseInt(f[1]),
                                        Integer.parseInt(f[2]),
                                        Long.parseLong(f[3]),
                                        Long.parseLong(f[4])));
                            default -> System.err.println(line);
                          }
                        }))
        .start();
  }

  void tell(String command) {
    commands.println(command);
  }

  Status awaitStatus(long deadlineNanos) throws InterruptedException {
    while (System.nanoTime() < deadlineNanos) {
      Status status = statuses.poll(100, TimeUnit.MILLISECONDS);
      if (status != null) return status;
      if (!process.isAlive())
        throw new IllegalStateException("a server exited with " + process.exitValue());
    }
    throw new IllegalStateException("timed out waiting for the servers");
  }

  /** User plus system time. */
  long cpuMicros() {
    return process.info().totalCpuDuration().orElseThrow().toNanos() / 1000;
  }

  long procStatus(String field) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status")).stream()
          .filter(line -> line.startsWith(field + ":"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void freeze() throws IOException, InterruptedException {
    if (new ProcessBuilder("sh", "-c", "kill -STOP " + process.pid()).start().waitFor() != 0) {
      throw new IOException("could not stop process " + process.pid());
    }
  }

  void kill() {
    process.toHandle().destroyForcibly();
    process.onExit().join();
  }
}
