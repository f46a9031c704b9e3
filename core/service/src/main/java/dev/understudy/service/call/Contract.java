package dev.understudy.service.call;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.service.schema.ParameterNames;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Shape;
import dev.understudy.service.schema.Signature;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/** A service's annotated interface, checked and ready to encode calls. It is immutable. */
public final class Contract {
  private final Class<?> type;
  private final List<TypedMethod> methods;
  private final Schema schema;

  private Contract(Class<?> type, List<TypedMethod> methods) {
    this.type = type;
    this.methods = methods;
    List<Signature> signatures = methods.stream().map(TypedMethod::signature).toList();
    schema =
        new Schema(type.getSimpleName(), signatures, Shape.VOID, List.of())
            .withInternal(
                methods.stream()
                    .filter(TypedMethod::isInternal)
                    .map(each -> each.signature().name())
                    .toList());
  }

  /** Throws {@link IllegalArgumentException} with every mistake, and how to mend each. */
  public static Contract of(Class<?> type) {
    return of("", type, ParameterNames::of);
  }

  /** The same for the interface of an added service, or with an empty name for the first. */
  public static Contract of(
      String service, Class<?> type, Function<Method, List<String>> parameterNames) {
    if (!isDeclaredBy(type)) {
      throw new IllegalArgumentException(
          type.getName() + " is not a service: that is an interface with @Write or @Read methods");
    }
    Method[] declared = type.getMethods();
    Arrays.sort(declared, Comparator.comparing(Method::toString));
    List<TypedMethod> methods = new ArrayList<>();
    List<String> mistakes = new ArrayList<>();
    for (Method method : declared) {
      boolean helper = method.isDefault() && !TypedMethod.isMarked(method);
      if (helper || method.isBridge() || Modifier.isStatic(method.getModifiers())) {
        continue;
      }
      try {
        TypedMethod typed = new TypedMethod(service, method, parameterNames.apply(method));
        methods.forEach(earlier -> checkDistinct(earlier.signature(), typed.signature()));
        methods.add(typed);
      } catch (IllegalArgumentException bad) {
        mistakes.add(type.getSimpleName() + "." + method.getName() + ": " + bad.getMessage() + ".");
      }
    }
    if (!mistakes.isEmpty()) {
      throw new IllegalArgumentException(String.join("\n", mistakes));
    }
    methods.sort(Comparator.comparing(method -> method.signature().name()));
    return new Contract(type, List.copyOf(methods));
  }

  public static boolean isDeclaredBy(Class<?> type) {
    return type.isInterface() && Arrays.stream(type.getMethods()).anyMatch(TypedMethod::isMarked);
  }

  /** Case does not count, since the gateway's commands ignore it. */
  private static void checkDistinct(Signature one, Signature other) {
    if (one.id() == other.id()
        || one.name().toUpperCase(Locale.ROOT).equals(other.name().toUpperCase(Locale.ROOT))) {
      throw new IllegalArgumentException(
          "it has the same identity as '%s'. Give the newer of the two its own, as in @%s(\"%s2\")"
              .formatted(one, other.write() ? "Write" : "Read", other.name()));
    }
  }

  /** The interface. */
  public Class<?> type() {
    return type;
  }

  /** The names of the methods that only messages and timers may call. */
  public List<String> internal() {
    return schema.internal();
  }

  /** In the order of their names. */
  public List<TypedMethod> methods() {
    return methods;
  }

  /** The method of that name. Otherwise it throws, and the message lists those that there are. */
  public TypedMethod method(String name) {
    return methods.get(schema.methods().indexOf(schema.method(name)));
  }

  /** The key of a command for one of its methods, in UTF-8. */
  public byte[] keyOf(byte[] command) {
    Decoder in = new Decoder(command);
    return schema.methods().get(schema.positionOf(CommandHeader.read(in))).keyBytes(in);
  }
}
