package dev.understudy.protocol;

import dev.understudy.protocol.wire.AboutPartition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A primary's request to change its partition. It takes effect only if the configuration still has
 * that version. The managers answer every proposal at the current version with a new version, even
 * if they change nothing else, so that a delayed copy of it can never take effect.
 *
 * @param basis present exactly in a proposal of {@link Kind#MEMBERS} or {@link Kind#END}
 */
public record Proposal(
    int partition, long version, Kind kind, List<Member> subjects, @Nullable Basis basis)
    implements AboutPartition {
  public Proposal {
    if ((kind == Kind.MEMBERS || kind == Kind.END) != (basis != null)) {
      throw new IllegalArgumentException(
          "a proposal has a basis exactly if it names the members or an end");
    }
  }

  /**
   * Whether it keeps every member of a configuration that commits, so that no write waits for it.
   */
  public boolean isRoutineFor(Config config) {
    return kind == Kind.MEMBERS
        && config.allowsCommits()
        && config.dismissed().isEmpty()
        && subjects.size() >= config.members().size();
  }

  /** What is asked. */
  public enum Kind {
    /** The subjects are to be the members. Each has synced through the floor, in that boot. */
    MEMBERS,
    /**
     * Each subject holds the partition up, and should be dropped or replaced. A member whose log
     * was seen to lack committed entries has {@link Member#LOST} as its boot.
     */
    DROP,
    /** The primary has stopped serving in its term for good. The subject should succeed it. */
    RELEASE,
    /**
     * The primary lacks state or entries that nobody could give it. The subjects are the holders
     * that it did not hear.
     */
    YIELD,
    /** A write waits, and no node can stand in, so a log keeper should be named. Third level. */
    LOG_KEEPER,
    /**
     * As a {@link #RELEASE} to the primary itself, which has committed through the floor and no
     * further. So a {@link Regrouping} may end the log there. Third level.
     */
    END
  }

  /**
   * What the proposed members hold.
   *
   * @param floor the later of the primary's commit point and its opening entry
   * @param filling those of them that lack the state
   * @param openings those that the managers have yet to record
   */
  public record Basis(EntryId floor, List<Integer> filling, Openings openings) {}
}
