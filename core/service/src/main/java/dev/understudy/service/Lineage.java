package dev.understudy.service;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a cluster must remember of all the code that has run on its data. It is part of the enabled
 * schema, so that it lasts through a rebuild of the managers and through a backup.
 *
 * @param versions of that code, as far as it had any
 * @param codecs those of each version that has one which is not enabled. It may have written rows.
 * @param writes those that are not enabled, of each version whose timers or messages may name them
 */
public record Lineage(List<Long> versions, List<List<StoredType>> codecs, List<Signature> writes) {
  static final Lineage NONE = new Lineage(List.of(), List.of(), List.of());

  /** Where a version stands among all that have run. */
  public enum Rank {
    ONLY,
    LATEST,
    SUPERSEDED
  }

  /** Code that is not listed, as that without a version, may follow any other. */
  public Rank rankOf(long version) {
    if (versions.equals(List.of(version))) {
      return Rank.ONLY;
    }
    int position = versions.indexOf(version);
    return position < 0 || position == versions.size() - 1 ? Rank.LATEST : Rank.SUPERSEDED;
  }

  /** That of one node's code. */
  static Lineage of(Schema node) {
    return new Lineage(
        node.version() == Versions.UNNAMED ? List.of() : List.of(node.version()),
        node.usesStore() ? List.of(Schemas.codecsOf(node)) : List.of(),
        node.usesStore() && (node.hasTimers() || node.hasOutbox())
            ? node.methods().stream().filter(Signature::write).toList()
            : List.of());
  }

  Lineage and(Lineage other) {
    return new Lineage(
        union(versions, other.versions), union(codecs, other.codecs), union(writes, other.writes));
  }

  private static <T> List<T> union(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }

  /** Without the writes, which stand at the schema's end. */
  void encode(Encoder out) {
    out.putVar(versions.size());
    versions.forEach(out::putLong);
    out.putVar(codecs.size());
    codecs.forEach(each -> StoredType.encodeAll(each, out));
  }

  static Lineage decode(Decoder in) {
    return new Lineage(
        Stream.generate(in::getLong).limit(in.getCount()).toList(),
        Stream.generate(() -> StoredType.decodeAll(in)).limit(in.getCount()).toList(),
        List.of());
  }
}
