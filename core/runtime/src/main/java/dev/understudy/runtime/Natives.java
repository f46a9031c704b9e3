package dev.understudy.runtime;

import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/** Loads the native libraries, each of which is unpacked from its jar at each start. */
public final class Natives {
  /** By itself, so that it gets the prefix of Netty's package where that is shaded. */
  private static final String WORKDIR = "io.netty.native.workdir";

  private Natives() {}

  /** Netty unpacks it by itself, into the same directory as the others. */
  static void requireEpoll() {
    if (!Epoll.isAvailable()) {
      throw cannotLoad("Netty's epoll", Epoll.unavailabilityCause());
    }
  }

  /** The loader gets a directory to unpack into. That goes at once, so a kill leaves no copy. */
  public static void load(String library, Consumer<Path> loader) {
    try {
      Path own = Files.createTempDirectory(Path.of(directory()), "understudy-native-");
      try {
        loader.accept(own);
      } finally {
        delete(own);
      }
    } catch (IOException | RuntimeException | LinkageError failure) {
      throw cannotLoad(library, failure);
    }
  }

  private static void delete(Path own) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(own)) {
      for (Path each : files) {
        Files.delete(each);
      }
    }
    Files.delete(own);
  }

  private static String directory() {
    return System.getProperty(WORKDIR, System.getProperty("java.io.tmpdir"));
  }

  private static SetupException cannotLoad(String library, Throwable cause) {
    Set<String> reasons = new LinkedHashSet<>();
    gather(cause, reasons);
    return new SetupException(
        ("cannot load the native library of %s (%s). It is unpacked into %s, which needs free"
                + " space and must not be mounted noexec. -D%s=DIR names another. Only Linux on"
                + " x86-64 or AArch64 is supported.")
            .formatted(library, String.join("; ", reasons), directory(), WORKDIR),
        cause);
  }

  /** A loader tries several ways, and the reason that matters can be in any of its failures. */
  private static void gather(Throwable failure, Set<String> reasons) {
    if (failure.getCause() != null) {
      gather(failure.getCause(), reasons);
    } else {
      String.valueOf(failure.getMessage())
          .lines()
          .filter(line -> !line.contains("java.library.path"))
          .findFirst()
          .ifPresent(reasons::add);
    }
    for (Throwable other : failure.getSuppressed()) {
      gather(other, reasons);
    }
  }
}
