package dev.understudy.service;

import java.util.Objects;
import java.util.stream.Stream;

/** A call names a method, argument, field or constant that a later version could add. */
public final class UnknownPart extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public UnknownPart(String message) {
    super(message);
  }

  /** Whether one has caused that failure. No version takes a call that is wrong in another way. */
  public static boolean isBehind(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(UnknownPart.class::isInstance);
  }
}
