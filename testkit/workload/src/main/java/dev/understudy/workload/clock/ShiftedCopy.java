package dev.understudy.workload.clock;

import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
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

  private final CodeLocations codeLocations;

  private ShiftedCopy(Class<?> original) {
    super(original.getClassLoader());
    codeLocations = HOMES.get(original);
  }

  /** Whether its code can read the real clock, or has randomness of its own. */
  public static boolean mayDifferFrom(BoundService service) {
    return HOMES.get(service.implementation()).mayVary();
  }

  /** A new copy, whose static fields no call has changed. */
  public static BoundService of(BoundService service) {
    Class<?> original = service.implementation();
    try {
      return Services.bind(
          new ShiftedCopy(original).loadClass(original.getName()),
          service.description().settingValues());
    } catch (ClassNotFoundException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    ClassReader reader = codeLocations.read(name);
    if (reader == null) {
      return super.loadClass(name, resolve);
    }
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    reader.accept(new ClockCalls(writer), 0);
    byte[] shifted = writer.toByteArray();
    return defineClass(name, shifted, 0, shifted.length);
  }
}
