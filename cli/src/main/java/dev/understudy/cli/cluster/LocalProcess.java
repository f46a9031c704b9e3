package dev.understudy.cli.cluster;

import dev.understudy.cli.cluster.ClusterLayout.Place;
import dev.understudy.cli.support.Failure;
import dev.understudy.process.Server;
import dev.understudy.process.support.Waiting;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node or manager of this machine, whether it is running or not. */
public final class LocalProcess {
  private static final int SHOWN_LOG_LINES = 12;

  /** Runs its arguments once a line has come, and ends if its input does first. */
  private static final List<String> HELD =
      List.of("setsid", "sh", "-c", "read -r go && exec \"$@\" </dev/null", "understudy");

  private final Place place;
  private final Path root;
  private volatile long pid;
  private volatile long logStart;

  /** Set if this JVM started it. It also keeps a tethered process's standard input open. */
  private volatile @Nullable Process child;

  LocalProcess(Place place, Path root, long pid) {
    this.place = place;
    this.root = root;
    this.pid = pid;
  }

  public Place place() {
    return place;
  }

  public String name() {
    return place.machine().toString();
  }

  public boolean isNode() {
    return Commands.isNode(place);
  }

  public Path directory() {
    return root.resolve(fileName());
  }

  public Path log() {
    return root.resolve("logs").resolve(fileName() + ".log");
  }

  public Path faultFile() {
    return root.resolve("faults").resolve(fileName() + ".json");
  }

  private String fileName() {
    return name().replace(':', '-');
  }

  /** A recorded pid may belong to another program by now, so the arguments must match too. */
  public boolean isRunning() {
    Process own = child;
    return own != null
        ? own.isAlive()
        : Linux.commandOf(pid).contains(Commands.directoryOption(directory()));
  }

  long pid() {
    return pid;
  }

  /**
   * One that is not tethered waits for {@link #release}, so that none outlives this JVM before its
   * pid is on record.
   */
  void start(List<String> command, boolean tethered) throws IOException {
    Files.createDirectories(log().getParent());
    logStart = Files.exists(log()) ? Files.size(log()) : 0;
    ProcessBuilder builder =
        ChildArguments.builder(
                tethered ? command : Stream.concat(HELD.stream(), command.stream()).toList())
            .redirectOutput(Redirect.appendTo(log().toFile()))
            .redirectErrorStream(true);
    // By default the C library keeps up to eight heaps for each core of the machine.
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "4");
    // The cache of blocks is read at random, and a killed process frees huge pages much sooner.
    builder.environment().putIfAbsent("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1");
    Process started = builder.start();
    pid = started.pid();
    child = started;
  }

  void release() throws IOException {
    try (OutputStream input = Objects.requireNonNull(child).getOutputStream()) {
      input.write('\n');
    }
  }

  /** Whether it has joined the cluster since this JVM started it. */
  public boolean isReady() {
    return output().contains(name() + Server.READY);
  }

  /** Fails, with the end of its log, if it has stopped. */
  public void requireRunning() {
    if (!isRunning()) {
      List<String> lines = output().lines().toList();
      int from =
          IntStream.range(0, lines.size())
              .filter(at -> lines.get(at).startsWith("understudy: "))
              .findFirst()
              .orElse(Math.max(0, lines.size() - SHOWN_LOG_LINES));
      throw new Failure(
          name()
              + " has stopped. From "
              + log()
              + ":\n"
              + String.join(
                  "\n", lines.subList(from, Math.min(lines.size(), from + SHOWN_LOG_LINES))));
    }
  }

  private String output() {
    try (InputStream in = Files.newInputStream(log())) {
      in.skipNBytes(logStart);
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Sends one signal to those that are running, all at the same moment. */
  public static void signal(String name, Collection<LocalProcess> processes) {
    Linux.signal(
        name, processes.stream().filter(LocalProcess::isRunning).map(LocalProcess::pid).toList());
  }

  /** Signals, and returns once their ports and directories are free. */
  public static void stop(String signal, Collection<LocalProcess> processes) {
    List<LocalProcess> running = processes.stream().filter(LocalProcess::isRunning).toList();
    try {
      // A kill cannot be interrupted halfway, and must work on a volume that takes no new file.
      if (!signal.equals("KILL")) {
        for (LocalProcess process : running) {
          Files.write(process.stopNote(), new byte[0]);
        }
      }
      signal(signal, running);
      for (LocalProcess process : running) {
        while (process.isRunning() || (process.child == null && Linux.isDying(process.pid))) {
          Waiting.millis(5);
        }
        Files.deleteIfExists(process.stopNote());
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** One that an interrupted command was stopping may still run, but is about to end. */
  static void finishStops(Collection<LocalProcess> processes) throws IOException {
    List<LocalProcess> noted =
        processes.stream()
            .filter(each -> each.child == null && Files.exists(each.stopNote()))
            .toList();
    stop("TERM", noted);
    for (LocalProcess process : noted) {
      Files.deleteIfExists(process.stopNote());
    }
  }

  /** It is empty, so that it fits on a full disk. */
  private Path stopNote() {
    return root.resolve(fileName() + ".stopping");
  }
}
