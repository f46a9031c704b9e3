package dev.understudy.service;

/** A heap service's read needs a class that is broken for this instance, and not for a new one. */
public final class OutdatedClasses extends Error {
  private static final long serialVersionUID = 1;

  public OutdatedClasses(Error cause) {
    super("its classes must be loaded anew after " + cause, cause);
  }
}
