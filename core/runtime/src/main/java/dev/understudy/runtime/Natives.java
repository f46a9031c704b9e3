package dev.understudy.runtime;

import io.netty.channel.epoll.Epoll;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Set;

/** Explains why a native library, which is unpacked from its jar at each start, did not load. */
public final class Natives {
  /** By itself, so that it gets the prefix of Netty's package where that is shaded. */
  private static final String WORKDIR = "io.netty.native.workdir";

  private Natives() {}

  static void requireEpoll() {
    if (!Epoll.isAvailable()) {
      String directory = System.getProperty(WORKDIR, System.getProperty("java.io.tmpdir"));
      throw new SetupException(
          describe("Netty's epoll", directory, Epoll.unavailabilityCause())
              + " -D%s=DIR names another. Only Linux on x86-64 or AArch64 is supported."
                  .formatted(WORKDIR));
    }
  }

  public static SetupException cannotLoad(String library, Path directory, Throwable cause) {
    return new SetupException(describe(library, directory.toString(), cause), cause);
  }

  private static String describe(String library, String directory, Throwable cause) {
    Set<String> reasons = new LinkedHashSet<>();
    gather(cause, reasons);
    return ("cannot load the native library of %s (%s). It is unpacked into %s, which needs free"
            + " space and must not be mounted noexec.")
        .formatted(library, String.join("; ", reasons), directory);
  }

  /** A loader tries several ways, and the reason that matters can be in any of its failures. */
  private static void gather(Throwable failure, Set<String> reasons) {
    if (failure.getCause() != null) {
      gather(failure.getCause(), reasons);
    } else if (!String.valueOf(failure.getMessage()).contains("java.library.path")) {
      reasons.add(String.valueOf(failure.getMessage()));
    }
    for (Throwable other : failure.getSuppressed()) {
      gather(other, reasons);
    }
  }
}
