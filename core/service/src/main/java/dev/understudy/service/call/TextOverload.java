package dev.understudy.service.call;

import dev.understudy.api.Text;
import dev.understudy.service.encoding.JavaType;
import dev.understudy.service.encoding.JavaTypes;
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
  static @Nullable Method of(Method declared, JavaType result, Class<?> implementation) {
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
        Arrays.stream(owner.getDeclaredMethods())
            .filter(each -> fits(each, declared, result))
            .toList();
    if (found.size() > 1) {
      throw new IllegalArgumentException(
          "%s has %s overloads of %s that take Text. Keep one."
              .formatted(owner.getName(), found.size(), declared.getName()));
    }
    return found.isEmpty() ? null : found.get(0);
  }

  /**
   * How the overload's result is written. It has texts where the declared one has strings, or is
   * that.
   */
  static JavaType resultOf(Method overload, Method declared, JavaType result) {
    JavaType own = ownResultOf(overload, declared);
    if (own != null && !own.shape().equals(result.shape())) {
      throw new IllegalArgumentException(
          "the overload of %s that takes Text returns %s, but must return %s"
              .formatted(declared.getName(), own.shape(), result.shape()));
    }
    return own == null ? result : own;
  }

  private static @Nullable JavaType ownResultOf(Method overload, Method declared) {
    try {
      return overload.getGenericReturnType().equals(declared.getGenericReturnType())
          ? null
          : JavaTypes.withTexts(overload.getAnnotatedReturnType());
    } catch (IllegalArgumentException unsupported) {
      return null;
    }
  }

  private static boolean returnsTheSame(Method overload, Method declared, JavaType result) {
    JavaType own = ownResultOf(overload, declared);
    return overload.getReturnType() == declared.getReturnType()
        || (own != null && own.shape().equals(result.shape()));
  }

  private static boolean fits(Method overload, Method declared, JavaType result) {
    List<Class<?>> types = List.of(overload.getParameterTypes());
    return overload.getName().equals(declared.getName())
        && Modifier.isPublic(overload.getModifiers())
        && !Modifier.isStatic(overload.getModifiers())
        && types.contains(Text.class)
        && Arrays.equals(
            types.stream().map(type -> type == Text.class ? String.class : type).toArray(),
            declared.getParameterTypes())
        && returnsTheSame(overload, declared, result);
  }
}
