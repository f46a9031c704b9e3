package dev.understudy.service;

/** Drops a call that would lose what another version of the service has added. */
public sealed class VersionGap extends Error permits UnknownConstant, UnknownField {
  private static final long serialVersionUID = 1;

  /** Takes what the call did, as in "had a result that...". */
  public VersionGap(String what) {
    super(what, null, false, false);
  }
}
