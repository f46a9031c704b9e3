package dev.understudy.service.schema;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.protocol.wire.Records;
import dev.understudy.service.encoding.PlainValues;
import dev.understudy.service.encoding.Scalars;
import dev.understudy.service.encoding.Tuples;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The structure of a value, apart from any Java class. It fixes the value's encoding.
 *
 * <p>A record is its length and then its fields in order, without the absent ones at its end. So a
 * value that does not use a field added later has the same bytes as before the field existed.
 *
 * @param parts a record's fields, an enum's constants, a map's key and value, or the one item of a
 *     list, set or optional
 */
public record Shape(Kind kind, List<Field> parts) {
  public static final int MAX_DEPTH = 32;
  public static final Shape VOID = new Shape(Kind.VOID, List.of());

  /** Schemas store a kind by its position, so a new one goes last. */
  public enum Kind {
    VOID,
    BOOLEAN,
    BYTE,
    SHORT,
    INT,
    LONG,
    FLOAT,
    DOUBLE,
    CHAR,
    STRING,
    BYTES,
    DECIMAL,
    UUID,
    INSTANT,
    ENUM,
    RECORD,
    OPTIONAL,
    LIST,
    SET,
    MAP
  }

  public Shape {
    boolean fits =
        switch (kind) {
          case ENUM, RECORD -> true;
          case OPTIONAL, LIST, SET -> parts.size() == 1;
          case MAP -> parts.size() == 2;
          default -> parts.isEmpty();
        };
    if (!fits) {
      throw new MalformedException("a " + kind + " cannot have " + parts.size() + " parts");
    }
  }

  public static Shape of(Kind kind, Shape... parts) {
    return new Shape(kind, Arrays.stream(parts).map(part -> new Field("", part)).toList());
  }

  /** The shape of a part. */
  public Shape part(int position) {
    return parts.get(position).shape();
  }

  /** What this holds if it is optional, and otherwise itself. */
  public Shape required() {
    return isOptional() ? part(0) : this;
  }

  public boolean isOptional() {
    return kind == Kind.OPTIONAL;
  }

  public boolean hasPart(String name) {
    for (Field part : parts) {
      if (part.name().equals(name)) {
        return true;
      }
    }
    return false;
  }

  /** The most that both shapes can hold, in this one's order, or null if they are incompatible. */
  public @Nullable Shape common(Shape other) {
    if (kind != other.kind) {
      return null;
    }
    if (kind == Kind.ENUM) {
      return new Shape(kind, parts.stream().filter(part -> other.hasPart(part.name())).toList());
    }
    List<Field> shared = commonFields(parts, other.parts, true);
    boolean whole = shared != null && (kind == Kind.RECORD || shared.size() == parts.size());
    return shared != null && whole ? new Shape(kind, shared) : null;
  }

  /** The fields that both lists start with, or null if one that is not optional is left over. */
  static @Nullable List<Field> commonFields(List<Field> mine, List<Field> theirs, boolean byName) {
    List<Field> shared = new ArrayList<>();
    for (int i = 0; i < Math.min(mine.size(), theirs.size()); i++) {
      Shape shape = mine.get(i).shape().common(theirs.get(i).shape());
      if (shape == null || (byName && !mine.get(i).name().equals(theirs.get(i).name()))) {
        break;
      }
      shared.add(new Field(mine.get(i).name(), shape));
    }
    return required(mine) <= shared.size() && required(theirs) <= shared.size() ? shared : null;
  }

  /** Whether each place that both shapes have holds the same in both, optional ones included. */
  public boolean agreesWith(Shape other) {
    return kind == other.kind && (kind == Kind.ENUM || partsAgree(parts, other.parts, true));
  }

  static boolean partsAgree(List<Field> mine, List<Field> theirs, boolean byName) {
    return IntStream.range(0, Math.min(mine.size(), theirs.size()))
        .allMatch(
            i ->
                mine.get(i).shape().agreesWith(theirs.get(i).shape())
                    && (!byName || mine.get(i).name().equals(theirs.get(i).name())));
  }

  /** Whether a later shape holds every value of this one, and writes it in the same bytes. */
  public boolean isContinuedBy(Shape later) {
    return equals(common(later)) && sortsLike(later);
  }

  private boolean sortsLike(Shape later) {
    boolean sortsConstants = (kind == Kind.SET || kind == Kind.MAP) && part(0).kind == Kind.ENUM;
    if (sortsConstants && !part(0).equals(later.part(0).common(part(0)))) {
      return false;
    }
    return kind == Kind.ENUM
        || IntStream.range(0, parts.size()).allMatch(i -> part(i).sortsLike(later.part(i)));
  }

  public boolean hasConstants() {
    return kind == Kind.ENUM || parts.stream().anyMatch(part -> part.shape().hasConstants());
  }

  /** How many fields there are before the optional ones at the end. */
  public static int required(List<Field> fields) {
    int count = fields.size();
    while (count > 0 && fields.get(count - 1).shape().isOptional()) {
      count--;
    }
    return count;
  }

  /** Whether a stored value has nothing that this shape lacks, such as a later version's field. */
  public boolean holdsAllOf(byte[] value) {
    try {
      walk(new Decoder(value), Scalars::skip);
      return true;
    } catch (MalformedException unknown) {
      return false;
    }
  }

  /** A value as a plain one. Throws {@link MalformedException} if this shape cannot hold it all. */
  public @Nullable Object plain(byte[] value) {
    walk(new Decoder(value), Scalars::skip);
    return PlainValues.read(this, new Decoder(value));
  }

  /**
   * Passes over a value. Throws {@link MalformedException} if this shape cannot hold all of it.
   *
   * @param scalars passes over each value that has no parts
   */
  public void walk(Decoder in, BiConsumer<Kind, Decoder> scalars) {
    walk(in, scalars, false);
  }

  /** The same, but passes over a record's later fields, as a reader does. */
  public void walkKnownFields(Decoder in) {
    walk(in, Scalars::skip, true);
  }

  private void walk(Decoder in, BiConsumer<Kind, Decoder> scalars, boolean skipsLater) {
    switch (kind) {
      case ENUM -> {
        String name = in.getString();
        if (!hasPart(name)) {
          throw new MalformedException(name + " is not one of " + this);
        }
      }
      case RECORD -> {
        int end = Tuples.readEnd(in);
        for (int i = 0; i < parts.size() && Tuples.has(parts.get(i).shape(), in, end); i++) {
          part(i).walk(in, scalars, skipsLater);
        }
        if (skipsLater) {
          Tuples.skipRest(in, end);
        }
        Tuples.checkEnd(in, end);
      }
      case OPTIONAL -> {
        if (in.getBoolean()) {
          part(0).walk(in, scalars, skipsLater);
        }
      }
      case LIST, SET, MAP -> {
        for (int left = in.getCount(); left > 0; left--) {
          parts.forEach(part -> part.shape().walk(in, scalars, skipsLater));
        }
      }
      default -> scalars.accept(kind, in);
    }
  }

  public void encode(Encoder out) {
    out.putVar(kind.ordinal()).putVar(parts.size());
    parts.forEach(part -> part.shape().encode(out.putString(part.name())));
  }

  public static Shape decode(Decoder in, int depth) {
    if (depth > 2 * MAX_DEPTH) {
      throw new MalformedException("types are nested too deeply");
    }
    Kind kind = Records.choose(Kind.values(), in.getVarInt());
    List<Field> parts = new ArrayList<>();
    for (int left = in.getCount(); left > 0; left--) {
      parts.add(new Field(in.getString(), decode(in, depth + 1)));
    }
    return new Shape(kind, List.copyOf(parts));
  }

  @Override
  public String toString() {
    String name = kind.name().toLowerCase(Locale.ROOT);
    return switch (kind) {
      case ENUM -> parts.stream().map(Field::name).collect(Collectors.joining("|", "(", ")"));
      case RECORD ->
          parts.stream()
              .map(part -> part.shape() + " " + part.name())
              .collect(Collectors.joining(", ", "{", "}"));
      case OPTIONAL, LIST, SET -> name + "<" + part(0) + ">";
      case MAP -> name + "<" + part(0) + ", " + part(1) + ">";
      default -> name;
    };
  }
}
