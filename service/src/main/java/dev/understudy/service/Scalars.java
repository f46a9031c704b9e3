package dev.understudy.service;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.service.Shape.Kind;
import java.lang.invoke.MethodType;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The values that have no parts: their Java types, their bytes and their text. */
final class Scalars {
  private static final List<Codec<Object>> CODECS =
      Arrays.stream(Kind.values()).map(Scalars::newCodec).toList();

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

  private Scalars() {}

  static @Nullable Kind kindOf(Class<?> type) {
    return KINDS.get(MethodType.methodType(type).wrap().returnType());
  }

  static Codec<Object> codec(Kind kind) {
    return CODECS.get(kind.ordinal());
  }

  private static Codec<Object> newCodec(Kind kind) {
    return switch (kind) {
      case BOOLEAN -> Codec.of((v, out) -> out.putBoolean((boolean) v), Decoder::getBoolean);
      case BYTE -> Codec.of((v, out) -> out.putByte((byte) v), in -> (byte) in.getByte());
      case SHORT -> Codec.of((v, out) -> out.putSigned((short) v), in -> (short) in.getSigned());
      case INT -> Codec.of((v, out) -> out.putSigned((int) v), in -> (int) in.getSigned());
      case LONG -> Codec.of((v, out) -> out.putSigned((long) v), Decoder::getSigned);
      case CHAR -> Codec.of((v, out) -> out.putVar((char) v), in -> (char) in.getVar());
      case FLOAT ->
          Codec.of(
              (v, out) -> out.putInt(Float.floatToIntBits((float) v)),
              in -> Float.intBitsToFloat(in.getInt()));
      case DOUBLE ->
          Codec.of(
              (v, out) -> out.putLong(Double.doubleToLongBits((double) v)),
              in -> Double.longBitsToDouble(in.getLong()));
      case STRING -> Codec.of((v, out) -> out.putString(whole((String) v)), Decoder::getString);
      case BYTES -> Codec.of((v, out) -> out.putBytes((byte[]) v), Decoder::getBytes);
      case DECIMAL, UUID, INSTANT ->
          Codec.of((v, out) -> out.putString(v.toString()), in -> parse(kind, in.getString()));
      default -> Codec.of((v, out) -> {}, in -> kind);
    };
  }

  /** UTF-8 would turn half a surrogate pair into '?', and so two keys into one. */
  private static String whole(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))) {
        if (!Character.isSupplementaryCodePoint(text.codePointAt(i))) {
          throw new IllegalArgumentException("the text has half a surrogate pair at index " + i);
        }
        i++;
      }
    }
    return text;
  }

  /** The Java value that a text stands for. Bytes are written in Base64. */
  static Object parse(Kind kind, String text) {
    try {
      return switch (kind) {
        case BOOLEAN -> parseBoolean(text);
        case BYTE -> Byte.valueOf(text);
        case SHORT -> Short.valueOf(text);
        case INT -> Integer.valueOf(text);
        case LONG -> Long.valueOf(text);
        case FLOAT -> Float.valueOf(text);
        case DOUBLE -> Double.valueOf(text);
        case CHAR -> parseChar(text);
        case BYTES -> Base64.getDecoder().decode(text);
        case DECIMAL -> parseDecimal(text);
        case UUID -> UUID.fromString(text);
        case INSTANT -> Instant.parse(text);
        default -> text;
      };
    } catch (IllegalArgumentException | DateTimeException bad) {
      String wanted = kind == Kind.BYTES ? "Base64 text" : Shape.of(kind).toString();
      throw new IllegalArgumentException(quote(text) + " is not a valid " + wanted, bad);
    }
  }

  static String quote(String text) {
    return "'" + (text.length() > 60 ? text.substring(0, 60) + "..." : text) + "'";
  }

  private static boolean parseBoolean(String text) {
    return switch (text) {
      case "true", "1" -> true;
      case "false", "0" -> false;
      default -> throw new IllegalArgumentException();
    };
  }

  private static char parseChar(String text) {
    if (text.length() != 1) {
      throw new IllegalArgumentException();
    }
    return text.charAt(0);
  }

  /** Adding 1 to 1e999999999 would hold up every replica for minutes. */
  private static BigDecimal parseDecimal(String text) {
    if (text.length() > 1000 || Math.abs((long) new BigDecimal(text).scale()) > 1000) {
      throw new IllegalArgumentException();
    }
    return new BigDecimal(text);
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
