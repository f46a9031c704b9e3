package dev.understudy.workload.clock;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;

/**
 * The jars and directories whose code a service can reach, and that can be loaded a second time. A
 * library cannot if it has native code or finds classes by name, and then nor can those it uses.
 */
final class CodeLocations {
  private final ClassLoader loader;

  /** Each with those that it uses. */
  private final Map<String, Set<String>> copied = new HashMap<>();

  private final Set<String> varying = new HashSet<>();

  CodeLocations(Class<?> service) {
    loader = service.getClassLoader();
    String own = homeOf(service.getName());
    ArrayDeque<String> shared = new ArrayDeque<>(scanFrom(service.getName()));
    while (!shared.isEmpty()) {
      String home = shared.remove();
      if (!home.equals(own)) {
        shared.addAll(Objects.requireNonNullElse(copied.remove(home), Set.of()));
      }
    }
  }

  /** Whether the code there may do something else in another process, or at another time. */
  boolean mayVary() {
    return varying.stream().anyMatch(copied::containsKey);
  }

  /** Null for a class that is shared. */
  @Nullable ClassReader read(String name) {
    return copied.containsKey(homeOf(name)) ? open(name) : null;
  }

  /** Returns the homes that must be shared. */
  private Set<String> scanFrom(String first) {
    Set<String> shared = new HashSet<>();
    Map<String, @Nullable String> homes = new HashMap<>();
    homes.put(first, homeOf(first));
    for (ArrayDeque<String> next = new ArrayDeque<>(List.of(first)); !next.isEmpty(); ) {
      String name = next.remove();
      String home = homes.get(name);
      if (home == null) {
        continue;
      }
      ClockCalls calls = new ClockCalls(new ClassWriter(0));
      try {
        open(name).accept(calls, 0);
      } catch (IllegalArgumentException ofALaterJava) {
        calls.isBoundToLoader = true;
      }
      Set<String> uses = copied.computeIfAbsent(home, any -> new HashSet<>());
      for (String used : calls.used) {
        if (!homes.containsKey(used)) {
          homes.put(used, homeOf(used));
          next.add(used);
        }
        uses.add(Objects.requireNonNullElse(homes.get(used), home));
      }
      if (calls.mayVary) {
        varying.add(home);
      }
      if (calls.isBoundToLoader) {
        shared.add(home);
      }
    }
    return shared;
  }

  /** What the address of each class file there begins with. Null for the JDK and the framework. */
  private @Nullable String homeOf(String name) {
    String file = fileOf(name);
    URL address = isFrameworks(file) ? null : loader.getResource(file);
    if (address == null || address.getProtocol().equals("jrt")) {
      return null;
    }
    return address
        .toString()
        .replaceFirst(
            "(/META-INF/versions/\\d+)?(/[^/]*){" + file.split("/", -1).length + "}$", "/");
  }

  /** A jar may hold these beside the service, and both copies must share them. */
  private static boolean isFrameworks(String file) {
    return file.startsWith("dev/understudy/api/")
        || file.equals(fileOf(ShiftedTime.class.getName()));
  }

  private ClassReader open(String name) {
    try (InputStream file = loader.getResourceAsStream(fileOf(name))) {
      return new ClassReader(Objects.requireNonNull(file));
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }

  private static String fileOf(String name) {
    return name.replace('.', '/') + ".class";
  }
}
