package dev.understudy.service;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.MalformedException;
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

  /** That of another version of the service, if it has all that this one has. */
  public EventType orLater(Schema other) {
    return Schemas.codecsOf(other).stream()
        .filter(stored -> stored.isEvents() && shape.isContinuedBy(stored.shape()))
        .map(stored -> new EventType(stored.shape()))
        .findAny()
        .orElse(this);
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
            case RECORD, LIST, SET, MAP -> Plain.toJson(value);
            default -> value.toString();
          });
    }
  }

  /** As {@link Shape#plain}, but it passes over the fields of a later version. */
  public @Nullable Object plain(byte[] event) {
    return Plain.read(shape, new Decoder(event));
  }

  /**
   * Throws {@link IllegalArgumentException} unless the class is some version of the events' type.
   * The function throws {@link MalformedException} on a constant that this version lacks.
   */
  @SuppressWarnings("unchecked")
  public <E> Function<byte[], E> decoderAs(Class<E> type) {
    JavaType own = JavaTypes.ofCodec(new Bare(type));
    if (own.shape().common(shape) == null || !own.shape().agreesWith(shape)) {
      throw new IllegalArgumentException(
          "the cluster's events are %s, which is incompatible with %s"
              .formatted(shape, own.shape()));
    }
    return event -> (E) Objects.requireNonNull(own.decode(event));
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
