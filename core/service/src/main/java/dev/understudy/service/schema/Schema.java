package dev.understudy.service.schema;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.Versions;
import dev.understudy.service.call.CommandHeader;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.service.encoding.Scalars;
import dev.understudy.service.rows.DueIndex;
import dev.understudy.service.schema.Shape.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that replicas of a service must agree on, and all that a tool needs in order to call it.
 *
 * <p>Several services have one schema. The first has its own names, as if it were alone, and is
 * meant wherever a service's name is empty. An <i>added</i> one has its interface's name in front
 * of its methods, settings and stored types.
 *
 * @param name the simple name of the first service's interface
 * @param methods service by service, in the order of their names
 * @param state what the service saves from the heap; void if it uses a store
 * @param versions of a heap service's code: the one to run, then any others that a node keeps. A
 *     store service has one: a node's own, or in the enabled schema the first that any node had.
 *     They are encoded last, where a client need not know of them.
 * @param codecs what the service's codecs store, or null if an earlier release made the schema.
 *     They are encoded among the versions, in whole longs, so that its clients pass over them.
 * @param statesSameOrder whether the interface is marked {@code SameParameterOrder}
 * @param lineage empty, except in an enabled schema and in {@link UpgradeRules#vouchedFor}
 * @param groupsAreKeys whether the class is marked {@code GroupsAreKeys}
 * @param internal the names of the methods that are marked {@code Internal}, in order. They are no
 *     part of a signature, since a version may add or remove the mark.
 */
public record Schema(
    String name,
    List<Signature> methods,
    Shape state,
    List<Choice> settings,
    List<Long> versions,
    @Nullable List<StoredType> codecs,
    boolean statesSameOrder,
    CodeHistory lineage,
    boolean groupsAreKeys,
    List<String> internal) {
  private static final int FORMAT = 1;

  /** Ends the versions, as none of them would be this but by a chance of 2^-64. */
  private static final long CODECS_FOLLOW = 0x31736365646f63L;

  /**
   * The same, for the last four components. It comes after any codecs, where clients stop reading.
   */
  private static final long LINEAGE_FOLLOWS = 0x316567616e696cL;

  /** Too short to name a method. */
  private static final byte[] QUESTION = {'?', 'm', 'e'};

  public Schema(String name, List<Signature> methods, Shape state, List<Choice> settings) {
    this(name, methods, state, settings, List.of(), null);
  }

  public Schema(
      String name,
      List<Signature> methods,
      Shape state,
      List<Choice> settings,
      List<Long> versions,
      @Nullable List<StoredType> codecs) {
    this(
        name,
        methods,
        state,
        settings,
        versions,
        codecs,
        false,
        CodeHistory.NONE,
        false,
        List.of());
  }

  /** The command of a read that a node answers itself, with the schema of its own code. */
  public static byte[] question() {
    return QUESTION.clone();
  }

  public static boolean isQuestion(byte[] command) {
    return Arrays.equals(command, QUESTION);
  }

  public Schema withVersions(List<Long> kept) {
    return new Schema(
        name,
        methods,
        state,
        settings,
        List.copyOf(kept),
        codecs,
        statesSameOrder,
        lineage,
        groupsAreKeys,
        internal);
  }

  public Schema withLineage(CodeHistory known) {
    return new Schema(
        name,
        methods,
        state,
        settings,
        versions,
        codecs,
        statesSameOrder,
        known,
        groupsAreKeys,
        internal);
  }

  public Schema stating(boolean sameOrder, boolean keysAsGroups) {
    return new Schema(
        name,
        methods,
        state,
        settings,
        versions,
        codecs,
        sameOrder,
        lineage,
        keysAsGroups,
        internal);
  }

  /** With the mark {@code Internal} on just those of its methods that have one of these names. */
  public Schema withInternal(Collection<String> names) {
    List<String> marked =
        methods.stream().map(Signature::name).filter(names::contains).sorted().toList();
    return new Schema(
        name,
        methods,
        state,
        settings,
        versions,
        codecs,
        statesSameOrder,
        lineage,
        groupsAreKeys,
        marked);
  }

  /** Why no client may call that method, or null unless it is marked {@code Internal}. */
  public @Nullable String objectionToCallers(Signature method) {
    return internal.contains(method.name())
        ? fullNameOf(method) + " is @Internal: only messages and timers may call it"
        : null;
  }

  /** The methods that clients may call. */
  public List<Signature> callableMethods() {
    return methods.stream().filter(each -> objectionToCallers(each) == null).toList();
  }

  /** A method's or a setting's name in the schema of all services. */
  public static String qualified(String service, String name) {
    return service.isEmpty() ? name : service + "." + name;
  }

  /** With another service, whose methods have their qualified names already. */
  public Schema adding(Schema added) {
    Stream<Choice> choices =
        added.settings.stream()
            .map(own -> new Choice(qualified(added.name, own.name), own.value, own.isDefault));
    List<StoredType> stored = new ArrayList<>(Schemas.codecsOf(this));
    stored.add(StoredType.ofService(added.name, added.groupsAreKeys));
    Schemas.codecsOf(added).forEach(own -> stored.add(own.in(added.name)));
    return new Schema(
        name,
        Stream.concat(methods.stream(), added.methods.stream()).toList(),
        state,
        Stream.concat(settings.stream(), choices).toList(),
        versions,
        stored.stream().distinct().toList(),
        statesSameOrder || added.statesSameOrder,
        lineage,
        groupsAreKeys,
        Stream.concat(internal.stream(), added.internal.stream()).sorted().toList());
  }

  /** The names of the services beside the first. */
  public List<String> addedServices() {
    return Schemas.codecsOf(this).stream()
        .filter(StoredType::isService)
        .map(StoredType::service)
        .toList();
  }

  /** The empty name of the first service, and those. */
  public List<String> services() {
    return Stream.concat(Stream.of(""), addedServices().stream()).toList();
  }

  /** The simple name of that service's interface. */
  public String nameOf(String service) {
    return service.isEmpty() ? name : service;
  }

  /** The names of all interfaces, for messages. */
  public String names() {
    return String.join(", ", services().stream().map(this::nameOf).toList());
  }

  /** The service whose interface has that simple name, or null if there is none. */
  public @Nullable String serviceNamed(String simpleName) {
    return services().stream()
        .filter(each -> nameOf(each).equals(simpleName))
        .findAny()
        .orElse(null);
  }

  public String serviceOf(Signature method) {
    return serviceIn(method.name(), addedServices());
  }

  /**
   * The one of those services that a {@linkplain #qualified qualified} name is of, or the first.
   */
  public static String serviceIn(String name, Collection<String> added) {
    String front = name.substring(0, Math.max(0, name.indexOf('.')));
    return added.contains(front) ? front : "";
  }

  /** As {@code INTERFACE.METHOD}, also in the first service. */
  public String fullNameOf(Signature method) {
    return serviceOf(method).isEmpty() ? qualified(name, method.name()) : method.name();
  }

  /** Whether that service's class is marked {@code GroupsAreKeys}. */
  public boolean groupsAreKeysIn(String service) {
    return service.isEmpty()
        ? groupsAreKeys
        : Schemas.codecsOf(this).stream()
            .anyMatch(each -> each.saysGroupsAreKeys() && each.service().equals(service));
  }

  /** Whether the nodes take commands from {@link TypedMethod#statingItsResults}. */
  public boolean takesStatedResults() {
    return codecs != null;
  }

  public boolean usesStore() {
    return state.equals(Shape.VOID);
  }

  /** Whether that is known without a look at the rows. */
  public boolean hasOnlyRowsOfKeys() {
    return services().stream().allMatch(each -> groupsAreKeysIn(each) || keyState(each) != null);
  }

  /** For whatever needs to know what a key owns, in a service that does not use a store. */
  public String sharedStateComplaint() {
    return name
        + " keeps one HeapState for all keys of a partition, so nothing tells what belongs to which key. A KeyState would";
  }

  /** The same in one that has groups of its own, which are not known to be keys. */
  public String sharedRowsComplaint(String service) {
    return nameOf(service)
        + " keeps rows with Store.rows, so nothing tells which key they belong to. If each group"
        + " is named by its key, mark the class @GroupsAreKeys. Otherwise use Store.own";
  }

  /** Whether a partition may have anything in its {@link DueIndex}. */
  public boolean hasDueWork() {
    return hasTimers() || hasOutbox() || hasEvents();
  }

  public boolean hasTimers() {
    return mayHold(StoredType.TIMERS::equals);
  }

  public boolean hasEvents() {
    return mayHold(StoredType::isEvents);
  }

  public boolean hasEventsIn(String service) {
    return mayHold(each -> each.isEvents() && each.service().equals(service));
  }

  public boolean hasOutbox() {
    return mayHold(StoredType.OUTBOX::equals);
  }

  /** What one node's version has stored stays when that version is withdrawn. */
  private boolean mayHold(Predicate<StoredType> kind) {
    return everStored().anyMatch(kind);
  }

  public Stream<StoredType> everStored() {
    return Stream.concat(Stream.of(Schemas.codecsOf(this)), lineage.codecs().stream())
        .flatMap(List::stream);
  }

  public boolean hasKeyState() {
    return Schemas.codecsOf(this).stream().anyMatch(StoredType::isKeyState);
  }

  /** What each key saves, or null unless that service is a {@code KeyState}. */
  public @Nullable Shape keyState(String service) {
    return codecs == null
        ? null
        : codecs.stream()
            .filter(each -> each.isKeyState() && each.service().equals(service))
            .map(StoredType::shape)
            .findAny()
            .orElse(null);
  }

  /** The version of the code to run. */
  public long version() {
    return versions.isEmpty() ? Versions.UNNAMED : versions.get(0);
  }

  /** The value of a setting, and whether it is the one that the service takes if none is given. */
  public record Choice(String name, String value, boolean isDefault) {}

  /**
   * The method of that name, or {@linkplain #fullNameOf full name}. Otherwise it throws, and the
   * message lists those that there are.
   */
  public Signature method(String wanted) {
    for (Signature method : methods) {
      if (method.name().equals(wanted)) {
        return method;
      }
    }
    for (Signature method : methods) {
      if (fullNameOf(method).equalsIgnoreCase(wanted)) {
        return method;
      }
    }
    throw new IllegalArgumentException(
        "%s has no method %s; it has %s"
            .formatted(
                addedServices().isEmpty() ? name : "the cluster",
                Scalars.quote(wanted),
                String.join(
                    ", ",
                    methods.stream()
                        .map(addedServices().isEmpty() ? Signature::name : this::fullNameOf)
                        .toList())));
  }

  /**
   * The key that calls mean by a text. Where all keys are numbers, 00042 is 42, and a text that is
   * no number throws {@link IllegalArgumentException}.
   */
  public String keySpelled(String text) {
    boolean mayBeText =
        methods.stream()
            .anyMatch(
                each -> each.parameters().get(each.keyPosition()).shape().kind() == Kind.STRING);
    return mayBeText || methods.isEmpty() ? text : Scalars.parse(Kind.LONG, text).toString();
  }

  /** Throws {@link IllegalArgumentException} for a text that no stored key can equal. */
  public void requireUsualSpelling(String key) {
    String usual = keySpelled(key);
    if (!usual.equals(key)) {
      throw new IllegalArgumentException(
          "the keys of %s are numbers, so write %s as %s"
              .formatted(name, Scalars.quote(key), usual));
    }
  }

  /** The method that a command calls. */
  public Signature methodOf(byte[] command) {
    return methods.get(positionOf(CommandHeader.read(new Decoder(command))));
  }

  /** What a command has that this schema lacks, or null if there is nothing. */
  public @Nullable String unknownIn(byte[] command) {
    try {
      new SchemaGate(this, 1).requireKnown(command, 0, command.length);
      return null;
    } catch (MalformedException unknown) {
      return String.valueOf(unknown.getMessage());
    }
  }

  /** Why nodes refuse a call while this schema is the enabled one, or null if they take it. */
  public @Nullable String objectionTo(byte[] command, boolean write) {
    return new SchemaGate(this, 1).objection(command, write, 0);
  }

  public int positionOf(CommandHeader commandHeader) {
    for (int i = 0; i < methods.size(); i++) {
      if (methods.get(i).id() == commandHeader.methodId()) {
        return i;
      }
    }
    throw new MalformedException("the method is not known");
  }

  /** The version here of another schema's method, if there is one. */
  public @Nullable Signature counterpart(Signature other) {
    return methods.stream().filter(own -> own.name().equals(other.name())).findAny().orElse(null);
  }

  /** The values of the settings, by name. */
  public Map<String, String> settingValues() {
    Map<String, String> values = new TreeMap<>();
    settings.forEach(choice -> values.put(choice.name(), choice.value()));
    return values;
  }

  public byte[] encode() {
    Encoder out = new Encoder(256).putVar(FORMAT).putString(name);
    Signature.encodeAll(methods, out);
    state.encode(out);
    out.putVar(settings.size());
    for (Choice choice : settings) {
      out.putString(choice.name()).putString(choice.value()).putBoolean(choice.isDefault());
    }
    versions.forEach(out::putLong);
    int start = out.length();
    if (codecs != null) {
      StoredType.encodeAll(codecs, out.putLong(CODECS_FOLLOW));
      padToWholeLongs(out, start);
    }
    boolean hasInternal = !internal.isEmpty();
    if (statesSameOrder || groupsAreKeys || hasInternal || !lineage.equals(CodeHistory.NONE)) {
      lineage.encode(out.putLong(LINEAGE_FOLLOWS).putBoolean(statesSameOrder));
      // Padding reads as false, and other schemas keep their bytes.
      if (groupsAreKeys || hasInternal || lineage.hasLastPart()) {
        out.putBoolean(groupsAreKeys);
      }
      if (hasInternal || lineage.hasLastPart()) {
        lineage.encodeLastPart(out, hasInternal);
      }
      if (hasInternal) {
        out.putVar(internal.size());
        internal.forEach(out::putString);
      }
      padToWholeLongs(out, start);
    }
    return out.toBytes();
  }

  private static void padToWholeLongs(Encoder out, int start) {
    while ((out.length() - start) % Long.BYTES != 0) {
      out.putByte(0);
    }
  }

  /** Throws {@link MalformedException} on bad input. */
  public static Schema decode(byte[] bytes) {
    return decode(bytes, true);
  }

  static Schema decode(byte[] bytes, boolean mayNest) {
    Decoder in = new Decoder(bytes);
    long format = in.getVar();
    if (format != FORMAT) {
      throw new MalformedException("schema format " + format + " is not known");
    }
    String name = in.getString();
    List<Signature> methods = Signature.decodeAll(in);
    Shape state = Shape.decode(in, 0);
    List<Choice> settings = new ArrayList<>();
    for (int left = in.getCount(); left > 0; left--) {
      settings.add(new Choice(in.getString(), in.getString(), in.getBoolean()));
    }
    List<Long> versions = new ArrayList<>();
    List<StoredType> codecs = null;
    boolean statesSameOrder = false;
    boolean groupsAreKeys = false;
    CodeHistory codeHistory = CodeHistory.NONE;
    List<String> internal = List.of();
    while (in.remaining() > 0) {
      long next = in.getLong();
      if (next == CODECS_FOLLOW) {
        codecs = StoredType.decodeAll(in);
        in.skip(in.remaining() % Long.BYTES);
      } else if (next == LINEAGE_FOLLOWS) {
        statesSameOrder = in.getBoolean();
        codeHistory = CodeHistory.decode(in);
        groupsAreKeys = in.remaining() > 0 && in.getBoolean();
        codeHistory = codeHistory.withLastPart(in, mayNest);
        internal =
            Stream.generate(in::getString).limit(in.remaining() > 0 ? in.getCount() : 0).toList();
        // A later release may add more.
        break;
      } else {
        versions.add(next);
      }
    }
    return new Schema(
        name,
        List.copyOf(methods),
        state,
        List.copyOf(settings),
        List.copyOf(versions),
        codecs,
        statesSameOrder,
        codeHistory,
        groupsAreKeys,
        internal);
  }
}
