package peers;

import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** The driver's handle on one server. */
final class ServerProcess {
  private final ProcessBuilder builder;
  private final Consumer<String> onLine;
  private volatile Process process;
  private PrintStream commands;

  ServerProcess(List<String> command, Path log, Consumer<String> onLine) throws IOException {
    builder =
        new ProcessBuilder(command)
            .directory(log.getParent().toFile())
            .redirectError(ProcessBuilder.Redirect.appendTo(log.toFile()));
    this.onLine = onLine;
    start();
  }

  /** Also brings it back after {@link #kill}. */
  void start() throws IOException {
    Process started = builder.start();
    process = started;
    commands = new PrintStream(started.getOutputStream(), true);
    new Thread(() -> started.inputReader().lines().forEach(onLine)).start();
  }

  long pid() {
    return process.pid();
  }

  void tell(String command) {
    commands.println(command);
  }

  void requireAlive() {
    if (!process.isAlive())
      throw new IllegalStateException(
          "a server exited with " + process.exitValue() + "; --keep true keeps its log");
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
    signal("STOP");
  }

  void thaw() throws IOException, InterruptedException {
    signal("CONT");
  }

  private void signal(String name) throws IOException, InterruptedException {
    String command = "kill -" + name + " " + process.pid();
    if (new ProcessBuilder("sh", "-c", command).start().waitFor() != 0)
      throw new IOException("could not " + command);
  }

  void kill() {
    process.toHandle().destroyForcibly();
    process.onExit().join();
  }
}
