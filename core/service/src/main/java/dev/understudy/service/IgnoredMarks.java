package dev.understudy.service;

import dev.understudy.api.Events;
import dev.understudy.api.GroupsAreKeys;
import dev.understudy.api.Internal;
import dev.understudy.api.KeepFor;
import dev.understudy.api.Key;
import dev.understudy.api.Migrates;
import dev.understudy.api.Read;
import dev.understudy.api.SameParameterOrder;
import dev.understudy.api.Setting;
import dev.understudy.api.Write;
import dev.understudy.service.call.Contract;
import dev.understudy.service.call.TypedMethod;
import java.lang.annotation.Annotation;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.Parameter;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the marks of a service that stand where nothing reads them. One that only repeats a mark in
 * the right place misleads nobody.
 */
public final class IgnoredMarks {
  private final Class<?> implementation;
  private final Contract contract;
  private final Set<String> complaints;

  private IgnoredMarks(Class<?> implementation, Contract contract, Set<String> complaints) {
    this.implementation = implementation;
    this.contract = contract;
    this.complaints = complaints;
  }

  /** Says where they are and how to mend them, or is null if there are none. */
  public static @Nullable String complaintAbout(BoundService service) {
    Set<String> complaints = new TreeSet<>();
    for (int i = 0; i < service.contracts().size(); i++) {
      Class<?> implementation = service.implementations().get(i);
      new IgnoredMarks(implementation, service.contracts().get(i), complaints).search();
    }
    Stream.ofNullable(IgnoredNullMarks.complaintAbout(service)).forEach(complaints::add);
    return complaints.isEmpty() ? null : String.join(" ", complaints);
  }

  private void search() {
    for (Class<?> type : withAncestors(implementation).toList()) {
      searchType(type, Migrates.class, implementation);
      searchType(type, GroupsAreKeys.class, implementation);
      searchType(type, SameParameterOrder.class, contract.type());
      Arrays.stream(type.getDeclaredMethods())
          .filter(method -> !method.isSynthetic())
          .forEach(this::searchMethod);
    }
    for (Constructor<?> constructor : implementation.getDeclaredConstructors()) {
      for (Parameter parameter : constructor.getParameters()) {
        if (parameter.isAnnotationPresent(KeepFor.class) && parameter.getType() != Events.class) {
          complain(
              KeepFor.class, "that parameter of " + implementation.getSimpleName(), "its Events");
        }
      }
    }
  }

  private static Stream<Class<?>> withAncestors(Class<?> type) {
    return Stream.concat(
        Stream.of(type),
        Stream.concat(
                Stream.<Class<?>>ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()))
            .flatMap(IgnoredMarks::withAncestors));
  }

  private void searchType(Class<?> type, Class<? extends Annotation> mark, Class<?> place) {
    if (type.isAnnotationPresent(mark) && !place.isAnnotationPresent(mark)) {
      complain(mark, type.getSimpleName(), place.getSimpleName());
    }
  }

  private void searchMethod(Method method) {
    String name = method.getDeclaringClass().getSimpleName() + "." + method.getName();
    List<TypedMethod> namesakes =
        contract.methods().stream()
            .filter(each -> each.javaMethod().getName().equals(method.getName()))
            .filter(each -> each.javaMethod().getParameterCount() == method.getParameterCount())
            .toList();
    // An overload that takes Text, or a method of a generic parent, has other parameter types.
    List<TypedMethod> exact =
        namesakes.stream()
            .filter(
                each ->
                    Arrays.equals(
                        each.javaMethod().getParameterTypes(), method.getParameterTypes()))
            .toList();
    List<TypedMethod> meant = exact.isEmpty() ? namesakes : exact;
    Parameter[] parameters = method.getParameters();
    require(
        method.isAnnotationPresent(Internal.class),
        Internal.class,
        name,
        meant,
        TypedMethod::isInternal);
    require(
        method.isAnnotationPresent(Write.class),
        Write.class,
        name,
        meant,
        each -> each.signature().write());
    require(
        method.isAnnotationPresent(Read.class),
        Read.class,
        name,
        meant,
        each -> !each.signature().write());
    for (int i = 0; i < parameters.length; i++) {
      int position = i;
      require(
          parameters[i].isAnnotationPresent(Key.class),
          Key.class,
          name,
          meant,
          each -> each.signature().keyPosition() == position);
      for (Class<? extends Annotation> mark : List.of(Setting.class, KeepFor.class)) {
        if (parameters[i].isAnnotationPresent(mark)) {
          complain(mark, name, "a parameter of the constructor");
        }
      }
    }
  }

  private void require(
      boolean isMarked,
      Class<? extends Annotation> mark,
      String place,
      List<TypedMethod> meant,
      Predicate<TypedMethod> saysSo) {
    if (isMarked && meant.stream().noneMatch(saysSo)) {
      complain(mark, place, "the method as " + contract.type().getSimpleName() + " declares it");
    }
  }

  private void complain(Class<? extends Annotation> mark, String place, String rightPlace) {
    complaints.add(
        "@%s has no effect on %s. Put it on %s, or remove it."
            .formatted(mark.getSimpleName(), place, rightPlace));
  }
}
