package dev.understudy.service;

import dev.understudy.service.schema.Shape;

/** A call would store a record of which it has decoded only the fields that it knows. */
public final class UnknownField extends VersionGap {
  private static final long serialVersionUID = 1;

  public UnknownField(Shape record) {
    super("would have rewritten a " + record + " without the fields that a later version gave it");
  }
}
