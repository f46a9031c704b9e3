package dev.understudy.process;

import dev.understudy.env.Environment;
import dev.understudy.process.support.Json;
import dev.understudy.process.support.Waiting;
import dev.understudy.runtime.Halt;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.faults.Conditions;
import dev.understudy.runtime.faults.FaultyEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;

/**
 * A JSON file of {@link Conditions} that a process obeys as it changes. Once a power loss is over,
 * the process says so by making a file beside it.
 */
public final class FaultFile {
  private static final long CHECK_MILLIS = 10;

  private final Path file;
  private final List<FaultyEnvironment> loops = new ArrayList<>();
  private String seenVersion;
  private Conditions current;

  FaultFile(Path file) throws IOException {
    this.file = file;
    seenVersion = version();
    current = read();
    if (current.powerOff()) {
      throw new IllegalArgumentException(file + " says that the power is off");
    }
    Files.deleteIfExists(powerOffMark(file));
  }

  public static Path powerOffMark(Path file) {
    return file.resolveSibling(file.getFileName() + ".off");
  }

  synchronized FaultyEnvironment start(RuntimeOptions options) {
    FaultyEnvironment loop = FaultyEnvironment.start(options, current);
    loops.add(loop);
    return loop;
  }

  void follow() {
    var unused =
        Waiting.inBackground("faults", this::poll)
            .whenComplete(
                (done, failure) -> {
                  if (failure != null) {
                    Halt.process(failure);
                  }
                });
  }

  private Path poll() throws IOException {
    while (true) {
      Waiting.millis(CHECK_MILLIS);
      String version = version();
      if (version.equals(seenVersion)) {
        continue;
      }
      seenVersion = version;
      try {
        Conditions next = read();
        apply(next);
        if (next.powerOff()) {
          return Files.createFile(powerOffMark(file));
        }
      } catch (IllegalArgumentException halfWritten) {
        System.err.println("ignored: " + halfWritten.getMessage());
      }
    }
  }

  private synchronized void apply(Conditions next) {
    current = next;
    loops.forEach(loop -> loop.apply(next));
  }

  /** For a loop that has stopped. */
  synchronized void forget(Environment loop) {
    loops.removeIf(loop::equals);
  }

  private String version() throws IOException {
    if (!Files.exists(file)) {
      return "";
    }
    BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
    return attributes.fileKey() + " " + attributes.lastModifiedTime() + " " + attributes.size();
  }

  private Conditions read() throws IOException {
    return Files.exists(file) ? Json.read(file, Conditions.class) : Conditions.HEALTHY;
  }
}
