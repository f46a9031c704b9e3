package dev.understudy.workload.load;

import dev.understudy.service.schema.Field;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Shape;
import dev.understudy.service.schema.Signature;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Calls every method that clients can call, with small arguments that often meet each other. */
final class SchemaWorkload implements Workload {
  private static final int MOST_ITEMS = 3;
  private static final int SMALL_NUMBERS = 20;

  private final List<Signature> callable;
  private final Map<String, Signature> byName = new HashMap<>();

  /** A method that both versions have is called as the first has it, which both understand. */
  SchemaWorkload(Schema first, Schema latest) {
    callable =
        Stream.concat(
                first.callableMethods().stream(),
                latest.callableMethods().stream().filter(each -> first.counterpart(each) == null))
            .toList();
    callable.forEach(method -> byName.put(method.name(), method));
  }

  @Override
  public Map<String, Double> mix() {
    Map<String, Double> mix = new TreeMap<>();
    callable.forEach(method -> mix.put(method.name(), 1.0));
    return mix;
  }

  @Override
  public String filler() {
    return callable.stream().filter(Signature::write).findFirst().orElse(callable.get(0)).name();
  }

  @Override
  public Call call(String operation, Draw draw) {
    Signature method = Objects.requireNonNull(byName.get(operation));
    List<@Nullable Object> arguments = new ArrayList<>();
    for (Field parameter : method.parameters()) {
      arguments.add(
          arguments.size() == method.keyPosition()
              ? key(parameter.shape(), draw)
              : value(parameter.shape(), draw));
    }
    return new Call(
        method,
        String.valueOf(arguments.get(method.keyPosition())),
        method.encodePlain(arguments),
        0);
  }

  @Override
  public List<Call> readBack(Draw draw) {
    return callable.stream()
        .filter(method -> !method.write())
        .map(method -> call(method.name(), draw))
        .toList();
  }

  private static Object key(Shape shape, Draw draw) {
    return switch (shape.kind()) {
      case STRING -> draw.key();
      case INT -> asInt(draw.keyNumber());
      default -> draw.keyNumber();
    };
  }

  private static long asInt(long key) {
    return key == (int) key ? key : (int) key + (int) (key >>> 32) * 0x9E3779B1;
  }

  private static @Nullable Object value(Shape shape, Draw draw) {
    int small = draw.random().nextInt(SMALL_NUMBERS);
    return switch (shape.kind()) {
      case VOID -> null;
      case BOOLEAN -> small % 2 == 0;
      case BYTE, SHORT, INT, LONG -> (long) small;
      case FLOAT, DOUBLE -> small / 4.0;
      case DECIMAL -> small + ".25";
      case CHAR -> String.valueOf((char) ('a' + small));
      case STRING -> small % 2 == 0 ? draw.body() : "word" + small % 8;
      case BYTES -> draw.body().getBytes(StandardCharsets.UTF_8);
      case UUID -> new java.util.UUID(0, small).toString();
      case INSTANT -> Instant.ofEpochSecond(small).toString();
      case ENUM -> shape.parts().get(small % shape.parts().size()).name();
      case OPTIONAL -> small % 4 == 0 ? null : value(shape.part(0), draw);
      case RECORD, LIST, SET, MAP -> compound(shape, small % (MOST_ITEMS + 1), draw);
    };
  }

  private static Object compound(Shape shape, int items, Draw draw) {
    Map<String, @Nullable Object> named = new LinkedHashMap<>();
    List<@Nullable Object> listed = new ArrayList<>();
    if (shape.kind() == Shape.Kind.RECORD) {
      shape.parts().forEach(field -> named.put(field.name(), value(field.shape(), draw)));
      return named;
    }
    for (int i = 0; i < items; i++) {
      Object item = value(shape.part(0), draw);
      if (shape.kind() == Shape.Kind.MAP) {
        named.put(String.valueOf(item), value(shape.part(1), draw));
      } else if (!listed.contains(item)) {
        listed.add(item);
      }
    }
    return shape.kind() == Shape.Kind.MAP ? named : listed;
  }
}
