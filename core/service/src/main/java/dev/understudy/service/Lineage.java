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
 */
public record Lineage(List<Long> versions, List<List<StoredType>> codecs) {
  static final Lineage NONE = new Lineage(List.of(), List.of());

  /** That of one node's code. */
  static Lineage of(Schema node) {
    return new Lineage(
        node.version() == Versions.UNNAMED ? List.of() : List.of(node.version()),
        node.usesStore() ? List.of(Schemas.codecsOf(node)) : List.of());
  }

  Lineage and(Lineage other) {
    return new Lineage(union(versions, other.versions), union(codecs, other.codecs));
  }

  private static <T> List<T> union(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }

  void encode(Encoder out) {
    out.putVar(versions.size());
    versions.forEach(out::putLong);
    out.putVar(codecs.size());
    codecs.forEach(each -> StoredType.encodeAll(each, out));
  }

  static Lineage decode(Decoder in) {
    return new Lineage(
        Stream.generate(in::getLong).limit(in.getCount()).toList(),
        Stream.generate(() -> StoredType.decodeAll(in)).limit(in.getCount()).toList());
  }
}
