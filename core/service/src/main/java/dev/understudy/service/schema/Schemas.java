package dev.understudy.service.schema;

import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.Versions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rules for running different versions of a service in one cluster. The <i>enabled</i> schema
 * is what every node can run. Logs may hold anything that was ever enabled, so it only grows.
 */
public final class Schemas {
  private static final String HOW_TO_EVOLVE =
      " A new version may add methods, enum constants, and optional fields or parameters at the"
          + " end; it must keep the rest. Put any other change in a method with a new name.";

  /** A version that no code has. */
  private static final long FORGOTTEN = -1;

  private Schemas() {}

  /** What a node lacks of all that is enabled, or null if nothing. An empty one enables nothing. */
  public static @Nullable String objection(byte[] nodeSchema, byte[] enabledSchema) {
    String lack = lack(nodeSchema, enabledSchema);
    if (lack != null || enabledSchema.length == 0) {
      return lack;
    }
    Schema node = Schema.decode(nodeSchema);
    String doubt = doubtOfCodecs(node, Schema.decode(enabledSchema));
    return doubt == null || node.lineage().namesAnyCode()
        ? null
        : "%s. If it is the same, start the node with --set logged_by=%s. Otherwise start it with the jars that the cluster had."
            .formatted(doubt, Versions.name(node.version()));
  }

  /** Why some code may misread what was stored before any release recorded codecs, or null. */
  public static @Nullable String doubtOfCodecs(Schema code, Schema stored) {
    boolean isKnown =
        stored.codecs() != null
            || (stored.usesStore()
                ? !stored.lineage().codecs().isEmpty()
                : stored.version() == Versions.UNNAMED
                    || stored.version() == code.version()
                    || stored.lineage().versions().contains(code.version()));
    List<StoredType> own = codecsOf(code).stream().filter(StoredType::isCodec).toList();
    return isKnown || own.isEmpty()
        ? null
        : "the data is of a release that recorded no codecs, so the service may have stored something else than "
            + own;
  }

  private static @Nullable String lack(byte[] nodeSchema, byte[] enabledSchema) {
    try {
      Schema node = Schema.decode(nodeSchema);
      return enabledSchema.length == 0 ? null : objection(node, Schema.decode(enabledSchema));
    } catch (MalformedException bad) {
      return "the service's schema cannot be read: " + bad.getMessage();
    }
  }

  /**
   * The same for data that was saved under a schema. It needs no particular version of the code.
   */
  public static @Nullable String objectionToData(byte[] nodeSchema, byte[] savedSchema) {
    return lack(
        nodeSchema,
        savedSchema.length == 0
            ? savedSchema
            : Schema.decode(savedSchema).withVersions(List.of()).encode());
  }

  private static @Nullable String objection(Schema node, Schema enabled) {
    if (!enabled.services().stream()
            .map(enabled::nameOf)
            .allMatch(each -> node.serviceNamed(each) != null)
        && !(enabled.addedServices().isEmpty() && node.addedServices().isEmpty())) {
      return "the cluster hosts %s, but this node runs %s. Name each with --service: a service cannot be removed, nor its interface renamed."
          .formatted(enabled.names(), node.names());
    } else if (!node.name().equals(enabled.name()) && !node.addedServices().isEmpty()) {
      return "the cluster's first service is %s, but this node's is %s. Give the --service for %1$s first."
          .formatted(enabled.name(), node.name());
    } else if (!node.name().equals(enabled.name())) {
      return "the cluster hosts %s, but this node runs %s. Choose the service with --service."
          .formatted(enabled.name(), node.name());
    }
    for (Signature needed : enabled.methods()) {
      Signature offered = node.counterpart(needed);
      if (offered == null
          || !needed.equals(needed.common(offered))
          || needed.hasMovedParameter(offered)) {
        return "the cluster has '%s', but this node has %s.%s"
            .formatted(
                needed, offered == null ? "no such method" : "'" + offered + "'", HOW_TO_EVOLVE);
      }
    }
    for (String service : enabled.services()) {
      if (!enabled.state().equals(enabled.state().common(node.state()))
          || (enabled.keyState(service) == null) != (node.keyState(service) == null)) {
        return "the cluster keeps %s, but this node keeps %s.%s"
            .formatted(
                describeState(enabled, service), describeState(node, service), HOW_TO_EVOLVE);
      }
    }
    for (StoredType stored : codecsOf(enabled)) {
      if (shapesFor(stored, enabled, node).noneMatch(stored.shape()::isContinuedBy)) {
        return lacksCodec(node, stored);
      }
    }
    for (Schema.Choice choice : enabled.settings()) {
      String value = node.settingValues().get(choice.name());
      if (value == null) {
        return "the cluster has %s=%s for good, but this node has no such setting. A new version must keep it."
            .formatted(choice.name(), choice.value());
      } else if (!choice.value().equals(value)) {
        return "the cluster has %s=%s for good, but this node has %s. Start it with --setting %s=%s."
            .formatted(choice.name(), choice.value(), value, choice.name(), choice.value());
      }
    }
    for (Schema.Choice choice : node.settings()) {
      if (!choice.isDefault() && !enabled.settingValues().containsKey(choice.name())) {
        return "the cluster was created without the setting %s, so it must keep its default."
            .formatted(choice.name());
      }
    }
    if (!enabled.usesStore()
        && enabled.version() != Versions.UNNAMED
        && !node.versions().contains(enabled.version())) {
      return ("the cluster runs version %s of the service's code until every node has another, and this"
              + " node has never had it. Start it once with the jars of that version, which the"
              + " other nodes keep in versions/%<s of their directories.")
          .formatted(Versions.name(enabled.version()));
    }
    return null;
  }

  private static Stream<Shape> shapesFor(StoredType codec, Schema own, Schema other) {
    return codec.candidates(codecsOf(own), codecsOf(other)).stream().map(StoredType::shape);
  }

  static String lacksCodec(Schema node, StoredType stored) {
    if (stored.equals(StoredType.TIMERS)) {
      return "the cluster may hold timers, but this node's service has none. Keep Timers in its constructor.";
    } else if (stored.equals(StoredType.OUTBOX)) {
      return "the cluster may hold messages, but this node's service has no outbox. Keep Outbox in its constructor.";
    } else if (stored.isService()) {
      return stored.service()
          + " is marked @GroupsAreKeys in the cluster. A new version must keep the mark.";
    }
    if (stored.isEvents()) {
      return ("the cluster may hold events of %s. A new version must keep Events in its constructor,"
              + " and may add only optional fields at the end of their type, and enum constants.")
          .formatted(stored.shape());
    }
    return ("the cluster may hold rows from a Codec of %s, but this node's codecs are %s. A new"
            + " version may add optional fields at the end, and enum constants; it must keep"
            + " the rest, and the order of the constants in a set or among a map's keys. For"
            + " any other change, keep the old Codec in the constructor beside a new one.")
        .formatted(stored, codecsOf(node));
  }

  /**
   * What to enable, given the schemas of all nodes. A heap service moves to a new version as a
   * whole, once every node has it for its own, since only that code has the new methods. A method
   * is internal as soon as one node refuses it.
   */
  public static byte[] toEnable(List<byte[]> nodeSchemas, byte[] enabledSchema) {
    byte[] shared = sharedBy(nodeSchemas, enabledSchema);
    if (nodeSchemas.isEmpty()) {
      return shared;
    }
    Schema plain = Schema.decode(shared);
    Schema marked =
        plain.withInternal(
            nodeSchemas.stream().flatMap(each -> Schema.decode(each).internal().stream()).toList());
    return marked.equals(plain) ? shared : marked.encode();
  }

  private static byte[] sharedBy(List<byte[]> nodeSchemas, byte[] enabledSchema) {
    // A node that was last registered by a release without versions says nothing about them.
    List<Schema> named =
        nodeSchemas.stream()
            .map(Schema::decode)
            .filter(schema -> schema.version() != Versions.UNNAMED)
            .toList();
    if (named.isEmpty()) {
      return nodeSchemas.stream().reduce(Schemas::common).orElse(enabledSchema);
    }
    Schema first = named.get(0);
    if (first.usesStore()) {
      long kept = Schema.decode(enabledSchema).version();
      return commonWith(nodeSchemas, kept == Versions.UNNAMED ? first.version() : kept);
    }
    Schema enabled = Schema.decode(enabledSchema);
    boolean isNew =
        named.stream().allMatch(schema -> schema.version() == first.version())
            && (enabled.version() != first.version()
                || (enabled.codecs() == null
                    && nodeSchemas.stream().allMatch(Schemas::namesCodecs)));
    return isNew ? first.withVersions(List.of(first.version())).encode() : enabledSchema;
  }

  /** Whether nodes with these schemas run one service, with the same settings. */
  public static boolean agree(List<byte[]> nodeSchemas) {
    return nodeSchemas.stream()
            .map(Schema::decode)
            .map(
                schema ->
                    List.of(
                        schema.name(),
                        schema.settings().stream().filter(each -> !each.isDefault()).toList()))
            .distinct()
            .count()
        <= 1;
  }

  /**
   * What rebuilt managers enable if nobody remembers what was. They cannot know which code a store
   * service first had.
   */
  public static byte[] toEnableAnew(List<byte[]> nodeSchemas) {
    return nodeSchemas.stream()
            .map(Schema::decode)
            .anyMatch(schema -> schema.usesStore() && schema.version() != Versions.UNNAMED)
        ? commonWith(nodeSchemas, FORGOTTEN)
        : nodeSchemas.stream().reduce(Schemas::common).orElseThrow();
  }

  private static byte[] commonWith(List<byte[]> nodeSchemas, long version) {
    byte[] common = nodeSchemas.stream().reduce(Schemas::common).orElseThrow();
    return Schema.decode(common).withVersions(List.of(version)).encode();
  }

  private static boolean namesCodecs(byte[] schema) {
    return Schema.decode(schema).codecs() != null;
  }

  static List<StoredType> codecsOf(Schema schema) {
    return Objects.requireNonNullElse(schema.codecs(), List.of());
  }

  private static @Nullable List<StoredType> commonCodecs(Schema one, Schema other) {
    if (one.codecs() == null || other.codecs() == null) {
      return null;
    }
    Set<StoredType> shared = new LinkedHashSet<>();
    for (StoredType mine : codecsOf(one)) {
      for (StoredType theirs : mine.candidates(codecsOf(one), codecsOf(other))) {
        Shape both = mine.shape().common(theirs.shape());
        if (both != null && both.isContinuedBy(theirs.shape())) {
          shared.add(
              mine.name().equals(theirs.name())
                  ? new StoredType(mine.name(), both)
                  : new StoredType("", both).in(mine.service()));
        }
      }
    }
    return List.copyOf(shared);
  }

  private static String describeState(Schema schema, String service) {
    String where = service.isEmpty() ? "" : " of " + service;
    if (schema.keyState(service) != null) {
      return "state " + schema.keyState(service) + " for each key" + where;
    }
    return schema.usesStore() ? "its state in a Store" + where : "state " + schema.state();
  }

  /** What two nodes can both run. It includes any schema to which neither has an objection. */
  public static byte[] common(byte[] first, byte[] second) {
    if (Arrays.equals(first, second)) {
      return first;
    }
    Schema one = Schema.decode(first);
    Schema other = Schema.decode(second);
    List<Signature> methods = new ArrayList<>();
    for (Signature method : one.methods()) {
      Signature counterpart = other.counterpart(method);
      Signature shared = counterpart == null ? null : method.common(counterpart);
      if (shared != null) {
        methods.add(shared);
      }
    }
    Shape state = Objects.requireNonNullElse(one.state().common(other.state()), one.state());
    List<Schema.Choice> settings =
        one.settings().stream()
            .filter(choice -> choice.value().equals(other.settingValues().get(choice.name())))
            .toList();
    return new Schema(one.name(), methods, state, settings, List.of(), commonCodecs(one, other))
        .stating(false, one.groupsAreKeys() && other.groupsAreKeys())
        .encode();
  }
}
