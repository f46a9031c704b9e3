package dev.understudy.service.call;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A method or constructor, called through a handle of one fixed type. */
public final class Invoker {
  private final MethodHandle handle;

  private Invoker(MethodHandle target) {
    int arguments = target.type().parameterCount() - 1;
    handle =
        target
            .asFixedArity()
            .asType(MethodType.genericMethodType(arguments + 1))
            .asSpreader(Object[].class, arguments);
  }

  public static Invoker of(Method method) {
    try {
      method.setAccessible(true);
      return new Invoker(MethodHandles.lookup().unreflect(method));
    } catch (IllegalAccessException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  /** Takes no receiver. */
  public static Invoker of(Constructor<?> constructor) {
    try {
      constructor.setAccessible(true);
      MethodHandle handle = MethodHandles.lookup().unreflectConstructor(constructor);
      return new Invoker(MethodHandles.dropArguments(handle, 0, Object.class));
    } catch (IllegalAccessException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  public static Invoker ofRecord(Class<?> type) {
    try {
      return of(
          type.getDeclaredConstructor(
              Arrays.stream(type.getRecordComponents())
                  .map(RecordComponent::getType)
                  .toArray(Class<?>[]::new)));
    } catch (NoSuchMethodException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  @Nullable Object invoke(@Nullable Object receiver, @Nullable Object @Nullable [] arguments)
      throws Throwable {
    return (Object) handle.invokeExact(receiver, arguments);
  }

  public @Nullable Object invokeUnchecked(
      @Nullable Object receiver, @Nullable Object @Nullable [] arguments) {
    try {
      return invoke(receiver, arguments);
    } catch (RuntimeException | Error unchecked) {
      throw unchecked;
    } catch (Throwable checked) {
      throw new IllegalArgumentException(checked.toString(), checked);
    }
  }
}
