package dev.understudy.protocol;

import java.util.List;

/** What a member's log is evidence of (rule 2). No time-out ever changes it. */
public enum Standing {
  /** It holds all that it acknowledged since the configuration named it. */
  SURE,
  /** It has restarted without proof, so its disk may be an old image. */
  DOUBTED,
  /** It is known to lack what it acknowledged, or has been written off. */
  LOST;

  /**
   * The standing of a node that a configuration names.
   *
   * @param life its registered disk and boot
   * @param provenBoots its earlier boots after which every restart came with proof
   */
  public static Standing of(Member named, Member life, List<Long> provenBoots) {
    if (named.boot() == Member.LOST || !named.sameDisk(life)) {
      return LOST;
    }
    return named.boot() == life.boot() || provenBoots.contains(named.boot()) ? SURE : DOUBTED;
  }
}
