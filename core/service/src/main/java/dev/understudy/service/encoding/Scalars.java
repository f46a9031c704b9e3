package dev.understudy.service.encoding;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.service.schema.Shape;
import dev.understudy.service.schema.Shape.Kind;
import java.lang.invoke.MethodType;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.Base64;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The values that have no parts: their Java types, their bytes and their text. */
public final class Scalars {
  private static final Map<Class<?>, Kind> KINDS =
      Map.ofEntries(
          Map.entry(Boolean.class, Kind.BOOLEAN),
          Map.entry(Byte.class, Kind.BYTE),
          Map.entry(Short.class, Kind.SHORT),
          Map.entry(Integer.class, Kind.INT),
          Map.entry(Long.class, Kind.LONG),
          Map.entry(Float.class, Kind.FLOAT),
          Map.entry(Double.class, Kind.DOUBLE),
          Map.entry(Character.class, Kind.CHAR),
          Map.entry(String.class, Kind.STRING),
          Map.entry(byte[].class, Kind.BYTES),
          Map.entry(BigDecimal.class, Kind.DECIMAL),
          Map.entry(UUID.class, Kind.UUID),
          Map.entry(Instant.class, Kind.INSTANT));

  /** The JDK also takes blanks around it, and a letter behind it. The group has its digits. */
  private static final Pattern FLOATING =
      Pattern.compile("[+-]?(?:NaN|Infinity|([0-9.]+)(?:[eE][+-]?[0-9]+)?)");

  private Scalars() {}

  static @Nullable Kind kindOf(Class<?> type) {
    return KINDS.get(MethodType.methodType(type).wrap().returnType());
  }

  static void write(Kind kind, Object value, Encoder out) {
    switch (kind) {
      case BOOLEAN -> out.putBoolean((boolean) value);
      case BYTE -> out.putByte((byte) value);
      case SHORT -> out.putSigned((short) value);
      case INT -> out.putSigned((int) value);
      case LONG -> out.putSigned((long) value);
      case CHAR -> out.putVar((char) value);
      case FLOAT -> out.putInt(Float.floatToIntBits((float) value));
      case DOUBLE -> out.putLong(Double.doubleToLongBits((double) value));
      case STRING -> Strings.write((String) value, out);
      case BYTES -> out.putBytes((byte[]) value);
      case DECIMAL, UUID, INSTANT -> out.putString(value.toString());
      default -> {}
    }
  }

  public static Object read(Kind kind, Decoder in) {
    return switch (kind) {
      case BOOLEAN -> in.getBoolean();
      case BYTE -> (byte) in.getByte();
      case SHORT -> (short) in.getSigned();
      case INT -> (int) in.getSigned();
      case LONG -> in.getSigned();
      case CHAR -> (char) in.getVar();
      case FLOAT -> Float.intBitsToFloat(in.getInt());
      case DOUBLE -> Double.longBitsToDouble(in.getLong());
      case STRING -> Strings.read(in);
      case BYTES -> in.getBytes();
      case DECIMAL -> Decimals.read(in.getString());
      case UUID -> UUID.fromString(in.getString());
      case INSTANT -> parse(kind, in.getString());
      default -> kind;
    };
  }

  /** As releases read it that knew no half of a surrogate pair, and no long decimal. */
  static Object readAsEarlier(Kind kind, Decoder in) {
    return kind == Kind.STRING || kind == Kind.DECIMAL
        ? parse(kind, in.getString())
        : read(kind, in);
  }

  static void writeArgument(Kind kind, Object value, Encoder out) {
    if (kind == Kind.STRING) {
      out.putString(Strings.requireWhole((String) value));
    } else {
      write(kind, value, out);
    }
  }

  /** Passes over a caller's value, and throws if it is bad or past a limit. */
  public static void checkArgument(Kind kind, Decoder in) {
    if (kind == Kind.DECIMAL) {
      parse(kind, in.getString());
    } else {
      skip(kind, in);
    }
  }

  public static void skip(Kind kind, Decoder in) {
    switch (kind) {
      case STRING, BYTES, DECIMAL, ENUM -> in.skip(in.getCount());
      default -> read(kind, in);
    }
  }

  /** The Java value that a text stands for. Bytes are written in Base64. */
  public static Object parse(Kind kind, String text) {
    try {
      return switch (kind) {
        case BOOLEAN -> parseBoolean(text);
        case BYTE -> Byte.valueOf(text);
        case SHORT -> Short.valueOf(text);
        case INT -> Integer.valueOf(text);
        case LONG -> Long.valueOf(text);
        case FLOAT -> requireInRange(Float.valueOf(text), text);
        case DOUBLE -> requireInRange(Double.valueOf(text), text);
        case CHAR -> parseChar(text);
        case BYTES -> Base64.getDecoder().decode(text);
        case DECIMAL -> Decimals.ofCaller(text);
        case UUID -> parseUuid(text);
        case INSTANT -> Instant.parse(text);
        default -> text;
      };
    } catch (IllegalArgumentException | DateTimeException bad) {
      String wanted = kind == Kind.BYTES ? "Base64 text" : Shape.of(kind).toString();
      throw new IllegalArgumentException(quote(text) + " is not a valid " + wanted, bad);
    }
  }

  public static String quote(String text) {
    return "'" + (text.length() > 60 ? text.substring(0, 60) + "..." : text) + "'";
  }

  private static boolean parseBoolean(String text) {
    return switch (text) {
      case "true", "1" -> true;
      case "false", "0" -> false;
      default -> throw new IllegalArgumentException();
    };
  }

  /** A number is rounded to its type, but never to zero or infinity. */
  private static Number requireInRange(Number parsed, String text) {
    Matcher form = FLOATING.matcher(text);
    if (!form.matches()) {
      throw new IllegalArgumentException();
    }
    boolean hasSize = form.group(1) != null && form.group(1).chars().anyMatch(digit -> digit > '0');
    if (hasSize && (parsed.doubleValue() == 0 || Double.isInfinite(parsed.doubleValue()))) {
      throw new IllegalArgumentException();
    }
    return parsed;
  }

  /** The JDK pads a group that is too short, and cuts one that is too long. */
  private static UUID parseUuid(String text) {
    UUID uuid = UUID.fromString(text);
    if (!uuid.toString().equalsIgnoreCase(text)) {
      throw new IllegalArgumentException();
    }
    return uuid;
  }

  private static char parseChar(String text) {
    if (text.length() != 1) {
      throw new IllegalArgumentException();
    }
    return text.charAt(0);
  }

  /** A Java value as JSON would hold it. */
  static Object plain(Kind kind, Object value) {
    return switch (kind) {
      case BOOLEAN, LONG, DOUBLE -> value;
      case BYTE, SHORT, INT -> Long.valueOf(((Number) value).longValue());
      case FLOAT -> Double.valueOf(value.toString());
      case BYTES -> Base64.getEncoder().encodeToString((byte[]) value);
      default -> value.toString();
    };
  }
}
