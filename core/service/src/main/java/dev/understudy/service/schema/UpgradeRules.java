package dev.understudy.service.schema;

import dev.understudy.service.Versions;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rules for new code that depend on the code before it, beyond those of {@link Schemas}. */
public final class UpgradeRules {
  private UpgradeRules() {}

  /** Why a node with that schema may not join, or null if it may. */
  public static @Nullable String objection(byte[] nodeSchema, byte[] enabledSchema) {
    String objection = Schemas.objection(nodeSchema, enabledSchema);
    if (objection != null || enabledSchema.length == 0) {
      return objection;
    }
    Schema node = Schema.decode(nodeSchema);
    Schema enabled = Schema.decode(enabledSchema);
    objection = objectionByLineage(node, enabled);
    return objection == null && isNewCode(node, enabled) ? unseenSwap(node, enabled) : objection;
  }

  /** Code without a version may be what has run so far, as under the first releases. */
  private static boolean isNewCode(Schema node, Schema enabled) {
    List<Long> known = enabled.lineage().versions();
    return node.version() != Versions.UNNAMED
        && !known.isEmpty()
        && !known.contains(node.version());
  }

  /** Why a cluster may misread the arguments of saved timers and messages, or null. */
  public static @Nullable String doubtOfSavedCalls(byte[] enabledSchema, byte[] savedSchema) {
    if (savedSchema.length == 0) {
      return null;
    }
    Schema target = Schema.decode(enabledSchema);
    Schema saved = Schema.decode(savedSchema);
    return (saved.hasTimers() || saved.hasOutbox()) && isNewCode(target, saved)
        ? unseenSwap(target, saved)
        : null;
  }

  /** The schema of a node that is given that code, and has kept the version that runs. */
  public static byte[] besideRunningVersion(byte[] nextSchema, byte[] enabledSchema) {
    Schema next = Schema.decode(nextSchema);
    return enabledSchema.length == 0
        ? nextSchema
        : next.withVersions(List.of(next.version(), Schema.decode(enabledSchema).version()))
            .encode();
  }

  /**
   * The schema of a node whose operator says that its code has written the data of an early
   * release. It brings the lineage which that release did not keep.
   */
  public static byte[] vouchedFor(byte[] nodeSchema) {
    Schema node = Schema.decode(nodeSchema);
    return Schemas.codecsOf(node).stream().anyMatch(StoredType::isCodec)
        ? node.withLineage(CodeHistory.of(node)).encode()
        : nodeSchema;
  }

  /** Like {@link #objection}, for code that is known to be new. */
  public static @Nullable String objectionToUpgrade(byte[] nextSchema, byte[] runningSchema) {
    String objection = objection(nextSchema, runningSchema);
    return objection != null
        ? objection
        : unseenSwap(Schema.decode(nextSchema), Schema.decode(runningSchema));
  }

  /** Why a cluster cannot read the rows that were saved under a schema, or null if it can. */
  public static @Nullable String objectionToRestore(byte[] enabledSchema, byte[] savedSchema) {
    String objection = Schemas.objectionToData(enabledSchema, savedSchema);
    return objection != null || savedSchema.length == 0
        ? objection
        : objectionByLineage(Schema.decode(enabledSchema), Schema.decode(savedSchema));
  }

  /**
   * What a cluster could not read if a version that was never enabled in the saved one has stored
   * it, or null. Nothing says whether it has.
   */
  public static @Nullable String lackOfTriedVersion(byte[] enabledSchema, byte[] savedSchema) {
    if (savedSchema.length == 0) {
      return null;
    }
    Schema target = Schema.decode(enabledSchema);
    Schema saved = Schema.decode(savedSchema);
    return Stream.concat(
            triedCodecs(saved).stream()
                .flatMap(
                    each ->
                        unmatched(each, Schemas.codecsOf(target), Shape::isContinuedBy).stream())
                .map(StoredType::toString),
            saved.lineage().writes().stream()
                .filter(each -> isBeyond(each, target))
                .map(each -> "calls of '" + each + "'"))
        .findFirst()
        .orElse(null);
  }

  private static @Nullable String objectionByLineage(Schema node, Schema enabled) {
    List<Signature> stored = enabled.lineage().writes();
    for (Signature called : stored) {
      Signature offered = node.counterpart(called);
      if (offered != null && !stored.contains(offered) && !called.agreesWith(offered)) {
        return "the cluster may hold timers or messages that call '%s', but this node has '%s'. Give the changed method a new name."
            .formatted(called, offered);
      }
    }
    return replacedCodec(node, enabled);
  }

  private static boolean isBeyond(Signature write, Schema enabled) {
    Signature known = enabled.counterpart(write);
    return known == null || (write.agreesWith(known) && !write.equals(write.common(known)));
  }

  private static @Nullable String unseenSwap(Schema node, Schema enabled) {
    for (Signature running :
        Stream.concat(enabled.methods().stream(), enabled.lineage().writes().stream()).toList()) {
      Signature offered = node.counterpart(running);
      if (offered == null) {
        continue;
      }
      boolean isOrderKnown =
          offered.namesParameters() && (running.namesParameters() || node.statesSameOrder());
      if (!isOrderKnown && running.hasParametersOfOneType()) {
        return ("the cluster has '%s' and this node has '%s', so parameters of one type may have"
                + " been swapped. Compile the new version with -parameters or -g%s.")
            .formatted(
                running,
                offered,
                running.namesParameters()
                    ? ""
                    : ", and mark its interface @SameParameterOrder if none has moved");
      }
    }
    return null;
  }

  /**
   * A store service's code writes rows as soon as it runs, long before its codecs are enabled. A
   * node may go back to fewer codecs, but not have another in the place of one.
   */
  private static @Nullable String replacedCodec(Schema node, Schema enabled) {
    List<StoredType> own = ofEnabledServices(Schemas.codecsOf(node), enabled);
    List<List<StoredType>> tried = triedCodecs(enabled);
    if (tried.contains(own) || areEnabled(own, enabled)) {
      return null;
    }
    for (List<StoredType> earlier : tried) {
      List<StoredType> lost = unmatched(earlier, own, UpgradeRules::areRelated);
      if (!lost.isEmpty() && !unmatched(own, earlier, UpgradeRules::areRelated).isEmpty()) {
        return Schemas.lacksCodec(node, lost.get(0));
      }
    }
    return null;
  }

  private static List<List<StoredType>> triedCodecs(Schema enabled) {
    return enabled.lineage().codecs().stream()
        .map(each -> ofEnabledServices(each, enabled))
        .toList();
  }

  /** An added service runs no call until it is enabled, so before that it has stored nothing. */
  private static List<StoredType> ofEnabledServices(List<StoredType> codecs, Schema enabled) {
    return codecs.stream().filter(each -> enabled.services().contains(each.service())).toList();
  }

  private static boolean areRelated(Shape one, Shape other) {
    return one.isContinuedBy(other) || other.isContinuedBy(one);
  }

  private static boolean areEnabled(List<StoredType> codecs, Schema enabled) {
    return unmatched(codecs, Schemas.codecsOf(enabled), Shape::isContinuedBy).isEmpty();
  }

  /** Those of one version's codecs that match none of another's. */
  private static List<StoredType> unmatched(
      List<StoredType> own, List<StoredType> others, BiPredicate<Shape, Shape> match) {
    return own.stream()
        .filter(
            mine ->
                mine.candidates(own, others).stream()
                    .noneMatch(theirs -> match.test(mine.shape(), theirs.shape())))
        .toList();
  }

  /** An enabled schema, with those nodes' schemas in its lineage. */
  public static byte[] noting(byte[] enabledSchema, List<byte[]> nodeSchemas) {
    List<Schema> nodes = nodeSchemas.stream().map(Schema::decode).toList();
    return extended(
        enabledSchema, own -> nodes.stream().map(CodeHistory::of).reduce(own, CodeHistory::and));
  }

  /** An enabled schema, once a node has changed its own. A new node has had an empty one. */
  public static byte[] notingChange(byte[] enabledSchema, byte[] formerSchema, byte[] nextSchema) {
    long version = Schema.decode(nextSchema).version();
    return formerSchema.length > 0 && Schema.decode(formerSchema).version() == version
        ? enabledSchema
        : extended(enabledSchema, codeHistory -> codeHistory.afterChangeTo(version));
  }

  /** Whether a node with that schema can log nothing that the enabled one lacks. */
  public static boolean isAllEnabled(byte[] nodeSchema, byte[] enabledSchema) {
    return Schemas.objection(/* nodeSchema= */ enabledSchema, /* enabledSchema= */ nodeSchema)
        == null;
  }

  /** An enabled schema that notes itself as the {@link CodeHistory.Earlier} one. */
  public static byte[] beforeUpgrade(byte[] enabledSchema, long throughTerm) {
    Schema plain = after(Schema.decode(enabledSchema), null);
    return after(plain, new CodeHistory.Earlier(throughTerm, plain)).encode();
  }

  /** The next schema of the same cluster, whose terms keep their meaning. */
  public static byte[] succeeding(byte[] nextSchema, byte[] enabledSchema) {
    byte[] next = inheriting(nextSchema, enabledSchema);
    CodeHistory.Earlier earlier =
        enabledSchema.length == 0 ? null : Schema.decode(enabledSchema).lineage().earlier();
    return earlier == null ? next : after(Schema.decode(next), earlier).encode();
  }

  private static Schema after(Schema schema, CodeHistory.@Nullable Earlier earlier) {
    return schema.withLineage(schema.lineage().after(earlier));
  }

  /** An enabled schema, with the lineage of another put before its own. */
  public static byte[] inheriting(byte[] enabledSchema, byte[] otherSchema) {
    return otherSchema.length == 0
        ? enabledSchema
        : extended(enabledSchema, Schema.decode(otherSchema).lineage()::and);
  }

  /**
   * The first, unless the second has something that it lacks, with the lineage of both. An empty
   * one has nothing.
   */
  public static byte[] newer(byte[] known, byte[] other) {
    if (Arrays.equals(known, other)) {
      return known;
    }
    return Schemas.objectionToData(known, other) == null
        ? inheriting(known, other)
        : inheriting(other, known);
  }

  private static byte[] extended(byte[] enabledSchema, UnaryOperator<CodeHistory> extension) {
    if (enabledSchema.length == 0) {
      return enabledSchema;
    }
    Schema enabled = Schema.decode(enabledSchema);
    CodeHistory all = extension.apply(enabled.lineage());
    CodeHistory needed =
        new CodeHistory(
                all.versions(),
                all.codecs().stream().filter(each -> !areEnabled(each, enabled)).toList(),
                all.writes().stream().filter(each -> isBeyond(each, enabled)).toList())
            .after(enabled.lineage().earlier())
            .withdrawing(all.withdrawn());
    return needed.equals(enabled.lineage()) ? enabledSchema : enabled.withLineage(needed).encode();
  }
}
