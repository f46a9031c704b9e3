package dev.understudy.simulation.clock;

import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;

/**
 * Loads the classes of a service's jar or directory once more, with a real clock that is over a
 * year ahead. A run takes only seconds, so a service that goes by the hour or the day would
 * otherwise see one time on all its replicas.
 */
public final class ShiftedCopy extends ClassLoader {
  private static final ClassValue<Class<?>> COPIES =
      new ClassValue<>() {
        @Override
        protected Class<?> computeValue(Class<?> original) {
          ShiftedCopy loader = new ShiftedCopy(original);
          try {
            return loader.reachesClock(original) ? loader.loadClass(original.getName()) : original;
          } catch (ClassNotFoundException impossible) {
            throw new IllegalStateException(impossible);
          }
        }
      };

  /** What the address of each of the service's own class files begins with. */
  private final String home;

  private ShiftedCopy(Class<?> original) {
    super(original.getClassLoader());
    String file = fileOf(original.getName());
    String address = String.valueOf(getParent().getResource(file));
    home = address.replaceFirst("(/[^/]*){" + file.split("/", -1).length + "}$", "/");
  }

  /**
   * The service itself, unless it is a heap service whose code can read the real clock, or draw
   * random values of its own. The copy has its own static fields too.
   */
  public static BoundService of(BoundService service) {
    Class<?> original = service.implementation();
    Class<?> copy = service.usesStore() ? original : COPIES.get(original);
    return copy == original ? service : Services.bind(copy, service.description().settingValues());
  }

  private boolean reachesClock(Class<?> original) {
    ArrayDeque<String> next = new ArrayDeque<>(List.of(original.getName()));
    Set<String> seen = new HashSet<>();
    while (!next.isEmpty()) {
      ClassReader reader = readOwn(next.remove());
      if (reader != null) {
        ClockCalls calls = new ClockCalls(new ClassWriter(0));
        reader.accept(calls, 0);
        if (calls.found) {
          return true;
        }
        calls.used.stream().filter(seen::add).forEach(next::add);
      }
    }
    return false;
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    ClassReader reader = isFrameworks(name) ? null : readOwn(name);
    if (reader == null) {
      return super.loadClass(name, resolve);
    }
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    reader.accept(new ClockCalls(writer), 0);
    byte[] shifted = writer.toByteArray();
    return defineClass(name, shifted, 0, shifted.length);
  }

  /** A jar may hold these beside the service, and both copies must share them. */
  private static boolean isFrameworks(String name) {
    return name.startsWith("dev.understudy.api.") || name.equals(ShiftedTime.class.getName());
  }

  /** Null for a class of the JDK or of a library. */
  private @Nullable ClassReader readOwn(String name) {
    URL address = getParent().getResource(fileOf(name));
    if (address == null || !address.toString().startsWith(home)) {
      return null;
    }
    try (InputStream file = getParent().getResourceAsStream(fileOf(name))) {
      return new ClassReader(Objects.requireNonNull(file));
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }

  private static String fileOf(String name) {
    return name.replace('.', '/') + ".class";
  }
}
