package dev.understudy.service;

import java.lang.reflect.Array;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns a function that calls a service into the command of that call, which runs later. */
final class LaterCall {
  private static final String RULE =
      "the function must call exactly one @Write method of the service that it is given";

  private LaterCall() {}

  static byte[] commandOf(Consumer<Object> call, Contract contract) {
    List<byte[]> commands = new ArrayList<>(1);
    InvocationHandler recorder =
        (proxy, method, arguments) -> {
          commands.add(writeOf(method, contract).encode(arguments));
          return zeroOf(method.getReturnType());
        };
    Class<?> type = contract.type();
    call.accept(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, recorder));
    if (commands.size() != 1) {
      throw new Misuse(RULE);
    }
    return commands.get(0);
  }

  private static TypedMethod writeOf(Method method, Contract contract) {
    for (TypedMethod each : contract.methods()) {
      if (each.javaMethod().equals(method) && each.signature().write()) {
        return each;
      }
    }
    throw new Misuse(RULE + ", and " + method.getName() + " is none");
  }

  private static @Nullable Object zeroOf(Class<?> type) {
    return type.isPrimitive() && type != void.class
        ? Array.get(Array.newInstance(type, 1), 0)
        : null;
  }
}
