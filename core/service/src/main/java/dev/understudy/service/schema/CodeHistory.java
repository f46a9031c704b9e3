package dev.understudy.service.schema;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.Versions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster must remember of all the code that has run on its data. It is part of the enabled
 * schema, so that it lasts through a rebuild of the managers and through a backup.
 *
 * @param versions of that code, as far as it had any
 * @param codecs those of each version that has one which is not enabled. It may have written rows.
 * @param writes those that are not enabled, of each version whose timers or messages may name them
 * @param checked those versions that came under a release which checks their {@code load}. Others
 *     may migrate without a mark.
 * @param isUnsettled whether an earlier release has written it, and so has left {@code checked} out
 * @param earlier what was enabled when the latest upgrade began, if that is known
 * @param withdrawn each version that was the last when a node changed to one before it
 */
public record CodeHistory(
    List<Long> versions,
    List<List<StoredType>> codecs,
    List<Signature> writes,
    List<Long> checked,
    boolean isUnsettled,
    @Nullable Earlier earlier,
    List<Long> withdrawn) {
  public static final CodeHistory NONE =
      new CodeHistory(List.of(), List.of(), List.of(), List.of());

  public CodeHistory(
      List<Long> versions,
      List<List<StoredType>> codecs,
      List<Signature> writes,
      List<Long> checked) {
    this(versions, codecs, writes, checked, false, null, List.of());
  }

  /** A schema that covers all that this cluster's primaries have logged through a term. */
  public record Earlier(long throughTerm, Schema schema) {}

  CodeHistory after(@Nullable Earlier other) {
    return new CodeHistory(versions, codecs, writes, checked, isUnsettled, other, withdrawn);
  }

  /** With those of its own versions checked too. */
  CodeHistory checking(List<Long> more) {
    List<Long> all = union(checked, more.stream().filter(versions::contains).toList());
    return new CodeHistory(
        versions, codecs, writes, all, isUnsettled && all.isEmpty(), earlier, withdrawn);
  }

  CodeHistory unsettled() {
    return new CodeHistory(versions, codecs, writes, List.of(), true, earlier, withdrawn);
  }

  CodeHistory withdrawing(List<Long> more) {
    return new CodeHistory(
        versions, codecs, writes, checked, isUnsettled, earlier, union(withdrawn, more));
  }

  /**
   * What a node's schema says of a version that the node has never had under an earlier release.
   * Managers of every release keep a node's schema byte for byte.
   */
  public static CodeHistory ofArrival(long version, boolean isChecked) {
    return isChecked ? new CodeHistory(List.of(), List.of(), List.of(), List.of(version)) : NONE;
  }

  /** Where the managers have not said if a version is checked, the first node that had it does. */
  public CodeHistory settledBy(List<Schema> nodes) {
    if (!isUnsettled) {
      return this;
    }
    Map<Long, Boolean> verdicts = new HashMap<>();
    nodes.forEach(node -> verdicts.putIfAbsent(node.version(), node.hasArrivedChecked()));
    return new CodeHistory(
            versions,
            codecs,
            writes,
            versions.stream().filter(each -> verdicts.getOrDefault(each, false)).toList())
        .withdrawing(withdrawn);
  }

  boolean namesAnyCode() {
    return !versions.isEmpty() || !codecs.isEmpty() || !writes.isEmpty();
  }

  /**
   * Whether another version has come after that one. One that returns counts too, since a step back
   * looks like the second try of an upgrade after a hotfix.
   */
  public boolean isSuperseded(long version) {
    return isBeforeTheLast(version) || withdrawn.contains(version);
  }

  private boolean isBeforeTheLast(long version) {
    return versions.contains(version) && last() != version;
  }

  private long last() {
    return versions.get(versions.size() - 1);
  }

  CodeHistory afterChangeTo(long version) {
    return isBeforeTheLast(version) ? withdrawing(List.of(last())) : this;
  }

  /**
   * Whether a version may meet an earlier one's states, and must show that it loses nothing of
   * them.
   */
  public boolean checksLoadsOf(long version) {
    return version != Versions.UNNAMED && versions.indexOf(version) != 0 && !isUnchecked(version);
  }

  /** Whether it has served under a release that let its {@code load} change more. */
  public boolean isUnchecked(long version) {
    return versions.contains(version) && !checked.contains(version);
  }

  /** That of one node's code. */
  static CodeHistory of(Schema node) {
    List<Long> own = node.version() == Versions.UNNAMED ? List.of() : List.of(node.version());
    return new CodeHistory(
        own,
        node.usesStore() ? List.of(Schemas.codecsOf(node)) : List.of(),
        node.usesStore() && (node.hasTimers() || node.hasOutbox())
            ? node.methods().stream().filter(Signature::write).toList()
            : List.of(),
        own);
  }

  CodeHistory and(CodeHistory other) {
    return new CodeHistory(
            union(versions, other.versions),
            union(codecs, other.codecs),
            union(writes, other.writes),
            union(checked, other.checked).stream()
                .filter(each -> !isUnchecked(each) && !other.isUnchecked(each))
                .toList())
        .withdrawing(union(withdrawn, other.withdrawn));
  }

  private static <T> List<T> union(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }

  boolean hasLastPart() {
    return !writes.isEmpty() || !checked.isEmpty() || goesOnAfterChecked();
  }

  private boolean goesOnAfterChecked() {
    return isKnownToCheckNone() || earlier != null || !withdrawn.isEmpty();
  }

  private boolean isKnownToCheckNone() {
    return !isUnsettled && checked.isEmpty() && !versions.isEmpty();
  }

  /** It stands at the schema's end, where e2c9c0e7 passes over it. */
  void encodeLastPart(Encoder out) {
    Signature.encodeAll(writes, out);
    out.putVar(checked.size());
    checked.forEach(out::putLong);
    if (goesOnAfterChecked()) {
      // An empty list looks like padding.
      out.putBoolean(!isUnsettled);
    }
    if (earlier != null) {
      out.putBoolean(true).putLong(earlier.throughTerm).putBytes(earlier.schema.encode());
    } else if (!withdrawn.isEmpty()) {
      out.putBoolean(false);
    }
    if (!withdrawn.isEmpty()) {
      out.putVar(withdrawn.size());
      withdrawn.forEach(out::putLong);
    }
  }

  CodeHistory withLastPart(Decoder in, boolean mayNest) {
    List<Signature> called = in.remaining() > 0 ? Signature.decodeAll(in) : List.of();
    List<Long> listed = versionsIn(in);
    boolean isSettled =
        (in.remaining() > 0 && in.getBoolean()) || versions.isEmpty() || !listed.isEmpty();
    Earlier before = in.remaining() > 0 && in.getBoolean() ? earlierIn(in, mayNest) : null;
    return new CodeHistory(versions, codecs, called, listed, !isSettled, before, versionsIn(in));
  }

  private static List<Long> versionsIn(Decoder in) {
    return Stream.generate(in::getLong).limit(in.remaining() > 0 ? in.getCount() : 0).toList();
  }

  private static Earlier earlierIn(Decoder in, boolean mayNest) {
    if (!mayNest) {
      throw new MalformedException("an earlier schema holds another");
    }
    return new Earlier(in.getLong(), Schema.decode(in.getBytes(), false));
  }

  /** All but the last part. */
  void encode(Encoder out) {
    out.putVar(versions.size());
    versions.forEach(out::putLong);
    out.putVar(codecs.size());
    codecs.forEach(each -> StoredType.encodeAll(each, out));
  }

  static CodeHistory decode(Decoder in) {
    return new CodeHistory(
        Stream.generate(in::getLong).limit(in.getCount()).toList(),
        Stream.generate(() -> StoredType.decodeAll(in)).limit(in.getCount()).toList(),
        List.of(),
        List.of());
  }
}
