package dev.understudy.settings;

import dev.understudy.service.Services;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Modifier;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Loads another build of a service whose present build is already on the class path. */
public final class OtherBuild extends URLClassLoader {
  /** A jar may bundle these, but both builds must see the classes that the framework does. */
  private static final String SHARED = "(java|dev\\.understudy\\.api)\\..*";

  private OtherBuild(URL[] entries, ClassLoader parent) {
    super(entries, parent);
  }

  /** The class of the same name in those jars or directories. */
  public static Class<?> load(Class<?> present, String classpath) {
    return load(List.of(present), present.getClassLoader(), classpath).get(0);
  }

  /**
   * The classes of the same services in those jars or directories, which are separated by colons.
   * Any but the first may be missing there, if it has been added since.
   */
  public static List<Class<?>> load(List<Class<?>> present, ClassLoader parent, String classpath) {
    URL[] entries =
        Arrays.stream(classpath.split(File.pathSeparator, -1))
            .map(entry -> url(Path.of(entry)))
            .toArray(URL[]::new);
    OtherBuild build = new OtherBuild(entries, parent);
    List<Class<?>> found = new ArrayList<>();
    for (Class<?> each : present) {
      String name = each.getName();
      try {
        Class<?> earlier =
            build.findResource(name.replace('.', '/') + ".class") != null
                ? build.loadClass(name)
                : build.renamedTo(each);
        if (earlier != null) {
          found.add(earlier);
        } else if (found.isEmpty()) {
          throw new ClassNotFoundException(name);
        }
      } catch (ClassNotFoundException | LinkageError missing) {
        throw new IllegalArgumentException(
            "cannot load " + name + " from " + classpath + " (" + missing + ")", missing);
      }
    }
    return found;
  }

  /** A service is known by its interface's simple name, so its class may have had any name. */
  private @Nullable Class<?> renamedTo(Class<?> present) throws ClassNotFoundException {
    String service = Services.interfaceOf(present).getSimpleName();
    List<String> names = Arrays.stream(getURLs()).flatMap(OtherBuild::classesIn).toList();
    List<Class<?>> candidates = new ArrayList<>();
    for (String name : names) {
      if (name.matches("(.*[.$])?" + Pattern.quote(service))) {
        Class<?> declared = loadClass(name);
        names.stream()
            .flatMap(this::loadIfComplete)
            .filter(each -> declared.isInterface() && declared.isAssignableFrom(each))
            .filter(each -> !Modifier.isAbstract(each.getModifiers()) && !each.isAnonymousClass())
            .forEach(candidates::add);
      }
    }
    if (candidates.size() > 1) {
      throw new IllegalArgumentException(
          "the earlier build lacks %s, and has several classes for %s: %s. Give a class path with only the one that ran"
              .formatted(
                  present.getName(),
                  service,
                  candidates.stream().map(Class::getName).sorted().toList()));
    }
    return candidates.isEmpty() ? null : candidates.get(0);
  }

  /** A jar may bundle libraries without their optional dependencies. */
  private Stream<Class<?>> loadIfComplete(String name) {
    try {
      return Stream.of(loadClass(name));
    } catch (ClassNotFoundException | LinkageError incomplete) {
      return Stream.of();
    }
  }

  private static Stream<String> classesIn(URL entry) {
    Path path = Path.of(URI.create(entry.toString()));
    try (FileSystem jar = Files.isDirectory(path) ? null : FileSystems.newFileSystem(path)) {
      Path root = jar == null ? path : jar.getPath("/");
      try (Stream<Path> files = Files.walk(root)) {
        return files
            .map(file -> root.relativize(file).toString())
            .filter(file -> file.endsWith(".class"))
            .map(file -> file.replaceFirst("\\.class$", "").replace('/', '.'))
            .toList()
            .stream();
      }
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }

  /** The address of an entry of a class path, which must exist. */
  public static URL url(Path entry) {
    if (!Files.exists(entry)) {
      throw new IllegalArgumentException(
          "the class path names " + entry + ", which does not exist");
    }
    try {
      // In the URL of a jar's file, "!/" is where the jar's own path ends. Path.toUri would
      // escape the locale's bytes, which a class loader reads as UTF-8.
      return URI.create(entry.toFile().toURI().toString().replace("!", "%21")).toURL();
    } catch (MalformedURLException bad) {
      throw new IllegalArgumentException(entry + " is not a usable path", bad);
    }
  }

  /** Its own files come first, as its classes do. */
  @Override
  public @Nullable URL getResource(String name) {
    URL own = findResource(name);
    return own != null ? own : super.getResource(name);
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    synchronized (getClassLoadingLock(name)) {
      boolean isOwn =
          findLoadedClass(name) == null
              && !name.matches(SHARED)
              && findResource(name.replace('.', '/') + ".class") != null;
      return isOwn ? findClass(name) : super.loadClass(name, resolve);
    }
  }
}
