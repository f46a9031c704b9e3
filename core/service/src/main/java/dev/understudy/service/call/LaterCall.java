package dev.understudy.service.call;

import dev.understudy.service.CutShort;
import dev.understudy.service.Misuse;
import dev.understudy.service.rows.RowLimits;
import dev.understudy.service.schema.RowGuard;
import java.lang.reflect.Array;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns a function that calls a service into the command of that call, which runs later. */
public final class LaterCall {
  private static final int MOST_BYTES = 256 << 10;
  private static final String RULE =
      "the function must call exactly one @Write method of the service that it is given";

  private final Contract contract;
  private final RowGuard guard;
  private final List<byte[]> commands = new ArrayList<>(0);
  private @Nullable Object standIn;

  public LaterCall(Contract contract, RowGuard guard) {
    this.guard = guard;
    this.contract = contract;
  }

  /** The key of a command that it has made, in UTF-8. */
  public byte[] keyOf(byte[] command) {
    return contract.keyOf(command);
  }

  public byte[] commandOf(Consumer<Object> call) {
    if (standIn == null) {
      Class<?> type = contract.type();
      standIn = Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, this::note);
    }
    // The function may itself set a timer or send a message.
    int first = commands.size();
    try {
      call.accept(standIn);
      if (commands.size() != first + 1) {
        throw new Misuse(RULE);
      }
      return commands.get(first);
    } finally {
      commands.subList(first, commands.size()).clear();
    }
  }

  private @Nullable Object note(Object proxy, Method method, @Nullable Object[] arguments) {
    TypedMethod write = writeOf(method);
    write.signature().parameters().forEach(parameter -> guard.beforeEncoding(parameter.shape()));
    byte[] command = CutShort.unlessEncoded(() -> write.encode(arguments));
    RowLimits.requireAtMost(command.length, MOST_BYTES, "a later call");
    commands.add(command);
    return zeroOf(method.getReturnType());
  }

  private TypedMethod writeOf(Method method) {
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
