package dev.understudy.service.schema;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.Versions;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster must remember of all the code that has run on its data. It is part of the enabled
 * schema, so that it lasts through a rebuild of the managers and through a backup.
 *
 * @param versions of that code, as far as it had any
 * @param codecs those of each version that has one which is not enabled. It may have written rows.
 * @param writes those that are not enabled, of each version whose timers or messages may name them
 * @param earlier what was enabled when the latest upgrade began, if that is known
 * @param withdrawn each version that was the last when a node changed to one before it
 */
public record CodeHistory(
    List<Long> versions,
    List<List<StoredType>> codecs,
    List<Signature> writes,
    @Nullable Earlier earlier,
    List<Long> withdrawn) {
  public static final CodeHistory NONE = new CodeHistory(List.of(), List.of(), List.of());

  CodeHistory(List<Long> versions, List<List<StoredType>> codecs, List<Signature> writes) {
    this(versions, codecs, writes, null, List.of());
  }

  /** A schema that covers all that this cluster's primaries have logged through a term. */
  public record Earlier(long throughTerm, Schema schema) {}

  CodeHistory after(@Nullable Earlier other) {
    return new CodeHistory(versions, codecs, writes, other, withdrawn);
  }

  CodeHistory withdrawing(List<Long> more) {
    return new CodeHistory(versions, codecs, writes, earlier, union(withdrawn, more));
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

  /** The latest version that a node has been admitted with, and none has left, if there is one. */
  public long current() {
    List<Long> kept = versions.stream().filter(each -> !withdrawn.contains(each)).toList();
    return kept.isEmpty() ? Versions.UNNAMED : kept.get(kept.size() - 1);
  }

  public boolean isCurrent(long version) {
    return version != Versions.UNNAMED && current() == version;
  }

  /** That of one node's code. */
  static CodeHistory of(Schema node) {
    List<Long> own = node.version() == Versions.UNNAMED ? List.of() : List.of(node.version());
    return new CodeHistory(
        own,
        node.usesStore() ? List.of(Schemas.codecsOf(node)) : List.of(),
        node.usesStore() && (node.hasTimers() || node.hasOutbox())
            ? node.methods().stream().filter(Signature::write).toList()
            : List.of());
  }

  CodeHistory and(CodeHistory other) {
    return new CodeHistory(
            union(versions, other.versions),
            union(codecs, other.codecs),
            union(writes, other.writes))
        .withdrawing(union(withdrawn, other.withdrawn));
  }

  private static <T> List<T> union(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }

  boolean hasLastPart() {
    return !writes.isEmpty() || earlier != null || !withdrawn.isEmpty();
  }

  /** It stands at the schema's end, where release 0.5 passes over it. */
  void encodeLastPart(Encoder out, boolean isFollowed) {
    Signature.encodeAll(writes, out);
    // Release 0.6 lists here the versions whose load it checks. This leaves that to each of its
    // nodes.
    out.putVar(0).putBoolean(false);
    if (earlier != null) {
      out.putBoolean(true).putLong(earlier.throughTerm).putBytes(earlier.schema.encode());
    } else if (isFollowed || !withdrawn.isEmpty()) {
      out.putBoolean(false);
    }
    if (isFollowed || !withdrawn.isEmpty()) {
      out.putVar(withdrawn.size());
      withdrawn.forEach(out::putLong);
    }
  }

  CodeHistory withLastPart(Decoder in, boolean mayNest) {
    List<Signature> called = in.remaining() > 0 ? Signature.decodeAll(in) : List.of();
    var unusedCheckedVersions = versionsIn(in);
    in.skip(Math.min(1, in.remaining()));
    Earlier before = in.remaining() > 0 && in.getBoolean() ? earlierIn(in, mayNest) : null;
    return new CodeHistory(versions, codecs, called, before, versionsIn(in));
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
        List.of());
  }
}
