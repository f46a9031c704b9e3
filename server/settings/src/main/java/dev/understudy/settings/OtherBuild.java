package dev.understudy.settings;

import java.io.File;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
   * The classes of the same names in those jars or directories, which are separated by colons. Any
   * but the first may be missing there, if it has been added since.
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
        if (build.findResource(name.replace('.', '/') + ".class") != null) {
          found.add(build.loadClass(name));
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
