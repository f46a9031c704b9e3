package dev.understudy.service.encoding;

import dev.understudy.api.Text;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.service.call.Invoker;
import dev.understudy.service.schema.Field;
import dev.understudy.service.schema.Shape;
import dev.understudy.service.schema.Shape.Kind;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Derives encodings from declared types. */
public final class JavaTypes {
  private static final List<Class<?>> LISTS = List.of(List.class, ArrayList.class);
  private static final List<Class<?>> SETS =
      List.of(Set.class, SortedSet.class, NavigableSet.class, TreeSet.class);
  private static final List<Class<?>> MAPS =
      List.of(Map.class, SortedMap.class, NavigableMap.class, TreeMap.class);

  private static final JavaTypes COMPUTED = new JavaTypes(Use.COMPUTED);
  private static final JavaTypes WITH_TEXTS = new JavaTypes(Use.OVERLOAD_RESULT);
  private static final JavaTypes ARGUMENTS = new JavaTypes(Use.ARGUMENT);
  private static final JavaTypes STORED = new JavaTypes(Use.ROW);
  private static final JavaTypes SAVED = new JavaTypes(Use.STATE);
  private static final JavaTypes EARLIER = new JavaTypes(Use.EARLIER_RELEASE);
  private static final JavaTypes EARLIER_STORED = new JavaTypes(Use.EARLIER_ROW);

  private final Use use;
  private final ScalarWriter scalars;

  /** Comes before each item of a collection is read. */
  private final Runnable check;

  enum Use {
    COMPUTED,
    OVERLOAD_RESULT,
    ARGUMENT,
    ROW,
    STATE,
    EARLIER_RELEASE,
    EARLIER_ROW
  }

  private interface ScalarWriter {
    void write(Kind kind, Object value, Encoder out);
  }

  private JavaTypes(Use use) {
    this(use, () -> {});
  }

  private JavaTypes(Use use, Runnable check) {
    this.use = use;
    this.check = check;
    scalars =
        use == Use.ARGUMENT || use == Use.EARLIER_ROW ? Scalars::writeArgument : Scalars::write;
  }

  /** Throws {@link IllegalArgumentException}, saying what to use instead. */
  public static JavaType of(AnnotatedType type) {
    return COMPUTED.of(type, 0);
  }

  /** The same for a result that may have a {@link Text} wherever it could have a string. */
  public static JavaType withTexts(AnnotatedType type) {
    return WITH_TEXTS.of(type, 0);
  }

  /** The same for what callers send, which has limits. */
  public static JavaType ofArgument(AnnotatedType type) {
    return ARGUMENTS.of(type, 0);
  }

  /** The same, with a check that may end the reading of a collection by throwing. */
  public static JavaType ofArgument(AnnotatedType type, Runnable check) {
    return new JavaTypes(Use.ARGUMENT, check).of(type, 0);
  }

  /** The same for rows, whose shape lists constants in the order by which sets are written. */
  public static JavaType ofCodec(AnnotatedType type) {
    return STORED.of(type, 0);
  }

  /** The same for what a service saves. */
  public static JavaType ofState(AnnotatedType type) {
    return SAVED.of(type, 0);
  }

  /** The same as earlier releases had it, for which 1.0 and 1.00 were one key. */
  public static JavaType ofEarlierRelease(AnnotatedType type) {
    return EARLIER.of(type, 0);
  }

  /** The same for their codecs, which also had the limits of callers. */
  public static JavaType ofEarlierCodec(AnnotatedType type) {
    return EARLIER_STORED.of(type, 0);
  }

  private JavaType of(AnnotatedType type, int depth) {
    if (depth > Shape.MAX_DEPTH) {
      throw new IllegalArgumentException(
          type.getType().getTypeName()
              + " contains itself or is nested too deeply. Use a flat list");
    }
    JavaType bare = withoutNull(type, depth + 1);
    return isMarkedNullable(type) && !bare.shape().isOptional() ? nullable(bare) : bare;
  }

  /** The mark may be of any package. */
  public static boolean isMarkedNullable(AnnotatedElement element) {
    return Arrays.stream(element.getAnnotations())
        .anyMatch(mark -> mark.annotationType().getSimpleName().equals("Nullable"));
  }

  private JavaType withoutNull(AnnotatedType annotated, int depth) {
    if (annotated.getType() instanceof Class<?> type) {
      Kind kind = Scalars.kindOf(type);
      if (kind != null) {
        return JavaType.of(
            Shape.of(kind),
            (value, out) -> scalars.write(kind, value, out),
            use == Use.EARLIER_ROW
                ? in -> Scalars.readAsEarlier(kind, in)
                : in -> Scalars.read(kind, in));
      } else if (type == Text.class && use == Use.OVERLOAD_RESULT) {
        return JavaType.ofText();
      } else if (type.isEnum()) {
        return enumeration(type);
      } else if (type.isRecord()) {
        return record(type, depth);
      }
    } else if (annotated instanceof AnnotatedParameterizedType generic) {
      Class<?> type = (Class<?>) ((ParameterizedType) generic.getType()).getRawType();
      AnnotatedType[] arguments = generic.getAnnotatedActualTypeArguments();
      if (type == Optional.class) {
        return optional(of(arguments[0], depth));
      } else if (LISTS.contains(type)) {
        return list(of(arguments[0], depth));
      } else if (SETS.contains(type)) {
        return new KeyedTypes(sortable(arguments[0], depth), use, type != Set.class, check).set();
      } else if (MAPS.contains(type)) {
        return new KeyedTypes(sortable(arguments[0], depth), use, type != Map.class, check)
            .mapTo(of(arguments[1], depth));
      }
    }
    throw new IllegalArgumentException(
        annotated.getType().getTypeName()
            + " is not supported. Use a primitive, String, byte[], BigDecimal, UUID, Instant, an"
            + " enum, a record without type parameters, or a List, Set, Map or Optional of these");
  }

  private JavaType sortable(AnnotatedType annotated, int depth) {
    // Only strings can be sorted.
    JavaType key = (use == Use.OVERLOAD_RESULT ? COMPUTED : this).of(annotated, depth);
    return switch (key.shape().kind()) {
      case BYTES, RECORD, OPTIONAL, LIST, SET, MAP ->
          throw new IllegalArgumentException(
              annotated.getType().getTypeName()
                  + " cannot be the key of a Map or the item of a Set. Use a String, a number or"
                  + " an enum there, or use a List");
      default -> key;
    };
  }

  private static JavaType nullable(JavaType item) {
    return new JavaType(
        Shape.of(Kind.OPTIONAL, item.shape()),
        (value, out) -> {
          out.putBoolean(value != null);
          if (value != null) {
            item.writer().write(value, out);
          }
        },
        in -> in.getBoolean() ? item.reader().read(in) : null,
        null);
  }

  private static JavaType optional(JavaType item) {
    JavaType nullable = nullable(item);
    return new JavaType(
        nullable.shape(),
        (value, out) ->
            nullable.writer().write(value instanceof Optional<?> o ? o.orElse(null) : value, out),
        in -> Optional.ofNullable(nullable.reader().read(in)),
        Optional.empty());
  }

  private JavaType enumeration(Class<?> type) {
    Map<String, Object> constants = use == Use.ROW ? new LinkedHashMap<>() : new TreeMap<>();
    for (Object constant : type.getEnumConstants()) {
      constants.put(((Enum<?>) constant).name(), constant);
    }
    List<Field> names = constants.keySet().stream().map(n -> new Field(n, Shape.VOID)).toList();
    return JavaType.of(
        new Shape(Kind.ENUM, names),
        (value, out) -> out.putString(((Enum<?>) value).name()),
        in -> {
          String name = in.getString();
          if (!constants.containsKey(name)) {
            throw new NoSuchConstant(type, name);
          }
          return constants.get(name);
        });
  }

  private JavaType list(JavaType item) {
    return JavaType.of(
        Shape.of(Kind.LIST, item.shape()),
        (value, out) -> {
          Collection<?> items = (Collection<?>) value;
          out.putVar(items.size());
          for (Object each : items) {
            item.writer().write(each, out);
          }
        },
        in -> {
          List<@Nullable Object> items = new ArrayList<>();
          for (int left = in.getCount(); left > 0; left--) {
            check.run();
            items.add(item.reader().read(in));
          }
          return items;
        });
  }

  private JavaType record(Class<?> type, int depth) {
    RecordComponent[] components = type.getRecordComponents();
    JavaType[] types = new JavaType[components.length];
    Invoker[] accessors = new Invoker[components.length];
    List<Field> fields = new ArrayList<>();
    for (int i = 0; i < components.length; i++) {
      types[i] = of(components[i].getAnnotatedType(), depth);
      accessors[i] = Invoker.of(components[i].getAccessor());
      fields.add(new Field(components[i].getName(), types[i].shape()));
    }
    Invoker constructor = Invoker.ofRecord(type);
    return JavaType.of(
        new Shape(Kind.RECORD, List.copyOf(fields)),
        (value, out) -> {
          int start = Tuples.begin(out);
          int end = out.length();
          for (int i = 0; i < types.length; i++) {
            Object field = accessors[i].invokeUnchecked(value, null);
            types[i].writer().write(field, out);
            end = types[i].isAbsent(field) ? end : out.length();
          }
          // Absent fields at its end are left out.
          out.cutAt(end);
          Tuples.finish(out, start);
        },
        in ->
            constructor.invokeUnchecked(null, JavaType.readFields(types, in, Tuples.readEnd(in))));
  }
}
