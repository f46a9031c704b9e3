package dev.understudy.service;

import dev.understudy.api.Internal;
import dev.understudy.api.Read;
import dev.understudy.api.Write;
import dev.understudy.service.encoding.JavaTypes;
import java.lang.reflect.AnnotatedArrayType;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.Parameter;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@code Nullable} marks of a service that allow no null, since they are not on the type.
 * To honour them would change the encoding of what is already stored.
 */
final class IgnoredNullMarks {
  private final Set<String> places = new TreeSet<>();

  private IgnoredNullMarks() {}

  /** Says where they are and how to mend them, or is null if there are none. */
  static @Nullable String complaintAbout(BoundService service) {
    IgnoredNullMarks marks = new IgnoredNullMarks();
    for (Method method :
        service.contracts().stream()
            .flatMap(each -> Arrays.stream(each.type().getMethods()))
            .toList()) {
      if (method.isAnnotationPresent(Write.class)
          || method.isAnnotationPresent(Read.class)
          || method.isAnnotationPresent(Internal.class)) {
        marks.search("the result of " + method.getName(), method.getAnnotatedReturnType(), method);
        for (Parameter parameter : method.getParameters()) {
          marks.search(
              "a parameter of " + method.getName(), parameter.getAnnotatedType(), parameter);
        }
      }
    }
    for (Constructor<?> constructor : service.implementation().getDeclaredConstructors()) {
      Stream.of(constructor.getAnnotatedParameterTypes()).forEach(marks::searchStored);
    }
    for (Class<?> type = service.implementation(); type != null; type = type.getSuperclass()) {
      Stream.of(type.getAnnotatedInterfaces()).forEach(marks::searchStored);
    }
    return marks.places.isEmpty()
        ? null
        : ("@Nullable has no effect on %s, so a null there fails its call. Use Optional, or a type"
                + " annotation such as JSpecify's, as in 'byte @Nullable []'. Both change the type,"
                + " so if the service has run already, remove the mark instead.")
            .formatted(String.join(", ", marks.places));
  }

  /** Of what a class implements or asks for, only the API's types say what is stored. */
  private void searchStored(AnnotatedType type) {
    String name = type.getType().getTypeName();
    if (name.startsWith(Write.class.getPackageName())) {
      search(name, type);
    }
  }

  private void search(String place, AnnotatedType type, AnnotatedElement... declarations) {
    boolean isMisplaced =
        Stream.of(declarations).anyMatch(JavaTypes::isMarkedNullable)
            || (type instanceof AnnotatedArrayType array
                && JavaTypes.isMarkedNullable(array.getAnnotatedGenericComponentType()));
    if (isMisplaced
        && !JavaTypes.isMarkedNullable(type)
        && !type.getType().getTypeName().startsWith(Optional.class.getName())) {
      places.add(place);
    }
    if (type instanceof AnnotatedParameterizedType generic) {
      Stream.of(generic.getAnnotatedActualTypeArguments()).forEach(each -> search(place, each));
    } else if (type.getType() instanceof Class<?> named && named.isRecord()) {
      for (RecordComponent field : named.getRecordComponents()) {
        search(
            named.getSimpleName() + "." + field.getName(),
            field.getAnnotatedType(),
            field,
            field.getAccessor());
      }
    }
  }
}
