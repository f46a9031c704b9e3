package dev.understudy.service.call;

import dev.understudy.api.Text;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the overload of a service's method that takes {@link Text} in place of strings. */
final class TextOverload {
  private TextOverload() {}

  /**
   * The overload, if the class that implements the method has one. An inherited one does not count,
   * since it would pass by the code that overrides the method.
   */
  static @Nullable Method of(Method declared, Class<?> implementation) {
    Class<?> owner;
    try {
      owner =
          implementation
              .getMethod(declared.getName(), declared.getParameterTypes())
              .getDeclaringClass();
    } catch (NoSuchMethodException impossible) {
      throw new IllegalStateException(impossible);
    }
    List<Method> found =
        Arrays.stream(owner.getDeclaredMethods()).filter(each -> fits(each, declared)).toList();
    if (found.size() > 1) {
      throw new IllegalArgumentException(
          "%s has %s overloads of %s that take Text. Keep one."
              .formatted(owner.getName(), found.size(), declared.getName()));
    }
    return found.isEmpty() ? null : found.get(0);
  }

  private static boolean fits(Method overload, Method declared) {
    List<Class<?>> types = List.of(overload.getParameterTypes());
    return overload.getName().equals(declared.getName())
        && Modifier.isPublic(overload.getModifiers())
        && !Modifier.isStatic(overload.getModifiers())
        && overload.getReturnType() == declared.getReturnType()
        && types.contains(Text.class)
        && Arrays.equals(
            types.stream().map(type -> type == Text.class ? String.class : type).toArray(),
            declared.getParameterTypes());
  }
}
