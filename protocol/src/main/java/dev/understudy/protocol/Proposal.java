package dev.understudy.protocol;

import dev.understudy.protocol.wire.AboutPartition;
import java.util.List;

/**
 * A primary's request to change its partition. It takes effect only if the configuration still has
 * that version. The managers answer every proposal at the current version with a new version, even
 * if they change nothing else, so that a delayed copy of it can never take effect.
 */
public record Proposal(int partition, long version, Kind kind, List<Member> subjects)
    implements AboutPartition {

  /** What is asked. */
  public enum Kind {
    /**
     * Each subject has durable state and the log through the commit point, in that boot. A learner
     * or stand-in becomes a member, and a member becomes verified. An heir that names itself has
     * taken the stand-in's log: it replaces the last member and keeps its term.
     */
    ADMIT,
    /** The subject, the stand-in, holds every committed write after its base, in that boot. */
    STAND_IN_READY,
    /**
     * Each subject is a member or stand-in that cannot follow this log, or a learner that is mute.
     * One whose log was seen to lack committed entries has {@link Member#LOST} as its boot.
     */
    DROP,
    /** The primary has stopped serving in its term for good. The subject should succeed it. */
    RELEASE,
    /** The primary cannot make its log complete. The subject, if any, has a better one. */
    YIELD
  }
}
