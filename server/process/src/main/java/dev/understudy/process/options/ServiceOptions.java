package dev.understudy.process.options;

import dev.understudy.inbox.StoredInbox;
import dev.understudy.process.code.ClassGenerations;
import dev.understudy.process.code.Classpath;
import dev.understudy.process.code.JdkChecks;
import dev.understudy.process.code.KeptVersions;
import dev.understudy.process.code.LeashedLoader;
import dev.understudy.process.code.ReloadingService;
import dev.understudy.service.BoundService;
import dev.understudy.service.ContextLoader;
import dev.understudy.service.NamedService;
import dev.understudy.service.Service;
import dev.understudy.service.Services;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose the hosted services. */
public final class ServiceOptions {
  private static final String SETTING = "--setting=";

  @Option(
      names = "--service",
      paramLabel = "CLASS",
      split = ",",
      description =
          "The class that implements the service. Repeat it for several, always with the same one first. Default: the inbox.")
  private List<String> classNames = new ArrayList<>();

  @Option(
      names = "--classpath",
      paramLabel = "JAR",
      description = "Jars or directories that hold it, separated by colons.")
  private String classpath = "";

  @Option(
      names = "--setting",
      paramLabel = "NAME=VALUE",
      description = "A setting of the service, such as keep=100.")
  private Map<String, String> settings = new TreeMap<>();

  private @Nullable ClassLoader loader;

  public boolean isInbox() {
    return classNames.isEmpty() || classNames.equals(List.of(StoredInbox.class.getName()));
  }

  /** For a command that may take the class from a file, and so knows only late. */
  public void requireNoLoneClasspath() {
    if (classNames.isEmpty() && !classpath.isEmpty()) {
      throw new IllegalArgumentException("--classpath has no effect without --service");
    }
  }

  /** Names the classes, separated by commas, unless an option has. */
  public void defaultTo(String names) {
    if (classNames.isEmpty()) {
      classNames = List.of(names.split(","));
    }
  }

  public Map<String, String> settings() {
    return settings;
  }

  public List<Class<?>> implementations() {
    return classNames.isEmpty()
        ? List.of(StoredInbox.class)
        : classNames.stream().<Class<?>>map(this::load).toList();
  }

  public BoundService bind() {
    return Services.bind(implementations(), settings);
  }

  /** Binds the service for a node, from a copy of its code that no deployment replaces. */
  public BoundService bindCopyIn(Path nodeDirectory) throws IOException {
    for (String name : classNames) {
      if (isTakenFromClasspath(name)) {
        loader =
            KeptVersions.copyOf(nodeDirectory, String.join(",", classNames), entries().toList());
        break;
      }
    }
    return bind();
  }

  private boolean isTakenFromClasspath(String name) throws IOException {
    String file = name.replace('.', '/') + ".class";
    try (LeashedLoader given = new LeashedLoader(entries().toList())) {
      URL own = given.findResource(file);
      return own != null && own.toString().equals(String.valueOf(given.getResource(file)));
    }
  }

  /**
   * What a node hosts. It keeps a heap service's code in its directory, unless that lies beside
   * Understudy's own classes, where no other version could be loaded.
   */
  public Service host(BoundService bound, Path nodeDirectory) throws IOException {
    if (bound.loader() != loader) {
      return bound;
    }
    // The node may come to replace these classes, and must then be able to free them.
    loader = null;
    try {
      JdkChecks.install();
    } catch (IOException | LinkageError impossible) {
      System.err.println(
          "A call that fills the heap within the JDK will end this node, which cannot put its checks there: "
              + impossible);
    }
    long version = Classpath.versionOf(bound.classNames(), entries().toList());
    ClassGenerations generations =
        new ClassGenerations(KeptVersions.restartsFile(nodeDirectory, version));
    if (!bound.usesStore()) {
      return KeptVersions.open(nodeDirectory, bound, entries().toList(), generations);
    }
    return new NamedService(new ReloadingService(bound, generations), version);
  }

  /** The schema that a node with these options would register with. */
  public byte[] schema() throws IOException {
    BoundService bound = bind();
    return bound.loader() != loader
        ? bound.schema()
        : new NamedService(bound, Classpath.versionOf(bound.classNames(), entries().toList()))
            .schema();
  }

  /** Loads a user's class, from {@code --classpath} or beside Understudy's own. */
  public Class<?> load(String name) {
    if (loader == null) {
      loader = new LeashedLoader(entries().toList());
    }
    try {
      return ContextLoader.initialise(name, loader);
    } catch (ClassNotFoundException | LinkageError missing) {
      throw new IllegalArgumentException(
          "cannot load "
              + name
              + " ("
              + missing
              + "): give its full name, and its jars with --classpath",
          missing);
    }
  }

  /** The same options, for a process that this one starts. */
  public List<String> arguments() {
    List<String> arguments = new ArrayList<>();
    if (!classNames.isEmpty()) {
      arguments.add("--service=" + String.join(",", classNames));
    }
    if (!classpath.isEmpty()) {
      arguments.add(
          "--classpath="
              + entries().map(Path::toString).collect(Collectors.joining(File.pathSeparator)));
    }
    settings.forEach((name, value) -> arguments.add(SETTING + name + "=" + value));
    return arguments;
  }

  /** These arguments, with each earlier one that they do not restate: a new jar keeps its class. */
  public List<String> over(List<String> earlier) {
    Map<String, String> bySubject = new LinkedHashMap<>();
    earlier.forEach(argument -> bySubject.put(subjectOf(argument), argument));
    arguments().forEach(argument -> bySubject.put(subjectOf(argument), argument));
    return List.copyOf(bySubject.values());
  }

  private static String subjectOf(String argument) {
    int from = argument.startsWith(SETTING) ? SETTING.length() : 0;
    return argument.substring(0, argument.indexOf('=', from));
  }

  private Stream<Path> entries() {
    return Arrays.stream(classpath.split(File.pathSeparator, -1))
        .filter(entry -> !entry.isEmpty())
        .map(entry -> Path.of(entry).toAbsolutePath());
  }
}
