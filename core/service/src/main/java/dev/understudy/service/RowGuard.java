package dev.understudy.service;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an instance from rewriting a row without the fields that a later version gave it. Two
 * versions run side by side during an upgrade.
 */
final class RowGuard {
  /** The shapes with which the instance has read only part of a row, on any thread. */
  private final List<Shape> readInPart = Collections.synchronizedList(new ArrayList<>(0));

  /** Spares most calls that list and its lock. */
  private volatile boolean anyReadInPart;

  private boolean isWriting;

  /** What drops the running call, even if the service has caught it. */
  private volatile @Nullable VersionGap gap;

  private boolean repeatsRelease;

  /** From now on calls must end as they did in the release that logged them. */
  void onRepeatingRelease() {
    repeatsRelease = true;
  }

  void onUnknown(NoSuchConstant constant) {
    if (!repeatsRelease) {
      throw noted(new UnknownConstant(String.valueOf(constant.getMessage())));
    }
  }

  private VersionGap noted(VersionGap met) {
    gap = met;
    return met;
  }

  /** Comes after each call, however that has ended. */
  void requireNoGap() {
    VersionGap met = gap;
    if (met != null) {
      gap = null;
      throw met;
    }
  }

  /** If so, the instance's fields may hold a row that lacks something. */
  boolean hasReadInPart() {
    return anyReadInPart;
  }

  void onNewInstance() {
    readInPart.clear();
    anyReadInPart = false;
  }

  void beginWrite() {
    isWriting = true;
  }

  void endWrite() {
    isWriting = false;
  }

  void onDecoded(Shape shape, byte[] row) {
    if (!shape.holdsAllOf(row) && !readInPart.contains(shape)) {
      readInPart.add(shape);
      anyReadInPart = true;
    }
  }

  void beforeEncoding(Shape shape) {
    if (isWriting && anyReadInPart && readInPart.contains(shape)) {
      throw noted(
          new VersionGap(
              "would have rewritten a "
                  + shape
                  + " without the fields that a later version gave it"));
    }
  }
}
