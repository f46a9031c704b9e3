package dev.understudy.protocol.wire;

/**
 * The feature levels at which a process can work. Servers and operators talk to each other only if
 * they have one in common.
 *
 * @param enabled the highest that it knows the managers to have enabled, which it may already use
 * @param built the highest that its build has
 */
public record Levels(int enabled, int built) {
  /** What every build has. */
  public static final int FIRST = 1;

  /** That of release 0.6. */
  public static final int SECOND = 2;

  /** That of release 0.7. */
  public static final int THIRD = 3;

  /** docs/formats.md lists what waits for it. */
  public static final int FOURTH = 4;

  /** Is in every reason for which a build is refused. */
  public static final String TOO_OLD = " runs a build of feature level ";

  public static String tooOld(String subject, int built, int enabled) {
    return subject
        + TOO_OLD
        + built
        + ", and the cluster has enabled level "
        + enabled
        + ", which cannot be undone: use the newer release";
  }

  /** Why the sides of a connection cannot work together, or empty. */
  static String objection(Levels dialer, Levels listener) {
    if (dialer.built < listener.enabled) {
      return tooOld("the side that dialled", dialer.built, listener.enabled);
    }
    return listener.built < dialer.enabled
        ? tooOld("the side that was dialled", listener.built, dialer.enabled)
        : "";
  }
}
