package dev.understudy.runtime;

import io.netty.channel.epoll.Epoll;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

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
      File parent = new File(directory());
      // Netty makes it too. Files.createDirectories would refuse a link to a directory on JDK 17.
      parent.mkdirs();
      Path own = Files.createTempDirectory(parent.toPath(), "understudy-native-");
      try {
        loader.accept(own);
      } finally {
        delete(own.toFile());
      }
    } catch (IOException | RuntimeException | LinkageError failure) {
      throw cannotLoad(library, failure);
    }
  }

  /** NFS and FUSE keep a file that is in use, which is no reason not to start. */
  private static void delete(File own) {
    Stream.ofNullable(own.listFiles()).flatMap(Stream::of).forEach(File::delete);
    own.delete();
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
