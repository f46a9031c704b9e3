package dev.understudy.workload.clock;

import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import java.util.List;
import java.util.Objects;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;

/**
 * Loads a service's classes once more, with static fields of their own and a real clock that is
 * over a year ahead. A run takes only seconds and one JVM, so a service that goes by the hour, or
 * by a number that it has drawn once, would otherwise do the same on all its replicas.
 */
public final class ShiftedCopy extends ClassLoader {
  private static final ClassValue<CodeLocations> HOMES =
      new ClassValue<>() {
        @Override
        protected CodeLocations computeValue(Class<?> original) {
          return new CodeLocations(original);
        }
      };

  private final List<CodeLocations> codeLocations;

  private ShiftedCopy(BoundService service) {
    super(service.loader());
    codeLocations = service.implementations().stream().map(HOMES::get).toList();
  }

  /** Whether its code can read the real clock, or has randomness of its own. */
  public static boolean mayDifferFrom(BoundService service) {
    return service.implementations().stream().map(HOMES::get).anyMatch(CodeLocations::mayVary);
  }

  /** A new copy, whose static fields no call has changed. */
  public static BoundService of(BoundService service) {
    return Services.bindAnew(service, new ShiftedCopy(service));
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    ClassReader reader =
        codeLocations.stream()
            .map(each -> each.read(name))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
    if (reader == null) {
      return super.loadClass(name, resolve);
    }
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    reader.accept(new ClockCalls(writer), 0);
    byte[] shifted = writer.toByteArray();
    return defineClass(name, shifted, 0, shifted.length);
  }
}
