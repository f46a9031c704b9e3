package dev.understudy.service;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.encoding.JavaType;
import dev.understudy.service.encoding.JavaTypes;
import dev.understudy.service.encoding.PlainValues;
import dev.understudy.service.schema.Field;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Shape;
import dev.understudy.service.schema.StoredType;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the events of a hosted service, as a client's class or as plain values. */
public final class EventType {
  private final Shape shape;

  private EventType(Shape shape) {
    this.shape = shape;
  }

  /**
   * The fullest that any version has had. Throws {@link IllegalArgumentException} if none has
   * events.
   */
  public static EventType of(Schema hosted) {
    return hosted
        .everStored()
        .filter(StoredType::isEvents)
        .map(StoredType::shape)
        .reduce((known, tried) -> known.isContinuedBy(tried) ? tried : known)
        .map(EventType::new)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    hosted.name() + " has no events: its constructor takes no Events<E>"));
  }

  public static boolean isIn(Schema hosted) {
    return hosted.everStored().anyMatch(StoredType::isEvents);
  }

  public Shape shape() {
    return shape;
  }

  /** False if a later version of the service has put more in it. */
  public boolean holdsAllOf(byte[] event) {
    return shape.holdsAllOf(event);
  }

  /** The fullest that another schema knows of, if it has all that this one has. */
  public EventType orLater(Schema other) {
    EventType fullest = isIn(other) ? of(other) : this;
    return shape.isContinuedBy(fullest.shape) ? fullest : this;
  }

  /**
   * An event as names and values in turn: a record's fields that are not absent, or else the one
   * field {@code value}. Bytes stay bytes, a boolean is 1 or 0, and what has parts is JSON.
   */
  public List<Object> fieldsOf(byte[] event) {
    Object whole = plain(event);
    List<Object> flat = new ArrayList<>();
    if (shape.required().kind() != Shape.Kind.RECORD) {
      addField("value", shape, whole, flat);
    } else if (whole instanceof Map<?, ?> fields) {
      for (Field field : shape.required().parts()) {
        addField(field.name(), field.shape(), fields.get(field.name()), flat);
      }
    }
    return flat;
  }

  private static void addField(String name, Shape of, @Nullable Object value, List<Object> flat) {
    if (value != null) {
      flat.add(name);
      flat.add(
          switch (of.required().kind()) {
            case BYTES -> Base64.getDecoder().decode((String) value);
            case BOOLEAN -> (Boolean) value ? "1" : "0";
            case RECORD, LIST, SET, MAP -> PlainValues.toJson(value);
            default -> value.toString();
          });
    }
  }

  /** As {@link Shape#plain}, but it passes over the fields of a later version. */
  public @Nullable Object plain(byte[] event) {
    return PlainValues.read(shape, new Decoder(event));
  }

  /**
   * Throws {@link IllegalArgumentException} unless the class is some version of the events' type.
   * The function throws {@link MalformedException} on a constant that this version lacks.
   */
  @SuppressWarnings("unchecked")
  public <E> Function<byte[], E> decoderAs(Class<E> type) {
    String objection = objectionTo(type);
    if (objection != null) {
      throw new IllegalArgumentException(objection);
    }
    JavaType own = JavaTypes.ofCodec(new Bare(type));
    return event -> (E) Objects.requireNonNull(own.decode(event));
  }

  /** Why a class is no version of the events' type, or null if it is one. */
  public @Nullable String objectionTo(Class<?> type) {
    Shape own = shapeOf(type);
    return own.common(shape) != null && own.agreesWith(shape)
        ? null
        : "the cluster's events are %s, which is incompatible with %s".formatted(shape, own);
  }

  /** Whether it has every field and constant of a class. */
  public boolean hasAllOf(Class<?> type) {
    Shape own = shapeOf(type);
    return own.equals(own.common(shape));
  }

  private static Shape shapeOf(Class<?> type) {
    return JavaTypes.ofCodec(new Bare(type)).shape();
  }

  /** A class where a declared type is expected. */
  private record Bare(Type getType) implements AnnotatedType {
    @Override
    public <T extends Annotation> @Nullable T getAnnotation(Class<T> wanted) {
      return null;
    }

    @Override
    public Annotation[] getAnnotations() {
      return new Annotation[0];
    }

    @Override
    public Annotation[] getDeclaredAnnotations() {
      return getAnnotations();
    }
  }
}
