package dev.understudy.runtime;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Collections;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Initializes classes before they are needed. The JVM throws compiled code away when it meets a
 * class that was not ready at the time, so a first failover would run in cold code. See
 * journal/compiled-code-in-a-failover.md.
 */
public final class Preloader {
  /** Set by bin/failover.options. Without those, a new branch costs the same code anyway. */
  private static final boolean IS_WANTED = Boolean.getBoolean("understudy.preload");

  private static final String SUFFIX = ".class";

  private Preloader() {}

  /** For each that comes from a plain jar, takes all that this has in its package and below. */
  public static synchronized void loadPackagesOf(Class<?>... members) {
    for (int i = 0; IS_WANTED && i < members.length; i++) {
      try {
        loadPackageOf(members[i]);
      } catch (IOException | URISyntaxException | ClassNotFoundException failure) {
        throw new IllegalStateException("cannot read the jar of " + members[i], failure);
      }
    }
  }

  private static void loadPackageOf(Class<?> member)
      throws IOException, URISyntaxException, ClassNotFoundException {
    URI source = member.getProtectionDomain().getCodeSource().getLocation().toURI();
    File file = new File(source.getSchemeSpecificPart());
    if (!file.isFile()) {
      return;
    }
    try (ZipFile jar = new ZipFile(file)) {
      for (ZipEntry entry : Collections.list(jar.entries())) {
        String name = entry.getName().replace('/', '.');
        if (name.startsWith(member.getPackageName() + ".") && name.endsWith(SUFFIX)) {
          Class.forName(
              name.substring(0, name.length() - SUFFIX.length()), true, member.getClassLoader());
        }
      }
    }
  }
}
