package dev.understudy.service.schema;

import dev.understudy.service.UnknownConstant;
import dev.understudy.service.UnknownField;
import dev.understudy.service.VersionGap;
import dev.understudy.service.encoding.NoSuchConstant;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an instance from rewriting a row without the fields that a later version gave it. Two
 * versions run side by side during an upgrade.
 */
public final class RowGuard {
  /** It is known by its identity, since a service's own exception may take no note. */
  public @Nullable RuntimeException recordsRefusal;

  /** The records in the rows of which the instance has read only a part, on any thread. */
  private final Set<List<String>> readInPart = Collections.synchronizedSet(new HashSet<>(0));

  /** Spares most calls that set and its lock. */
  private volatile boolean anyReadInPart;

  private boolean isWriting;

  /** What drops the running call, even if the service has caught it. */
  private volatile @Nullable VersionGap gap;

  private boolean repeatsRelease;

  /** From now on calls must end as they did in the release that logged them. */
  public void onRepeatingRelease() {
    repeatsRelease = true;
  }

  public void onUnknown(NoSuchConstant constant) {
    if (!repeatsRelease) {
      throw noted(new UnknownConstant(String.valueOf(constant.getMessage())));
    }
  }

  private VersionGap noted(VersionGap met) {
    gap = met;
    return met;
  }

  /** Comes after each call, however that has ended. */
  public void requireNoGap() {
    recordsRefusal = null;
    VersionGap met = gap;
    if (met != null) {
      gap = null;
      throw met;
    }
  }

  /** If so, the instance's fields may hold a row that lacks something. */
  public boolean hasReadInPart() {
    return anyReadInPart;
  }

  public void onNewInstance() {
    readInPart.clear();
    anyReadInPart = false;
  }

  public void beginWrite() {
    isWriting = true;
  }

  public void endWrite() {
    isWriting = false;
  }

  public void onDecoded(Shape shape, byte[] row) {
    if (!shape.holdsAllOf(row)) {
      recordsIn(shape).forEach(readInPart::add);
      anyReadInPart = true;
    }
  }

  /** Each by its fields' names, which are the same in a row, an event and a call. */
  private static Stream<List<String>> recordsIn(Shape shape) {
    Stream<List<String>> within = shape.parts().stream().flatMap(part -> recordsIn(part.shape()));
    return shape.kind() == Shape.Kind.RECORD
        ? Stream.concat(Stream.of(shape.parts().stream().map(Field::name).toList()), within)
        : within;
  }

  public void beforeEncoding(Shape shape) {
    if (isWriting && anyReadInPart && recordsIn(shape).anyMatch(readInPart::contains)) {
      throw noted(new UnknownField(shape));
    }
  }
}
