package dev.understudy.workload.check;

import dev.understudy.service.schema.Field;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Shape;
import dev.understudy.service.schema.Signature;
import dev.understudy.workload.history.Request;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** JSON holds NaN and the infinities only as text. Where the type is a number, they are numbers. */
final class NonFinite {
  private static final Set<String> SPELLINGS = Set.of("NaN", "Infinity", "-Infinity");

  private NonFinite() {}

  static Request restore(Request request, Schema schema) {
    Signature method = schema.method(request.op());
    List<@Nullable Object> arguments = new ArrayList<>();
    for (int i = 0; i < request.args().size(); i++) {
      Field parameter = method.parameters().get(i < method.keyPosition() ? i : i + 1);
      arguments.add(restore(parameter.shape(), request.args().get(i)));
    }
    return new Request(
        request.client(),
        request.id(),
        request.op(),
        request.key(),
        arguments,
        request.startNanos(),
        request.endNanos(),
        request.outcome(),
        restore(method.result(), request.result()),
        request.error());
  }

  /** A value that does not fit its shape stays as it is, for the check to find. */
  private static @Nullable Object restore(Shape declared, @Nullable Object value) {
    Shape shape = declared.required();
    return switch (shape.kind()) {
      case FLOAT, DOUBLE ->
          value instanceof String text && SPELLINGS.contains(text) ? Double.valueOf(text) : value;
      case LIST, SET ->
          value instanceof List<?> items
              ? items.stream().map(item -> restore(shape.part(0), item)).toList()
              : value;
      case MAP, RECORD -> value instanceof Map<?, ?> named ? restoreEach(shape, named) : value;
      default -> value;
    };
  }

  private static Map<Object, @Nullable Object> restoreEach(Shape shape, Map<?, ?> named) {
    Map<Object, @Nullable Object> restored = new LinkedHashMap<>(named);
    if (shape.kind() == Shape.Kind.MAP) {
      restored.replaceAll((key, item) -> restore(shape.part(1), item));
    } else {
      for (Field field : shape.parts()) {
        restored.computeIfPresent(field.name(), (name, item) -> restore(field.shape(), item));
      }
    }
    return restored;
  }
}
