package dev.understudy.service;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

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
      throw new VersionGap(
          "would have rewritten a " + shape + " without the fields that a later version gave it");
    }
  }
}
