package dev.understudy.service;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.call.Contract;
import dev.understudy.service.encoding.JavaType;
import dev.understudy.service.encoding.JavaTypes;
import dev.understudy.service.encoding.PlainValues;
import dev.understudy.service.encoding.TaggedValue;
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
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the events of the hosted services, as a client's class or as plain values. */
public final class EventType {
  private final Schema hosted;

  /** By service, for those that have events. */
  private final Map<String, Shape> shapes;

  private EventType(Schema hosted, Map<String, Shape> shapes) {
    this.hosted = hosted;
    this.shapes = shapes;
  }

  /**
   * The fullest that any version has had. Throws {@link IllegalArgumentException} if none has
   * events.
   */
  public static EventType of(Schema hosted) {
    if (!isIn(hosted)) {
      throw hasNone(hosted.names());
    }
    return new EventType(hosted, Map.of()).orLater(hosted);
  }

  private static IllegalArgumentException hasNone(String service) {
    return new IllegalArgumentException(
        service + " has no events: its constructor takes no Events<E>");
  }

  public static boolean isIn(Schema hosted) {
    return hosted.hasEvents();
  }

  /** False if a later version of the service has put more in it. */
  public boolean holdsAllOf(byte[] stored) {
    TaggedValue event = TaggedValue.decode(stored);
    Shape shape = shapes.get(event.service());
    return event.isErased() || (shape != null && shape.holdsAllOf(event.value()));
  }

  /**
   * For each service, the fullest that another schema knows of, if it has all that this one has.
   */
  public EventType orLater(Schema other) {
    Map<String, Shape> fullest = new TreeMap<>(shapes);
    other
        .everStored()
        .filter(StoredType::isEvents)
        .forEach(
            each ->
                fullest.merge(
                    each.service(),
                    each.shape(),
                    (known, tried) -> known.isContinuedBy(tried) ? tried : known));
    return new EventType(hosted, fullest);
  }

  /**
   * An event as names and values in turn: a record's fields that are not absent, or else the one
   * field {@code value}. Bytes stay bytes, a boolean is 1 or 0, and what has parts is JSON. That of
   * an added service starts with {@code service}, and an erased one has only that and {@code
   * erased}. Beside several services, a record's own field of either name gets {@code value.} in
   * front.
   */
  public List<Object> fieldsOf(byte[] stored) {
    TaggedValue event = TaggedValue.decode(stored);
    if (event.isErased()) {
      return List.of("service", hosted.nameOf(event.service()), "erased", "1");
    }
    Shape shape = shapeIn(event.service());
    Object whole = plain(stored);
    List<Object> flat =
        new ArrayList<>(
            event.service().isEmpty() ? List.of() : List.of("service", event.service()));
    if (shape.required().kind() != Shape.Kind.RECORD) {
      addField("value", shape, whole, flat);
    } else if (whole instanceof Map<?, ?> fields) {
      for (Field field : shape.required().parts()) {
        addField(labelOf(field.name()), field.shape(), fields.get(field.name()), flat);
      }
    }
    return flat;
  }

  private String labelOf(String field) {
    boolean isTaken =
        (field.equals("service") || field.equals("erased"))
            && (!hosted.addedServices().isEmpty() || !shapes.keySet().equals(Set.of("")));
    return isTaken ? "value." + field : field;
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
  public @Nullable Object plain(byte[] stored) {
    TaggedValue event = TaggedValue.decode(stored);
    return event.isErased()
        ? null
        : PlainValues.read(shapeIn(event.service()), new Decoder(event.value()));
  }

  /** Throws {@link IllegalArgumentException} if that service has no events. */
  public Shape shapeIn(String service) {
    Shape shape = shapes.get(service);
    if (shape == null) {
      throw hasNone(hosted.nameOf(service));
    }
    return shape;
  }

  /** The simple name of the service's interface that encloses a class, or null if none does. */
  public static @Nullable String ownerOf(Class<?> type, Schema hosted) {
    for (Class<?> outer = type.getEnclosingClass();
        outer != null;
        outer = outer.getEnclosingClass()) {
      if (Contract.isDeclaredBy(outer) || hosted.serviceNamed(outer.getSimpleName()) != null) {
        return outer.getSimpleName();
      }
    }
    return null;
  }

  /**
   * The service whose events have that class: the one whose interface encloses it. Only a class
   * that names no service stands for the one that it fits. Otherwise it throws {@link
   * IllegalArgumentException}.
   */
  public String serviceWith(Class<?> type) {
    String owner = ownerOf(type, hosted);
    if (owner != null) {
      String service = hosted.serviceNamed(owner);
      if (service == null) {
        throw new IllegalArgumentException(
            "the cluster hosts " + hosted.names() + ", not " + owner);
      }
      return service;
    }
    List<String> all = List.copyOf(shapes.keySet());
    List<String> fitting = all.stream().filter(each -> objectionTo(each, type) == null).toList();
    if (fitting.size() > 1) {
      throw new IllegalArgumentException(
          "the events of %s all fit %s. Name the service's interface too"
              .formatted(fitting.stream().map(hosted::nameOf).toList(), type.getName()));
    } else if (fitting.isEmpty()) {
      throw new IllegalArgumentException(
          String.join("; ", all.stream().map(each -> objectionTo(each, type)).toList()));
    }
    return fitting.get(0);
  }

  /** Whether an event is that service's, and has not been erased. */
  public static boolean isOf(String service, byte[] stored) {
    TaggedValue event = TaggedValue.decode(stored);
    return event.service().equals(service) && !event.isErased();
  }

  /**
   * Throws {@link IllegalArgumentException} unless the class is some version of that service's type
   * of events. The function throws {@link MalformedException} on a constant that this version
   * lacks.
   */
  @SuppressWarnings("unchecked")
  public <E> Function<byte[], E> decoderAs(String service, Class<E> type) {
    String objection = objectionTo(service, type);
    if (objection != null) {
      throw new IllegalArgumentException(objection);
    }
    JavaType own = JavaTypes.ofCodec(new Bare(type));
    return event -> (E) Objects.requireNonNull(own.decode(TaggedValue.decode(event).value()));
  }

  /** Why a class is no version of that type, or null if it is one. */
  public @Nullable String objectionTo(String service, Class<?> type) {
    Shape own = shapeOf(type);
    Shape shape = shapeIn(service);
    String whose = hosted.addedServices().isEmpty() ? "the cluster" : hosted.nameOf(service);
    return own.common(shape) != null && own.agreesWith(shape)
        ? null
        : "%s's events are %s, which is incompatible with %s".formatted(whose, shape, own);
  }

  /** Whether that type has every field and constant of a class. */
  public boolean hasAllOf(String service, Class<?> type) {
    Shape own = shapeOf(type);
    return own.equals(own.common(shapeIn(service)));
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
