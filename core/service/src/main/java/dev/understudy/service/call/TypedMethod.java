package dev.understudy.service.call;

import dev.understudy.api.Internal;
import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Text;
import dev.understudy.api.Write;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.service.CutShort;
import dev.understudy.service.Misuse;
import dev.understudy.service.RunAgain;
import dev.understudy.service.encoding.JavaType;
import dev.understudy.service.encoding.JavaTypes;
import dev.understudy.service.encoding.SpareRoom;
import dev.understudy.service.schema.Field;
import dev.understudy.service.schema.RowGuard;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Signature;
import java.lang.reflect.Method;
import java.lang.reflect.Parameter;
import java.nio.BufferOverflowException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One method of a service's interface, with the encoding of its Java arguments and result. */
public final class TypedMethod {

  private final Method method;
  private final Signature signature;
  private final JavaType[] parameters;
  private final JavaType result;
  private final Invoker invoker;
  private final CommandHeader commandHeader;

  /** Throws {@link IllegalArgumentException}, saying how to mend the declaration. */
  TypedMethod(String service, Method method, List<String> parameterNames) {
    this.method = method;
    Parameter[] declared = method.getParameters();
    parameters = new JavaType[declared.length];
    List<Field> fields = new ArrayList<>();
    for (int i = 0; i < declared.length; i++) {
      parameters[i] = JavaTypes.ofArgument(declared[i].getAnnotatedType());
      fields.add(new Field(parameterNames.get(i), parameters[i].shape()));
    }
    result =
        method.getReturnType() == void.class
            ? JavaType.VOID
            : JavaTypes.of(method.getAnnotatedReturnType());
    signature =
        Signature.of(
            Schema.qualified(service, nameOf(method)),
            !method.isAnnotationPresent(Read.class),
            keyPosition(declared),
            List.copyOf(fields),
            result.shape());
    invoker = Invoker.of(method);
    commandHeader = new CommandHeader(signature.id(), null);
  }

  private TypedMethod(TypedMethod declared, CommandHeader commandHeader) {
    method = declared.method;
    signature = declared.signature;
    parameters = declared.parameters;
    result = declared.result;
    invoker = declared.invoker;
    this.commandHeader = commandHeader;
  }

  private TypedMethod(TypedMethod declared, Method overload) {
    method = declared.method;
    signature = declared.signature;
    result = TextOverload.resultOf(overload, method, declared.result);
    invoker = Invoker.of(overload);
    commandHeader = declared.commandHeader;
    parameters = declared.parameters.clone();
    for (int i = 0; i < parameters.length; i++) {
      if (overload.getParameterTypes()[i] == Text.class) {
        parameters[i] = parameters[i].readAsText();
      }
    }
  }

  private TypedMethod(TypedMethod declared, JavaType[] parameters, JavaType result) {
    method = declared.method;
    signature = declared.signature;
    invoker = declared.invoker;
    commandHeader = declared.commandHeader;
    this.parameters = parameters;
    this.result = result;
  }

  /** This method with the encoding that earlier releases had. */
  public TypedMethod ofEarlierRelease() {
    return new TypedMethod(
        this,
        Arrays.stream(method.getAnnotatedParameterTypes())
            .map(JavaTypes::ofEarlierRelease)
            .toArray(JavaType[]::new),
        method.getReturnType() == void.class
            ? JavaType.VOID
            : JavaTypes.ofEarlierRelease(method.getAnnotatedReturnType()));
  }

  /** This method with a check before each item that it reads of an argument's collections. */
  public TypedMethod checkedBy(Runnable check) {
    return new TypedMethod(
        this,
        Arrays.stream(method.getAnnotatedParameterTypes())
            .map(type -> JavaTypes.ofArgument(type, check))
            .toArray(JavaType[]::new),
        result);
  }

  /** This method as it is {@link #run} on instances of a class. */
  public TypedMethod runBy(Class<?> implementation) {
    Method overload = TextOverload.of(method, result, implementation);
    return overload == null ? this : new TypedMethod(this, overload);
  }

  /**
   * This method with commands that say which results it can read, if it is a write whose result may
   * come to hold a constant that it lacks. Such a call is then dropped.
   */
  public TypedMethod statingItsResults() {
    return signature.write() && result.shape().hasConstants()
        ? new TypedMethod(this, new CommandHeader(signature.id(), result.shape()))
        : this;
  }

  static boolean isMarked(Method method) {
    return method.isAnnotationPresent(Write.class)
        || method.isAnnotationPresent(Read.class)
        || method.isAnnotationPresent(Internal.class);
  }

  private static String nameOf(Method method) {
    Write write = method.getAnnotation(Write.class);
    Read read = method.getAnnotation(Read.class);
    boolean isInternal = method.isAnnotationPresent(Internal.class);
    if (isInternal && read != null) {
      throw new IllegalArgumentException(
          "a @Read cannot be @Internal, since messages and timers call only writes");
    } else if (isInternal && write == null) {
      return method.getName();
    } else if ((write == null) == (read == null)) {
      throw new IllegalArgumentException(
          "it needs exactly one of @Write, if it may change the state, and @Read");
    }
    String given = write != null ? write.value() : Objects.requireNonNull(read).value();
    return given.isEmpty() ? method.getName() : given;
  }

  private int keyPosition(Parameter[] declared) {
    int[] keys =
        IntStream.range(0, declared.length)
            .filter(i -> declared[i].isAnnotationPresent(Key.class))
            .toArray();
    if (keys.length != 1) {
      throw new IllegalArgumentException(
          "it has %s keys. Mark exactly one parameter with @Key: the one that chooses the partition"
              .formatted(keys.length));
    }
    return switch (parameters[keys[0]].shape().kind()) {
      case STRING, INT, LONG -> keys[0];
      default ->
          throw new IllegalArgumentException(
              "its @Key must be a String, an int or a long, and not optional");
    };
  }

  public Method javaMethod() {
    return method;
  }

  public boolean isInternal() {
    return method.isAnnotationPresent(Internal.class);
  }

  public Signature signature() {
    return signature;
  }

  /** The key among a call's arguments. */
  public String key(@Nullable Object... arguments) {
    return String.valueOf(arguments[signature.keyPosition()]);
  }

  /** The command for a call. Throws {@link IllegalArgumentException} on a bad argument. */
  public byte[] encode(@Nullable Object... arguments) {
    int capacity = 16;
    for (Object argument : arguments) {
      capacity += argument instanceof String text ? text.length() + 4 : 10;
    }
    return encodeWith(new Encoder(capacity), arguments);
  }

  /** The same, with a buffer that the caller keeps for its next call. */
  public byte[] encodeWith(Encoder scratch, @Nullable Object... arguments) {
    if (arguments.length != parameters.length) {
      throw new IllegalArgumentException("wrong number of arguments for " + signature);
    }
    scratch.clear();
    JavaType.writeFields(parameters, arguments, commandHeader.write(scratch));
    return signature.finish(scratch);
  }

  /** What the method returned. Throws {@link ServiceException} if it threw. */
  public @Nullable Object decode(byte[] encoded) {
    return result.reader().read(Results.open(encoded));
  }

  /**
   * Calls the method with the arguments that follow on an instance. Only an {@link Error} escapes.
   *
   * @param guard null for a call that an earlier release has logged
   */
  public byte[] run(Object instance, Decoder in, @Nullable RowGuard guard, SpareRoom room) {
    try {
      int end = in.position() + in.remaining();
      Object value = invoker.invoke(instance, JavaType.readFields(parameters, in, end));
      return encodeResult(value, room);
    } catch (Error fatal) {
      throw fatal;
    } catch (Throwable thrown) {
      RunAgain.throwIfBehind(thrown);
      if (guard != null && signature.write()) {
        CutShort.throwIfBehind(thrown, guard.recordsRefusal);
      }
      return Results.threw(thrown);
    }
  }

  private byte[] encodeResult(@Nullable Object value, SpareRoom room) {
    Encoder out = Results.returned(room.take());
    try {
      result.writer().write(value, out);
    } catch (BufferOverflowException overlong) {
      return DroppedResults.OVERLONG;
    } catch (IllegalArgumentException bad) {
      throw Misuse.inResult(bad);
    } finally {
      room.giveBack(out);
    }

    return out.length() > dev.understudy.protocol.Write.MAX_COMMAND_BYTES
        ? DroppedResults.OVERLONG
        : out.toBytes();
  }
}
