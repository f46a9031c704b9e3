package dev.understudy.service;

import dev.understudy.api.HeapState;
import dev.understudy.api.KeyState;
import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.service.call.Contract;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.service.encoding.JavaType;
import dev.understudy.service.encoding.JavaTypes;
import dev.understudy.service.saved.StateCodec;
import dev.understudy.service.schema.ParameterNames;
import dev.understudy.service.schema.Schema;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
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
    return bind(List.of(implementation), settings);
  }

  /**
   * The same for the classes of one deployment. Only the first one's place counts. A setting of
   * another is named {@code INTERFACE.NAME}, or by its name alone if no other service has that.
   */
  public static BoundService bind(List<Class<?>> implementations, Map<String, String> settings) {
    // Reading its types runs the initialisers of its enums.
    try (ContextLoader unused = new ContextLoader(loaderOf(implementations))) {
      Map<String, Class<?>> byName = named(implementations);
      Map<String, String> qualified = qualify(settings, byName);
      Map<String, ServiceFactory> factories = new TreeMap<>();
      Map<Class<?>, Contract> contracts = new LinkedHashMap<>();
      byName.forEach(
          (name, type) -> {
            factories.put(
                name, new ServiceFactory(type, settingsOf(name, qualified, byName.keySet())));
            Class<?> declared = interfaceOf(type);
            contracts.put(
                declared, Contract.of(name, declared, each -> ParameterNames.of(each, type)));
          });
      requireDistinctMethods(contracts.values(), byName.keySet());
      long keepMillis =
          factories.values().stream().mapToLong(ServiceFactory::keepMillis).max().orElseThrow();
      List<ServiceClass> classes = new ArrayList<>();
      factories.forEach(
          (name, factory) ->
              classes.add(bindOne(factory, new Surroundings(name, contracts, keepMillis))));
      return new BoundService(List.copyOf(classes));
    }
  }

  /** Binds the classes of that service anew, as another loader has them. */
  public static BoundService bindAnew(BoundService service, ClassLoader loader) {
    List<Class<?>> anew = new ArrayList<>();
    for (Class<?> each : service.implementations()) {
      try {
        anew.add(ContextLoader.initialise(each.getName(), loader));
      } catch (ClassNotFoundException missing) {
        throw new LinkageError("cannot load " + each.getName() + " again", missing);
      }
    }
    return bind(anew, service.description().settingValues());
  }

  /** The loader that finds all of those classes. */
  public static ClassLoader loaderOf(List<Class<?>> implementations) {
    ClassLoader own = Services.class.getClassLoader();
    return implementations.stream()
        .map(Class::getClassLoader)
        .reduce((one, other) -> one.equals(own) ? other : one)
        .orElseThrow();
  }

  /** The first has the empty name, and so comes first. */
  private static Map<String, Class<?>> named(List<Class<?>> implementations) {
    if (implementations.size() == 1) {
      return Map.of("", implementations.get(0));
    }
    Map<String, Class<?>> byName = new TreeMap<>();
    // The gateway's commands ignore case.
    Map<String, Class<?>> taken = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (Class<?> each : implementations) {
      String name = interfaceOf(each).getSimpleName();
      Class<?> other = taken.put(name, each);
      if (other != null) {
        throw new IllegalArgumentException(
            "%s and %s both have an interface named %s. Each service needs a name of its own."
                .formatted(other.getName(), each.getName(), name));
      } else if (HeapState.class.isAssignableFrom(each)) {
        throw new IllegalArgumentException(
            each.getName()
                + " is a HeapState, which must be its cluster's only service. A KeyState or a Store can share one.");
      }
      byName.put(byName.isEmpty() ? "" : name, each);
    }
    return byName;
  }

  /** Gives each setting the name that it has in the schema. */
  private static Map<String, String> qualify(
      Map<String, String> settings, Map<String, Class<?>> byName) {
    if (byName.size() == 1) {
      return settings;
    }
    Map<String, List<String>> meanings = new TreeMap<>();
    Set<String> known = new TreeSet<>();
    byName.forEach(
        (service, type) -> {
          for (Schema.Choice choice : new ServiceFactory(type, Map.of()).choices()) {
            String full = Schema.qualified(interfaceOf(type).getSimpleName(), choice.name());
            known.add(full);
            for (String spelling : List.of(choice.name(), full)) {
              meanings
                  .computeIfAbsent(spelling, any -> new ArrayList<>())
                  .add(Schema.qualified(service, choice.name()));
            }
          }
        });
    Map<String, String> qualified = new TreeMap<>();
    settings.forEach(
        (name, value) -> {
          List<String> meant = meanings.getOrDefault(name, List.of());
          if (meant.size() != 1 && !meant.contains(name)) {
            throw new IllegalArgumentException(
                "No one service has the setting '%s'; they have %s.".formatted(name, known));
          }
          String earlier = qualified.put(meant.get(0), value);
          if (earlier != null && !earlier.equals(value)) {
            throw new IllegalArgumentException("The setting " + meant.get(0) + " has two values.");
          }
        });
    return qualified;
  }

  private static Map<String, String> settingsOf(
      String service, Map<String, String> all, Set<String> services) {
    Map<String, String> own = new TreeMap<>();
    all.forEach(
        (name, value) -> {
          if (Schema.serviceIn(name, services).equals(service)) {
            own.put(name.substring(Schema.qualified(service, "").length()), value);
          }
        });
    return own;
  }

  /** A method that is given a name with a dot could pass for one of an added service. */
  private static void requireDistinctMethods(Collection<Contract> contracts, Set<String> services) {
    Map<Integer, String> taken = new HashMap<>();
    boolean isFirst = true;
    for (Contract contract : contracts) {
      for (TypedMethod method : contract.methods()) {
        String name = method.signature().name();
        String other = taken.put(method.signature().id(), name);
        if (other != null || (isFirst && !Schema.serviceIn(name, services).isEmpty())) {
          throw new IllegalArgumentException(
              "The method '%s' of %s has the same identity as %s. Give the newer one another name."
                  .formatted(
                      name,
                      contract.type().getSimpleName(),
                      other == null ? "one of another service" : other));
        }
      }
      isFirst = false;
    }
  }

  private static ServiceClass bindOne(ServiceFactory factory, Surroundings around) {
    Class<?> implementation = factory.type();
    Contract contract = around.contractOf(interfaceOf(implementation));
    factory.requireLaterCallsOf(contract.type(), around.contracts().keySet());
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
    ServiceClass service =
        !savings.contains(HeapState.class)
            ? new ServiceClass(
                implementation, contract, around, factory, codec, JavaType.VOID, JavaType.VOID)
            : new ServiceClass(
                implementation,
                contract,
                around,
                factory,
                codec,
                stateOf(implementation, HeapState.class, JavaTypes::of),
                stateOf(implementation, HeapState.class, JavaTypes::ofEarlierRelease));
    // A constructor that rejects its settings should do so now, and not at the first request.
    service.open(new UnusableStore(implementation), () -> {});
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

  /** The interface by which a service is known. */
  public static Class<?> interfaceOf(Class<?> implementation) {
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
