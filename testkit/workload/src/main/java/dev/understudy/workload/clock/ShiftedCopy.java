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
  private static final ClassValue<Class<?>> COPIES =
      new ClassValue<>() {
        @Override
        protected Class<?> computeValue(Class<?> original) {
          ShiftedCopy loader = new ShiftedCopy(original);
          try {
            return loader.homes.mayVary() ? loader.loadClass(original.getName()) : original;
          } catch (ClassNotFoundException impossible) {
            throw new IllegalStateException(impossible);
          }
        }
      };

  private final Homes homes;

  private ShiftedCopy(Class<?> original) {
    super(original.getClassLoader());
    homes = new Homes(original);
  }

  /** The service itself, unless its code can read the real clock or has randomness of its own. */
  public static BoundService of(BoundService service) {
    Class<?> original = service.implementation();
    Class<?> copy = COPIES.get(original);
    return copy == original ? service : Services.bind(copy, service.description().settingValues());
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    ClassReader reader = homes.read(name);
    if (reader == null) {
      return super.loadClass(name, resolve);
    }
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    reader.accept(new ClockCalls(writer), 0);
    byte[] shifted = writer.toByteArray();
    return defineClass(name, shifted, 0, shifted.length);
  }
}
