package dev.understudy.log;

import dev.understudy.protocol.Mark;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import java.util.ArrayList;
import java.util.List;

/**
 * Says that a boot reported nothing as durable beyond a position. A log that reaches that position
 * of that boot therefore holds all that the boot acknowledged.
 *
 * @param provenBoots the boots for which that boot had proof. The first is the last one that is
 *     known to have registered, which may be that boot itself
 */
record Proof(Mark end, List<Long> provenBoots) {
  static final Codec<Proof> CODEC = Records.codec(Proof.class);

  private static final int KEPT_BOOTS = 8;

  /** Whether a log whose boots ended at these marks reaches this proof. */
  boolean isReachedBy(List<Mark> boots) {
    return boots.stream()
        .anyMatch(boot -> boot.member().equals(end.member()) && boot.position() >= end.position());
  }

  /**
   * The boots that are proven to the next one, if its log reaches this proof. The managers ask for
   * the last that registered, so no crash loop may push it out.
   */
  List<Long> chain() {
    List<Long> boots = new ArrayList<>(provenBoots);
    if (!boots.contains(end.member().boot())) {
      boots.add(end.member().boot());
    }
    boots.subList(1, 1 + Math.max(0, boots.size() - KEPT_BOOTS)).clear();
    return List.copyOf(boots);
  }
}
