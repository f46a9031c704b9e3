package dev.understudy.service.schema;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.util.List;
import java.util.stream.Stream;

/**
 * What one of a service's codecs stores.
 *
 * @param name of its Java type, or empty if the nodes have it under different names
 */
public record StoredType(String name, Shape shape) {
  /** The name under which what a {@code KeyState} saves is listed. No Java type has it. */
  public static final String KEY_STATE = "(KeyState)";

  /** Listed for a service that asks for timers, so that no later version leaves them unfired. */
  public static final StoredType TIMERS = new StoredType("(Timers)", Shape.of(Shape.Kind.INSTANT));

  /** The same for messages. */
  public static final StoredType OUTBOX = new StoredType("(Outbox)", Shape.of(Shape.Kind.INSTANT));

  /** The name under which the type of a service's events is listed. */
  public static final String EVENTS = "(Events)";

  /** Stands between the name of an added service and that of its type. No Java type has it. */
  private static final char SCOPE = ':';

  /** Listed for each added service, with a constant for each of its marks. */
  private static final String SERVICE = "(Service)";

  private static final String GROUPS_ARE_KEYS = "GroupsAreKeys";

  static StoredType ofService(String service, boolean groupsAreKeys) {
    List<Field> marks = groupsAreKeys ? List.of(new Field(GROUPS_ARE_KEYS, Shape.VOID)) : List.of();
    return new StoredType(SERVICE, new Shape(Shape.Kind.ENUM, marks)).in(service);
  }

  /** This type as one of that service. All services share the timers' and the messages' work. */
  StoredType in(String service) {
    return service.isEmpty() || equals(TIMERS) || equals(OUTBOX)
        ? this
        : new StoredType(service + SCOPE + name, shape);
  }

  /** The added service that stores it, or empty for the first. */
  public String service() {
    return name.substring(0, Math.max(0, name.indexOf(SCOPE)));
  }

  private boolean is(String kind) {
    return name.substring(name.indexOf(SCOPE) + 1).equals(kind);
  }

  boolean isService() {
    return is(SERVICE);
  }

  boolean saysGroupsAreKeys() {
    return isService() && shape.hasPart(GROUPS_ARE_KEYS);
  }

  public boolean isEvents() {
    return is(EVENTS);
  }

  /**
   * Whether it stands for a {@code Codec} of the first service, and for none of the framework's own
   * rows.
   */
  boolean isCodec() {
    return !name.startsWith("(") && service().isEmpty();
  }

  boolean isKeyState() {
    return is(KEY_STATE);
  }

  /**
   * Those of another version that may be this codec, whose own version has those peers. A type may
   * have been renamed, but two that both versions know by their names are different ones.
   */
  List<StoredType> candidates(List<StoredType> peers, List<StoredType> others) {
    return others.stream()
        .filter(other -> other.service().equals(service()) && other.isService() == isService())
        .filter(other -> other.isEvents() == isEvents())
        .filter(other -> other.isKeyState() == isKeyState())
        .filter(other -> other.equals(TIMERS) == equals(TIMERS))
        .filter(other -> other.equals(OUTBOX) == equals(OUTBOX))
        .filter(other -> other.name.equals(name) || !isNamedIn(others) || !other.isNamedIn(peers))
        .toList();
  }

  private boolean isNamedIn(List<StoredType> types) {
    return types.stream().anyMatch(type -> type.name.equals(name));
  }

  static void encodeAll(List<StoredType> types, Encoder out) {
    out.putVar(types.size());
    types.forEach(type -> type.shape.encode(out.putString(type.name)));
  }

  static List<StoredType> decodeAll(Decoder in) {
    return Stream.generate(() -> new StoredType(in.getString(), Shape.decode(in, 0)))
        .limit(in.getCount())
        .toList();
  }

  @Override
  public String toString() {
    return (shape + " " + name).strip();
  }
}
