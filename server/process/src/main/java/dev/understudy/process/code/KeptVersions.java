package dev.understudy.process.code;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.understudy.runtime.disk.DurableFiles;
import dev.understudy.service.BoundService;
import dev.understudy.service.ContextLoader;
import dev.understudy.service.Service;
import dev.understudy.service.Services;
import dev.understudy.service.Versions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.ProviderNotFoundException;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Keeps each version of a heap service's code in a node's directory, because a logged write must
 * always run with the code that first ran it. A store service runs from there too, since classes
 * are loaded at their first use, when a deployment may have replaced the jar.
 *
 * <p>{@code versions/NAME} holds the entries of the class path, as 0, 1 and so on. Its file {@code
 * class.txt} names the service's class. It is made as {@code versions/draft}. {@code
 * versions/first.txt} names the version for what the first release logged.
 */
public final class KeptVersions {
  private static final String CLASS = "class.txt";
  private static final String NAME = "\\p{XDigit}{16}";
  private static final String MEND_FIRST =
      "Write into it the name of the first version that this node ran, or delete it if the cluster never ran release 0.1.0";

  private final Path directory;
  private final Path first;
  private final Map<String, String> settings;
  private final Map<Long, Service> loaded = new ConcurrentHashMap<>();
  private volatile long firstVersion;

  private KeptVersions(Path nodeDirectory, Map<String, String> settings) {
    directory = nodeDirectory.resolve("versions");
    first = directory.resolve("first.txt");
    this.settings = settings;
  }

  /** Keeps the node's own version, and runs it too from the copy, which no deployment replaces. */
  public static Versions open(
      Path nodeDirectory, BoundService own, List<Path> classpath, ClassGenerations generations)
      throws IOException {
    List<Path> all = Classpath.withReferenced(classpath);
    for (Path entry : all) {
      if (liesInside(nodeDirectory, entry)) {
        throw new IllegalArgumentException(
            "the node keeps a copy of its --classpath and of what the manifests there name, so --dir cannot lie inside "
                + entry);
      }
    }
    KeptVersions versions = new KeptVersions(nodeDirectory, own.description().settingValues());
    long version = versions.keep(own.implementation().getName(), all);
    // Static initialisers may do what a process can do only once.
    if (own.implementation().getClassLoader() instanceof LeashedLoader loader
        && loader.isConfinedTo(versions.entriesOf(version))) {
      versions.loaded.put(version, new ReloadingService(own, generations));
    }
    return new Versions(
        versions.list(version),
        version,
        wanted ->
            versions.loaded.computeIfAbsent(
                wanted,
                absent ->
                    new ReloadingService(versions.load(absent, absent == version), generations)),
        () -> versions.onAdmitted(version));
  }

  /**
   * Keeps a class path, and returns a loader of the copy. One that holds the node's directory
   * cannot be copied there, and is used in place.
   */
  public static LeashedLoader copyOf(Path nodeDirectory, String className, List<Path> classpath)
      throws IOException {
    List<Path> all = Classpath.withReferenced(classpath);
    if (all.stream().anyMatch(entry -> liesInside(nodeDirectory, entry))) {
      return new LeashedLoader(classpath);
    }
    KeptVersions versions = new KeptVersions(nodeDirectory, Map.of());
    return LeashedLoader.confinedTo(versions.entriesOf(versions.keep(className, all)), true);
  }

  /** Where a node notes which methods of that version have made it exit. */
  public static Path restartsFile(Path nodeDirectory, long version) {
    return nodeDirectory.resolve("versions").resolve(Versions.name(version) + ".restarts");
  }

  private static boolean liesInside(Path nodeDirectory, Path entry) {
    return nodeDirectory.toAbsolutePath().normalize().startsWith(entry.normalize());
  }

  /** A copy is named by what it holds, since a folder's files may change while they are read. */
  private long keep(String className, List<Path> classpath) throws IOException {
    long seen = Classpath.version(className, classpath);
    if (isIntact(seen)) {
      return seen;
    }
    Path draft = directory.resolve("draft");
    deleteTree(draft);
    copy(classpath, draft);
    write(draft.resolve(CLASS), className.getBytes(UTF_8));
    long version = Classpath.version(className, entriesIn(draft));
    if (isIntact(version)) {
      deleteTree(draft);
    } else {
      deleteTree(homeOf(version));
      Files.move(draft, homeOf(version), StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.sync(directory);
    }
    return version;
  }

  private static void deleteTree(Path root) throws IOException {
    if (DurableFiles.exists(root)) {
      try (Stream<Path> remains = Files.walk(root)) {
        for (Path each : remains.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(each);
        }
      }
    }
  }

  private static void copy(List<Path> classpath, Path home) throws IOException {
    for (int i = 0; i < classpath.size(); i++) {
      Path source = classpath.get(i);
      Path target = home.resolve(Integer.toString(i));
      if (Files.isDirectory(source)) {
        DurableFiles.createDirectories(target);
        for (String name : Classpath.filesUnder(source)) {
          write(target.resolve(name), Files.readAllBytes(source.resolve(name)));
        }
      } else {
        write(target, Files.readAllBytes(source));
      }
    }
  }

  private static void write(Path file, byte[] contents) throws IOException {
    DurableFiles.createDirectories(file.resolve("..").normalize());
    DurableFiles.replace(file, contents);
  }

  private boolean isIntact(long version) {
    try {
      return Classpath.version(classOf(version), entriesOf(version)) == version;
    } catch (IOException | ProviderNotFoundException unreadable) {
      return false;
    }
  }

  private List<Long> list(long own) throws IOException {
    firstVersion = DurableFiles.exists(first) ? readFirst() : own;
    List<Long> kept = new ArrayList<>(List.of(firstVersion));
    try (Stream<Path> homes = Files.list(directory)) {
      homes
          .map(home -> home.getFileName().toString())
          .filter(name -> name.matches(NAME))
          .filter(name -> DurableFiles.exists(directory.resolve(name).resolve(CLASS)))
          .sorted()
          .map(HexFormat::fromHexDigitsToLong)
          .filter(version -> version != firstVersion)
          .forEach(kept::add);
    }
    return kept;
  }

  /** No other version may stand in for it, since old entries would then run with other code. */
  private long readFirst() throws IOException {
    String name = Files.readString(first, ISO_8859_1).strip();
    if (!name.matches(NAME)) {
      throw new IllegalArgumentException(first + " is damaged. " + MEND_FIRST);
    }
    return HexFormat.fromHexDigitsToLong(name);
  }

  private BoundService load(long version, boolean isOwn) {
    if (!isIntact(version)) {
      String orFirst =
          version == firstVersion
              ? ". If none has it, " + first + " is damaged. " + MEND_FIRST
              : "";
      throw new IllegalStateException(
          homeOf(version)
              + " is missing or damaged. Copy it from another node's directory"
              + orFirst);
    }
    try {
      Class<?> type =
          ContextLoader.initialise(
              classOf(version), LeashedLoader.confinedTo(entriesOf(version), isOwn));
      return Services.bindWithThoseItHas(type, settings);
    } catch (IOException | ClassNotFoundException failure) {
      throw new IllegalStateException("cannot load " + homeOf(version) + ": " + failure, failure);
    }
  }

  /** A start with the wrong jar, which the managers refuse, must not decide what old logs mean. */
  private synchronized void onAdmitted(long own) {
    try {
      if (!DurableFiles.exists(first)) {
        write(first, Versions.name(own).getBytes(UTF_8));
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private Path homeOf(long version) {
    return directory.resolve(Versions.name(version));
  }

  private String classOf(long version) throws IOException {
    return Files.readString(homeOf(version).resolve(CLASS));
  }

  private List<Path> entriesOf(long version) {
    return entriesIn(homeOf(version));
  }

  private static List<Path> entriesIn(Path home) {
    return Stream.iterate(0, number -> number + 1)
        .map(number -> home.resolve(number.toString()))
        .takeWhile(DurableFiles::exists)
        .toList();
  }
}
