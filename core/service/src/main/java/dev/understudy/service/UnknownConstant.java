package dev.understudy.service;

/** A {@code Codec} has met a constant that its enum lacks, and that a later version may have. */
public final class UnknownConstant extends VersionGap {
  private static final long serialVersionUID = 1;

  public UnknownConstant(String detail) {
    super("could not decode a value: " + detail);
  }
}
