package dev.understudy.service;

/**
 * Makes a service's class loader its thread's context loader until closed, since {@code
 * ServiceLoader} and many libraries look there.
 */
public final class ContextLoader implements AutoCloseable {
  private final ClassLoader before = Thread.currentThread().getContextClassLoader();

  public ContextLoader(ClassLoader loader) {
    Thread.currentThread().setContextClassLoader(loader);
  }

  /** Loads a class, and runs its static initialisers in its loader's context. */
  public static Class<?> initialise(String name, ClassLoader loader) throws ClassNotFoundException {
    try (ContextLoader unused = new ContextLoader(loader)) {
      return Class.forName(name, true, loader);
    }
  }

  @Override
  public void close() {
    Thread.currentThread().setContextClassLoader(before);
  }
}
