package dev.understudy.service;

import dev.understudy.api.Codec;
import dev.understudy.api.Eraser;
import dev.understudy.api.Events;
import dev.understudy.api.HeapState;
import dev.understudy.api.KeepFor;
import dev.understudy.api.Meters;
import dev.understudy.api.Outbox;
import dev.understudy.api.Setting;
import dev.understudy.api.Store;
import dev.understudy.api.Timers;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.service.call.Invoker;
import dev.understudy.service.call.LaterCall;
import dev.understudy.service.encoding.JavaType;
import dev.understudy.service.encoding.JavaTypes;
import dev.understudy.service.encoding.PlainValues;
import dev.understudy.service.encoding.ValueCodec;
import dev.understudy.service.schema.RowGuard;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Shape;
import dev.understudy.service.schema.StoredType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Modifier;
import java.lang.reflect.Parameter;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.time.Clock;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Makes instances of a service's class, giving its constructor what it asks for. */
final class ServiceFactory {
  private final Class<?> type;
  private final Invoker constructor;
  private final List<Function<Offers, @Nullable Object>> sources = new ArrayList<>();
  private final BitSet areSettings = new BitSet();
  private final Map<String, Schema.Choice> choices = new TreeMap<>();
  private final List<StoredType> codecs = new ArrayList<>();
  private boolean usesStore;
  private boolean usesContext;
  private long keepMillis;

  /** Its parameters that make later calls. */
  private final List<ParameterizedType> callers = new ArrayList<>(0);

  /** Whose codecs a call gets: this build's, those of release 0.4, or those from before that. */
  enum Rules {
    PRESENT,
    RELEASED,
    EARLIER
  }

  private record Offers(
      Surroundings around,
      Store store,
      Eraser eraser,
      WriteContext context,
      RowGuard guard,
      Supplier<Rules> rules) {
    Timers<?> timers(ParameterizedType asked) {
      return new ServiceTimers(around.name(), callsOf(asked), store, context);
    }

    Outbox<?> outbox(ParameterizedType asked) {
      return new ServiceOutbox(callsOf(asked), store, context);
    }

    private LaterCall callsOf(ParameterizedType asked) {
      return new LaterCall(around.contractOf(asked.getActualTypeArguments()[0]), guard);
    }
  }

  ServiceFactory(Class<?> type, Map<String, String> settings) {
    this.type = type;
    Constructor<?> chosen = constructorOf(type);
    for (Parameter parameter : chosen.getParameters()) {
      areSettings.set(sources.size(), parameter.isAnnotationPresent(Setting.class));
      sources.add(sourceOf(parameter, settings));
    }
    for (String name : new TreeSet<>(settings.keySet())) {
      if (!choices.containsKey(name)) {
        throw mistake("has no setting '" + name + "'; it has " + choices.keySet());
      }
    }
    constructor = Invoker.of(chosen);
  }

  private Constructor<?> constructorOf(Class<?> type) {
    if (Modifier.isAbstract(type.getModifiers())) {
      throw mistake("cannot be made. Name the class that implements it");
    }
    Constructor<?>[] all = type.getDeclaredConstructors();
    Constructor<?>[] candidates = all.length == 1 ? all : type.getConstructors();
    if (candidates.length != 1) {
      throw mistake("must have one constructor, or one public one, so that the choice is clear");
    }
    return candidates[0];
  }

  private Function<Offers, @Nullable Object> sourceOf(
      Parameter parameter, Map<String, String> settings) {
    Class<?> wanted = parameter.getType();
    Setting setting = parameter.getAnnotation(Setting.class);
    if (setting != null) {
      JavaType javaType = JavaTypes.of(parameter.getAnnotatedType());
      byte[] value = choose(setting, javaType.shape(), settings);
      return offers -> javaType.reader().read(new Decoder(value));
    } else if (wanted == Store.class) {
      usesStore = true;
      return Offers::store;
    } else if (wanted == Eraser.class) {
      if (HeapState.class.isAssignableFrom(type)) {
        throw mistake(
            "cannot have an Eraser, since nothing tells what in a HeapState belongs to which key. A KeyState can");
      }
      return Offers::eraser;
    } else if (wanted == Codec.class
        && parameter.getAnnotatedType() instanceof AnnotatedParameterizedType generic) {
      AnnotatedType value = generic.getAnnotatedActualTypeArguments()[0];
      JavaType stored = JavaTypes.ofCodec(value);
      JavaType released = JavaTypes.of(value);
      JavaType earlier = JavaTypes.ofEarlierCodec(value);
      codecs.add(new StoredType(value.getType().getTypeName(), stored.shape()));
      return offers ->
          new ValueCodec(
              () ->
                  switch (offers.rules.get()) {
                    case PRESENT -> stored;
                    case RELEASED -> released;
                    case EARLIER -> earlier;
                  },
              offers.guard);
    } else if (wanted == Clock.class || wanted == InstantSource.class) {
      usesContext = true;
      return offers -> offers.context.clock();
    } else if (wanted == Meters.class) {
      return offers -> new ServiceMeters();
    } else if (wanted == RandomGenerator.class) {
      usesContext = true;
      return Offers::context;
    } else if (wanted == Timers.class
        && parameter.getParameterizedType() instanceof ParameterizedType generic) {
      usesContext = true;
      callers.add(generic);
      codecs.add(StoredType.TIMERS);
      return offers -> offers.timers(generic);
    } else if (wanted == Events.class
        && parameter.getAnnotatedType() instanceof AnnotatedParameterizedType generic) {
      return eventsOf(generic.getAnnotatedActualTypeArguments()[0], parameter);
    } else if (wanted == Outbox.class
        && parameter.getParameterizedType() instanceof ParameterizedType generic) {
      usesContext = true;
      callers.add(generic);
      codecs.add(StoredType.OUTBOX);
      return offers -> offers.outbox(generic);
    }
    throw mistake(
        "asks for a "
            + wanted.getName()
            + ". Its constructor may take a Store, a Codec<T>, Events<E>, Timers<S>, an Outbox<S>,"
            + " an Eraser, Meters, a Clock, a"
            + " RandomGenerator and values marked @Setting; a nested class must be static");
  }

  private Function<Offers, @Nullable Object> eventsOf(AnnotatedType event, Parameter parameter) {
    if (codecs.stream().anyMatch(StoredType::isEvents)) {
      throw mistake("may ask for Events only once");
    }
    usesContext = true;
    JavaType stored = JavaTypes.ofCodec(event);
    codecs.add(new StoredType(StoredType.EVENTS, stored.shape()));
    keepMillis = ServiceEvents.keepMillisOf(parameter.getAnnotation(KeepFor.class));
    return offers ->
        new ServiceEvents(
            stored, offers.around.keepMillis(), offers.store, offers.context, offers.guard);
  }

  private byte[] choose(Setting setting, Shape shape, Map<String, String> settings) {
    String text = settings.getOrDefault(setting.name(), setting.orElse());
    try {
      byte[] value = encode(shape, text);
      // Nodes compare the text, so 0100 and 100 must come out the same.
      Object plain = PlainValues.read(shape, new Decoder(value));
      String usual = plain instanceof Map || plain instanceof List ? text : String.valueOf(plain);
      boolean isDefault = Arrays.equals(value, encode(shape, setting.orElse()));
      choices.put(setting.name(), new Schema.Choice(setting.name(), usual, isDefault));
      return value;
    } catch (IllegalArgumentException bad) {
      throw mistake("cannot take that " + setting.name() + ": " + bad.getMessage());
    }
  }

  private static byte[] encode(Shape shape, String text) {
    Encoder out = new Encoder(16);
    PlainValues.write(shape, PlainValues.fromText(shape, text), out);
    return out.toBytes();
  }

  private IllegalArgumentException mistake(String text) {
    return new IllegalArgumentException(type.getName() + " " + text + ".");
  }

  Class<?> type() {
    return type;
  }

  boolean usesStore() {
    return usesStore;
  }

  /** For how long its events are kept, or 0 if it has none. */
  long keepMillis() {
    return keepMillis;
  }

  void requireLaterCallsOf(Class<?> own, Collection<Class<?>> hosted) {
    for (ParameterizedType caller : callers) {
      Type target = caller.getActualTypeArguments()[0];
      if (caller.getRawType() == Timers.class && !target.equals(own)) {
        throw mistake("may ask only for Timers<" + own.getSimpleName() + ">");
      } else if (hosted.stream().noneMatch(target::equals)) {
        throw mistake(
            "may ask only for %s. To reach %s, host its class too, with another --service"
                .formatted(
                    hosted.stream()
                        .map(each -> "Outbox<" + each.getSimpleName() + ">")
                        .collect(Collectors.joining(" or ")),
                    target.getTypeName()));
      }
    }
  }

  /** Whether the service asks for a clock, random numbers, timers or an outbox. */
  boolean usesContext() {
    return usesContext;
  }

  List<Schema.Choice> choices() {
    return List.copyOf(choices.values());
  }

  List<StoredType> codecs() {
    return codecs.stream().distinct().toList();
  }

  /** An instance, with what its constructor was given besides its settings. */
  record Made(Object instance, List<Object> offered) {}

  Made create(
      Surroundings around,
      Store store,
      Eraser eraser,
      WriteContext context,
      RowGuard guard,
      Supplier<Rules> rules) {
    Offers offers = new Offers(around, store, eraser, context, guard, rules);
    Object[] arguments = sources.stream().map(source -> source.apply(offers)).toArray();
    List<Object> offered = new ArrayList<>(arguments.length);
    for (int i = 0; i < arguments.length; i++) {
      if (!areSettings.get(i)) {
        offered.add(arguments[i]);
      }
    }
    try (ContextLoader unused = new ContextLoader(type.getClassLoader())) {
      return new Made(
          Objects.requireNonNull(constructor.invokeUnchecked(null, arguments)), offered);
    }
  }
}
