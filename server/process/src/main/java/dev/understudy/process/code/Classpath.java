package dev.understudy.process.code;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URL;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.StringTokenizer;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.stream.Stream;

/** What a class path holds. */
public final class Classpath {
  /** These tell when and where a jar was built, and not what it does. */
  private static final String BUILD_NOTES = "META-INF/(MANIFEST\\.MF|maven/.*)";

  private Classpath() {}

  /** The entries, each followed by those that its manifest names. */
  static List<Path> withReferenced(List<Path> entries) throws IOException {
    Set<Path> all = new LinkedHashSet<>();
    for (Path entry : entries) {
      add(entry, all);
    }
    return List.copyOf(all);
  }

  private static void add(Path entry, Set<Path> all) throws IOException {
    if (!Files.exists(entry) || !all.add(entry.normalize()) || Files.isDirectory(entry)) {
      return;
    }
    try (JarFile jar = new JarFile(entry.toFile())) {
      Manifest manifest = jar.getManifest();
      String named =
          manifest == null
              ? null
              : manifest.getMainAttributes().getValue(Attributes.Name.CLASS_PATH);
      for (StringTokenizer names = new StringTokenizer(named == null ? "" : named);
          names.hasMoreTokens(); ) {
        // As Java's own loader reads them: they need not be strict URIs, and a plus is no space.
        String path = new URL(entry.toFile().toURI().toURL(), names.nextToken()).getPath();
        add(Path.of(URLDecoder.decode(path.replace("+", "%2B"), UTF_8)), all);
      }
    }
  }

  /** The version of a service whose code is in these entries, or in those that they name. */
  public static long versionOf(String classNames, List<Path> entries) throws IOException {
    return version(classNames, withReferenced(entries));
  }

  /** Names a version by its class and its files' contents, so a rebuilt jar keeps its name. */
  static long version(String className, List<Path> entries) throws IOException {
    MessageDigest digest = sha256();
    digest.update(className.getBytes(UTF_8));
    for (Path entry : entries) {
      if (Files.isDirectory(entry)) {
        addFiles(entry, digest);
      } else {
        try (FileSystem jar = FileSystems.newFileSystem(entry)) {
          addFiles(jar.getPath("/"), digest);
        }
      }
    }
    return ByteBuffer.wrap(digest.digest()).getLong();
  }

  private static void addFiles(Path root, MessageDigest digest) throws IOException {
    for (String name : filesUnder(root)) {
      if (!name.matches(BUILD_NOTES)) {
        byte[] contents = Files.readAllBytes(root.resolve(name));
        digest.update((name + " " + contents.length + " ").getBytes(UTF_8));
        digest.update(contents);
      }
    }
  }

  /** Relative names, in order. */
  static List<String> filesUnder(Path root) throws IOException {
    try (Stream<Path> all = Files.walk(root, FileVisitOption.FOLLOW_LINKS)) {
      return all.filter(Files::isRegularFile)
          .map(file -> root.relativize(file).toString())
          .sorted()
          .toList();
    }
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
