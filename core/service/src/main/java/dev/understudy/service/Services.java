package dev.understudy.service;

import dev.understudy.api.HeapState;
import dev.understudy.api.KeyState;
import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.service.call.Contract;
import dev.understudy.service.encoding.JavaType;
import dev.understudy.service.encoding.JavaTypes;
import dev.understudy.service.saved.StateCodec;
import dev.understudy.service.schema.ParameterNames;
import dev.understudy.service.schema.Schema;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** Turns an ordinary class into a service. */
public final class Services {
  private Services() {}

  /** Binds a class with the default value of each setting. */
  public static BoundService bind(Class<?> implementation) {
    return bind(implementation, Map.of());
  }

  /**
   * Binds a class that implements one annotated interface.
   *
   * @param settings values for the constructor's {@link Setting} parameters, as text
   * @throws IllegalArgumentException if the declaration or a setting is wrong, saying how to mend
   *     it
   */
  public static BoundService bind(Class<?> implementation, Map<String, String> settings) {
    // Reading its types runs the initialisers of its enums.
    try (ContextLoader unused = new ContextLoader(implementation.getClassLoader())) {
      return bindInContext(implementation, settings);
    }
  }

  private static BoundService bindInContext(Class<?> implementation, Map<String, String> settings) {
    ServiceFactory factory = new ServiceFactory(implementation, settings);
    Contract contract =
        Contract.of(interfaceOf(implementation), each -> ParameterNames.of(each, implementation));
    factory.requireLaterCallsOf(contract.type());
    List<Class<?>> savings =
        Stream.<Class<?>>of(KeyState.class, HeapState.class)
            .filter(saving -> saving.isAssignableFrom(implementation))
            .toList();
    if (savings.size() != (factory.usesStore() ? 0 : 1)) {
      throw new IllegalArgumentException(
          implementation.getName()
              + " must keep its state in exactly one way: either take a Store in its constructor,"
              + " or implement HeapState or KeyState to save and load its fields.");
    }
    StateCodec codec =
        savings.isEmpty() ? null : stateOf(implementation, savings.get(0), StateCodec::of);
    BoundService service =
        !savings.contains(HeapState.class)
            ? new BoundService(
                implementation, contract, factory, codec, JavaType.VOID, JavaType.VOID)
            : new BoundService(
                implementation,
                contract,
                factory,
                codec,
                stateOf(implementation, HeapState.class, JavaTypes::of),
                stateOf(implementation, HeapState.class, JavaTypes::ofEarlierRelease));
    // A constructor that rejects its settings should do so now, and not at the first request.
    service.open(new UnusableStore(implementation));
    return service;
  }

  private record UnusableStore(Class<?> implementation) implements Store {
    @Override
    public Rows rows(String group) {
      throw new IllegalArgumentException(
          implementation.getName() + " must not use its Store in its constructor.");
    }

    @Override
    public Rows own(String table) {
      return rows(table);
    }

    @Override
    public void eraseKey() {
      throw new IllegalArgumentException(
          implementation.getName() + " must not erase a key in its constructor.");
    }
  }

  /** Binds an earlier version of a service, which may not have all of those settings. */
  public static BoundService bindWithThoseItHas(
      Class<?> implementation, Map<String, String> settings) {
    Map<String, String> known = new TreeMap<>(settings);
    known
        .keySet()
        .retainAll(
            new ServiceFactory(implementation, Map.of())
                .choices().stream().map(Schema.Choice::name).toList());
    return bind(implementation, known);
  }

  private static Class<?> interfaceOf(Class<?> implementation) {
    List<Class<?>> found = new ArrayList<>();
    for (Class<?> type = implementation; type != null; type = type.getSuperclass()) {
      for (Class<?> candidate : type.getInterfaces()) {
        if (Contract.isDeclaredBy(candidate)
            && found.stream().noneMatch(candidate::isAssignableFrom)) {
          found.add(candidate);
        }
      }
    }
    if (found.size() != 1) {
      throw new IllegalArgumentException(
          "%s must implement exactly one interface with @Write or @Read methods, but has %s."
              .formatted(implementation.getName(), found.isEmpty() ? "none" : found));
    }
    return found.get(0);
  }

  private static <T> T stateOf(
      Class<?> implementation, Class<?> saving, Function<AnnotatedType, T> types) {
    for (Class<?> type = implementation; type != null; type = type.getSuperclass()) {
      for (AnnotatedType candidate : type.getAnnotatedInterfaces()) {
        if (candidate instanceof AnnotatedParameterizedType generic
            && ((ParameterizedType) generic.getType()).getRawType() == saving) {
          try {
            return types.apply(generic.getAnnotatedActualTypeArguments()[0]);
          } catch (IllegalArgumentException bad) {
            throw new IllegalArgumentException(
                "The state of " + implementation.getName() + ": " + bad.getMessage() + ".", bad);
          }
        }
      }
    }
    throw new IllegalArgumentException(
        "%s must name the type of its state, as in 'implements %s<Map<String, Long>>'."
            .formatted(implementation.getName(), saving.getSimpleName()));
  }
}
