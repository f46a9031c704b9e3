package dev.understudy.service.schema;

import dev.understudy.api.ServiceException;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.call.CommandHeader;
import dev.understudy.service.call.Results;
import dev.understudy.service.encoding.PlainValues;
import dev.understudy.service.encoding.Scalars;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * One method, apart from any Java class. A command is a {@link CommandHeader} and then its
 * arguments.
 *
 * <p>A <i>plain</i> value is one that JSON can hold: null, Boolean, a Number, String, List, or a
 * Map by name. Bad arguments throw {@link IllegalArgumentException}, with a message for the user.
 *
 * @param id follows from the name alone, so that methods can be added and reordered
 */
public record Signature(
    int id, String name, boolean write, int keyPosition, List<Field> parameters, Shape result) {

  public static Signature of(
      String name, boolean write, int keyPosition, List<Field> parameters, Shape result) {
    CRC32 id = new CRC32();
    id.update(name.getBytes(StandardCharsets.UTF_8));
    return new Signature((int) id.getValue(), name, write, keyPosition, parameters, result);
  }

  static void encodeAll(List<Signature> methods, Encoder out) {
    out.putVar(methods.size());
    for (Signature method : methods) {
      out.putString(method.name).putBoolean(method.write).putVar(method.keyPosition);
      new Shape(Shape.Kind.RECORD, method.parameters).encode(out);
      method.result.encode(out);
    }
  }

  static List<Signature> decodeAll(Decoder in) {
    List<Signature> methods = new ArrayList<>();
    for (int left = in.getCount(); left > 0; left--) {
      Signature method =
          of(
              in.getString(),
              in.getBoolean(),
              in.getVarInt(),
              Shape.decode(in, 0).parts(),
              Shape.decode(in, 0));
      if (method.keyPosition >= method.requiredArguments()) {
        throw new MalformedException(method.name + " has no key");
      }
      methods.add(method);
    }
    return List.copyOf(methods);
  }

  /** The command for arguments as typed: strings as they are, and JSON for values with parts. */
  public byte[] encodeText(List<String> arguments) {
    checkCount(arguments.size());
    List<@Nullable Object> values = new ArrayList<>();
    for (String text : arguments) {
      values.add(plainArgument(values.size(), text));
    }
    return encodePlain(values);
  }

  /** The plain value of one argument as typed. */
  public @Nullable Object plainArgument(int position, String text) {
    return PlainValues.fromText(parameters.get(position).shape(), text);
  }

  /** The command for plain arguments. Bytes may also be given as an array. */
  public byte[] encodePlain(List<?> arguments) {
    checkCount(arguments.size());
    Encoder out = new CommandHeader(id, null).write(new Encoder(64));
    PlainValues.writeFields(parameters, arguments, out);
    return finish(out);
  }

  /** How many arguments a call must have. Any others are optional. */
  public int requiredArguments() {
    return Shape.required(parameters);
  }

  /** Throws unless the method takes that many arguments. */
  public void checkCount(int count) {
    if (count > parameters.size() || count < requiredArguments()) {
      throw new IllegalArgumentException("wrong number of arguments (" + count + ") for " + this);
    }
  }

  public byte[] finish(Encoder command) {
    if (command.length() > Write.MAX_COMMAND_BYTES) {
      throw new IllegalArgumentException(
          "the call takes %s bytes, and the limit is %s"
              .formatted(command.length(), Write.MAX_COMMAND_BYTES));
    }
    return command.toBytes();
  }

  /** A command's arguments as plain values, the key included. */
  public List<@Nullable Object> plainArguments(byte[] command) {
    return PlainValues.readFields(parameters, arguments(command), command.length);
  }

  /** A command's key, which chooses its partition. */
  public String key(byte[] command) {
    return String.valueOf(
        PlainValues.read(parameters.get(keyPosition).shape(), atKey(arguments(command))));
  }

  /** The key among a command's arguments, in UTF-8. */
  public byte[] keyBytes(Decoder arguments) {
    Shape key = parameters.get(keyPosition).shape();
    return key.kind() == Shape.Kind.STRING
        ? atKey(arguments).getBytes()
        : String.valueOf(PlainValues.read(key, atKey(arguments))).getBytes(StandardCharsets.UTF_8);
  }

  private Decoder atKey(Decoder in) {
    for (int i = 0; i < keyPosition; i++) {
      parameters.get(i).shape().walk(in, Scalars::skip);
    }
    return in;
  }

  /** A result as a plain value. Throws {@link ServiceException} if the method threw. */
  public @Nullable Object plainResult(byte[] encoded) {
    return PlainValues.read(result, Results.open(encoded));
  }

  /** Whether a result has nothing that this version of the method lacks, such as a later field. */
  public boolean knowsAllOf(byte[] encoded) {
    try {
      Decoder in = Results.open(encoded);
      if (result.kind() != Shape.Kind.VOID) {
        result.walk(in, Scalars::skip);
      }
      return in.remaining() == 0;
    } catch (ServiceException thrown) {
      return true;
    } catch (MalformedException | IllegalArgumentException unknown) {
      return false;
    }
  }

  private static Decoder arguments(byte[] command) {
    Decoder in = new Decoder(command);
    CommandHeader.read(in);
    return in;
  }

  /** The calls that both versions of a method understand, or null if they are incompatible. */
  public @Nullable Signature common(Signature other) {
    // A parameter may be renamed, and a class file need not have its name.
    List<Field> shared = Shape.commonFields(parameters, other.parameters, false);
    Shape returned = result.common(other.result);
    if (shared == null || returned == null) {
      return null;
    }
    return write == other.write && keyPosition == other.keyPosition
        ? new Signature(id, name, write, keyPosition, shared, returned)
        : null;
  }

  /** Whether it has every parameter, field and constant that another version has. */
  public boolean hasAllOf(Signature other) {
    Signature shared = other.common(this);
    return shared != null && shared.equals(other.common(other));
  }

  /** Whether a parameter's name stands in another place in the other version. */
  boolean hasMovedParameter(Signature other) {
    List<String> theirs = other.parameters.stream().map(Field::name).toList();
    return IntStream.range(0, parameters.size())
        .anyMatch(
            mine -> {
              int there = theirs.indexOf(parameters.get(mine).name());
              return there >= 0 && there != mine;
            });
  }

  /** A class file without names gives arg0, arg1 and so on. */
  boolean namesParameters() {
    return IntStream.range(0, parameters.size())
        .anyMatch(i -> !parameters.get(i).name().equals("arg" + i));
  }

  boolean hasParametersOfOneType() {
    return parameters.stream().map(Field::shape).distinct().count() < parameters.size();
  }

  /** Whether callers of one version and code of the other read all that both have alike. */
  public boolean agreesWith(Signature other) {
    return common(other) != null
        && !hasMovedParameter(other)
        && Shape.partsAgree(parameters, other.parameters, false)
        && result.agreesWith(other.result);
  }

  @Override
  public String toString() {
    List<String> texts = new ArrayList<>();
    for (Field each : parameters) {
      texts.add((texts.size() == keyPosition ? "@Key " : "") + each.shape() + " " + each.name());
    }
    return "%s %s %s(%s)"
        .formatted(write ? "@Write" : "@Read", result, name, String.join(", ", texts));
  }
}
