package dev.understudy.node.replica.protocol;

import dev.understudy.node.link.Link;
import dev.understudy.node.link.PeerMessage;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Room;
import dev.understudy.state.Growth;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The replicas that a primary feeds, kept in step with the configuration. */
public final class Followers implements Iterable<Follower> {
  private final Primary primary;
  private Follower[] all = {};

  Followers(Primary primary) {
    this.primary = primary;
  }

  @Override
  public Iterator<Follower> iterator() {
    return Arrays.asList(all).iterator();
  }

  void listParts(List<Object> found) {
    Collections.addAll(found, this, all);
    Collections.addAll(found, all);
    for (Follower follower : all) {
      found.add(follower.member);
    }
  }

  long warmEnds() {
    long sum = 0;
    for (Follower follower : all) {
      sum += follower.ackedIndex() + follower.member.boot() + (follower.isLive() ? 1 : 0);
    }
    return sum;
  }

  @Nullable Follower on(Link link) {
    for (Follower follower : all) {
      if (follower.link.peer() == link.peer()) {
        return follower;
      }
    }
    return null;
  }

  /**
   * Adds and drops followers. Any proposal has now been settled, so no learner is a candidate.
   *
   * @param withFormers whether a takeover may need their answers or their entries
   */
  void configure(Config config, boolean withFormers) {
    Map<Integer, Follower> next = new LinkedHashMap<>();
    config.members().forEach(member -> keep(next, member, Follower.Role.MEMBER));
    for (Config.Learner learner : config.learners()) {
      keep(next, new Member(learner.node(), learner.disk(), Member.LOST), Follower.Role.LEARNER);
    }
    if (withFormers) {
      config.formers().forEach(former -> keep(next, former, Follower.Role.FORMER));
    }
    PeerMessage.Configure news = all.length == 0 ? null : primary.replica.news();
    for (Follower follower : all) {
      follower.link.send(Objects.requireNonNull(news));
      if (!next.containsValue(follower)) {
        follower.close();
      }
    }
    all = next.values().toArray(new Follower[0]);
    for (Follower follower : all) {
      follower.skipLongBacklog();
      follower.open();
      follower.hurryIfAwaited();
    }
  }

  /** Lets the formers go, once the takeover is over. */
  void releaseFormers() {
    for (Follower follower : all) {
      if (follower.role == Follower.Role.FORMER) {
        follower.close();
      }
    }
    all =
        Arrays.stream(all)
            .filter(follower -> follower.role != Follower.Role.FORMER)
            .toArray(Follower[]::new);
  }

  private void keep(Map<Integer, Follower> next, Member member, Follower.Role role) {
    if (member.node() == primary.replica.node.self.node() || next.containsKey(member.node())) {
      return;
    }
    for (Follower known : all) {
      if (known.member.sameDisk(member)
          && (known.role == role
              || (!known.isUnusable()
                  && known.role != Follower.Role.FORMER
                  && role != Follower.Role.FORMER))) {
        if (!known.isRequired()) {
          known.noteProgress();
        }
        if (known.role != role) {
          primary.replica.node.catchUps.onReturnEnded(known);
          known.isLeftOut = role == Follower.Role.LEARNER && known.isLive();
        }
        known.member = member;
        known.role = role;
        known.candidate = false;
        next.put(member.node(), known);
        return;
      }
    }
    next.put(member.node(), new Follower(primary, member, role));
  }

  void onAppended(Entries entries) {
    for (Follower follower : all) {
      follower.onAppended(entries);
    }
  }

  /** After an ack. If another entry is timed for its sender, the others may have that already. */
  void compareAcks(Follower acked, boolean timesAnother) {
    for (Follower other : all) {
      if (other != acked && other.ackTimer != null && acked.ackTimer != null) {
        other.ackTimer.onOtherAck(acked.ackedIndex(), acked.ackTimer);
        if (timesAnother) {
          acked.ackTimer.onOtherAck(other.ackedIndex(), other.ackTimer);
        }
      }
    }
  }

  void onCommitted() {
    for (Follower follower : all) {
      follower.onCommitted();
    }
  }

  /** The highest index that every required follower has synced. */
  long ackedByAll() {
    long lowest = Long.MAX_VALUE;
    for (Follower follower : all) {
      if (follower.isRequired()) {
        lowest = Math.min(lowest, follower.ackedIndex());
      }
    }
    return lowest;
  }

  /** Whether commits need an ack from another machine. */
  boolean includeAnotherMachine() {
    for (Follower follower : all) {
      if (follower.role == Follower.Role.MEMBER && follower.isOnAnotherMachine()) {
        return true;
      }
    }
    return false;
  }

  /** Whether no member on another machine is to stay, but for a log keeper. */
  public boolean isShortOfAMachine() {
    for (Follower follower : all) {
      if (follower.role == Follower.Role.MEMBER
          && follower.isAnotherNode()
          && !primary.replica.config().dismissed().contains(follower.member.node())) {
        return false;
      }
    }
    return true;
  }

  /** Spares one learner the entries that it has missed, if only they keep each from standing in. */
  void hurryAStandIn() {
    List<Follower> learners =
        Arrays.stream(all)
            .filter(each -> each.role == Follower.Role.LEARNER && each.isAnotherNode())
            .toList();
    if (isShortOfAMachine() && learners.stream().noneMatch(Follower::isNearlyReady)) {
      learners.stream().filter(Follower::isFarBehind).findFirst().ifPresent(Follower::skipBacklog);
    }
  }

  /** Those that have acknowledged that entry, though their logs may begin after it. */
  List<Follower> holding(long index) {
    return Arrays.stream(all).filter(each -> each.ackedIndex() >= index).toList();
  }

  /** The index after which entries should stay in memory for a follower that is catching up. */
  long neededAfter() {
    long lowest = Long.MAX_VALUE;
    for (Follower follower : all) {
      lowest = Math.min(lowest, follower.cacheAfterIndex());
    }
    return lowest;
  }

  boolean anySaturated() {
    for (Follower follower : all) {
      if (follower.link.isSaturated() && follower.link.isUp() && follower.isRequired()) {
        return true;
      }
    }
    return false;
  }

  boolean anyLogIsFull() {
    return Arrays.stream(all).anyMatch(each -> each.fitness() == PeerMessage.Fitness.LOG_FULL);
  }

  /**
   * How far the members' disks let the partition grow. One that is {@link Room#FULL} will fail and
   * be dropped whatever is refused, so it holds nothing up while two others have room.
   */
  public Growth growth(Room own) {
    boolean cramped = own == Room.CRAMPED;
    boolean full = own == Room.FULL;
    int roomy = own == Room.ENOUGH ? 1 : 0;
    int members = 1;
    boolean nearlyFull = own == Room.NEARLY_FULL;
    for (Follower follower : all) {
      if (follower.role == Follower.Role.MEMBER) {
        Room room = follower.link.room();
        members++;
        roomy += room == Room.ENOUGH ? 1 : 0;
        nearlyFull |= room == Room.NEARLY_FULL;
        cramped |= room == Room.CRAMPED;
        full |= room == Room.FULL;
      }
    }
    if (cramped) {
      return full ? Growth.FRUGAL : Growth.NEGATIVE;
    } else if (nearlyFull) {
      return Growth.NONE;
    }
    return roomy >= Math.min(2, members) ? Growth.ANY : Growth.FRUGAL;
  }

  /** See {@link Link#stillCarries}. */
  public boolean stillCarry(long sentNanos) {
    return Arrays.stream(all)
        .anyMatch(follower -> follower.isRequired() && follower.link.stillCarries(sentNanos));
  }

  public boolean areRequiredWell() {
    return Arrays.stream(all)
        .allMatch(follower -> !follower.isRequired() || follower.link.isWell());
  }

  /** Whether every follower is a member in its named boot that gets each entry as it comes. */
  public boolean areSettled() {
    for (Follower follower : all) {
      if (follower.role != Follower.Role.MEMBER
          || !follower.isLive()
          || follower.member.boot() != follower.link.remote().boot()) {
        return false;
      }
    }
    return true;
  }
}
