package dev.understudy.node.replica.membership;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.Mark;
import dev.understudy.protocol.Member;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells a node's process from one that has taken its place. The managers refuse the old one, but it
 * may reach only its peers, for which its acks would pass for those of the new one.
 */
public final class PeerLives {
  private PeerLives() {}

  /** Whether the node has a role there in another life, which may be an earlier or a later one. */
  public static boolean namesAnother(Config config, Member life) {
    for (Member named : inRoles(config, life.node())) {
      if (differs(named, life)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether a life of this node has been given a role since this one registered. Only the managers'
   * latest life is given any, except that a disk which returns gets its old boot's place again.
   *
   * @param known the last configuration of that partition that this life has seen
   */
  static boolean namesALaterOne(
      Config news, @Nullable Config known, Member self, List<Mark> earlierBoots) {
    boolean mayBeReinstated = known == null || known.member(self.node()) == null;
    for (Member named : inRoles(news, self.node())) {
      if (differs(named, self)
          && !(mayBeReinstated
              && earlierBoots.stream().anyMatch(earlier -> earlier.member().equals(named)))
          && (known == null
              || inRoles(known, self.node()).stream().allMatch(before -> differs(named, before)))) {
        return true;
      }
    }
    return false;
  }

  /** A learner is named by its disk alone, and so is a member whose boot is doubted. */
  private static List<Member> inRoles(Config config, int node) {
    List<Member> lives = new ArrayList<>(0);
    Member member = config.member(node);
    if (member != null) {
      lives.add(member);
    }
    if (config.primary().node() == node) {
      lives.add(config.primary());
    }
    for (Config.Learner learner : config.learners()) {
      if (learner.node() == node) {
        lives.add(new Member(node, learner.disk(), Member.DOUBTED));
      }
    }
    return lives;
  }

  private static boolean differs(Member named, Member life) {
    return named.boot() == Member.DOUBTED ? !named.sameDisk(life) : !named.equals(life);
  }
}
