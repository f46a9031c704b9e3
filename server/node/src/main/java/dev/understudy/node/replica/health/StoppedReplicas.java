package dev.understudy.node.replica.health;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.node.link.PeerMessage.Fitness;
import dev.understudy.node.replica.protocol.Backup;
import dev.understudy.node.replica.protocol.Follower;
import dev.understudy.node.replica.protocol.Primary;
import dev.understudy.node.replica.protocol.Replica;
import dev.understudy.node.replica.protocol.ReplicaHost;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.protocol.StoppedReplica;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.state.Donors;
import dev.understudy.state.Stop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The replicas here whose state has stopped. Such a one goes on logging, so it still counts as a
 * copy, and takes the primary's state. It gives nothing up first, so no data is lost even if all
 * replicas stop.
 *
 * <p>A primary that has lost only some rows serves the others for as long as no member is whole,
 * and fetches just those. Otherwise it shelves its state, and joins anew. A backup stays a member
 * until its copy is here, as does any replica that merely cannot read its rows. A stream's primary
 * hands over, and then copies only the partitions concerned.
 */
public final class StoppedReplicas {
  /** Many stops end by themselves, as when the managers name a version. */
  private static final long PATIENCE_NANOS = 1_000_000_000L;

  private static final long LONGEST_PAUSE_NANOS = 64 * PATIENCE_NANOS;

  private static final long LONGEST_SILENCE_NANOS = 10 * PATIENCE_NANOS;
  private static final int MOST_REPORTED = 16;

  private final ReplicaHost node;
  private final Map<Integer, Case> cases = new TreeMap<>();

  private enum Stage {
    WAITING,
    ANNOUNCED,
    COPYING,
    /** It runs again, and is remembered for a while in case it stops again. */
    OVER
  }

  private static final class Case {
    final Replica replica;
    Stage stage = Stage.OVER;
    long sinceNanos;
    long pauseNanos;
    long receivedBytes;

    /** The attachment under which its pause has grown. */
    @Nullable Backup attachment;

    Case(Replica replica) {
      this.replica = replica;
    }
  }

  public StoppedReplicas(ReplicaHost node) {
    this.node = node;
  }

  public static @Nullable Stop of(Replica replica) {
    return replica.isRemoved() ? null : replica.state.stop();
  }

  /** The state may have stopped, or gone on. */
  public void review(Replica replica) {
    Case known = cases.isEmpty() ? null : cases.get(replica.partition);
    Stop stop = of(replica);
    if (stop != null
        && stop.extent() == Stop.Extent.PART
        && replica.config().stream() == null
        && leadsAWholeMember(replica)) {
      replica.state.shelveState();
      replica.onDamaged();
      stop = null;
    }
    if (stop != null) {
      if (known == null || known.replica != replica) {
        known = new Case(replica);
        cases.put(replica.partition, known);
      }
      if (known.stage == Stage.OVER) {
        moveTo(known, Stage.WAITING);
      }
    } else if (known != null && known.stage != Stage.OVER) {
      if (known.stage == Stage.COPYING && !replica.isRemoved()) {
        replica.state.cancelRepair();
      }
      moveTo(known, Stage.OVER);
      reopenDamagedFollowers(replica);
    }
  }

  /** They count as copies, so they must not sit out a long pause now that this one is whole. */
  private static void reopenDamagedFollowers(Replica replica) {
    Primary primary = replica.isRemoved() ? null : replica.primary();
    if (primary != null) {
      for (Follower follower : primary.followers) {
        if (follower.fitness() == Fitness.PARTLY_WHOLE) {
          primary.onDetached(follower);
        }
      }
    }
  }

  /** What a peer has said may be outdated, so if backups gave way too, all could at once. */
  private static boolean leadsAWholeMember(Replica replica) {
    Primary primary = replica.primary();
    return primary != null && primary.stoppedPrimaryHandover.wholeMember() != null;
  }

  public void onTick(long nowNanos) {
    if (cases.isEmpty()) {
      return;
    }
    for (Case each : List.copyOf(cases.values())) {
      review(each.replica);
      if (each.attachment != each.replica.backup() && !Stop.isWhole(of(each.replica))) {
        each.attachment = each.replica.backup();
        each.pauseNanos = 0;
      }
      long waitedNanos = nowNanos - each.sinceNanos;
      if (each.stage == Stage.OVER && waitedNanos > LONGEST_PAUSE_NANOS) {
        cases.remove(each.replica.partition);
      } else if (each.stage == Stage.WAITING && waitedNanos > PATIENCE_NANOS) {
        announce(each);
      } else if (each.stage == Stage.ANNOUNCED
          && waitedNanos > each.pauseNanos
          && wantsACopy(each.replica)) {
        copy(each);
      } else if (each.stage == Stage.COPYING && waitsInVain(each, waitedNanos)) {
        each.replica.state.cancelRepair();
        moveTo(each, Stage.ANNOUNCED);
      } else if (each.stage == Stage.ANNOUNCED && each.replica.primary() != null) {
        mend(each.replica);
      }
    }
  }

  private void mend(Replica replica) {
    if (node.parts.switchboard().level() >= Levels.SECOND) {
      replica.state.mend(
          new Donors(
              () -> replica.primary() == null ? List.of() : othersAmong(replica.config().nodes()),
              position ->
                  position.index() <= replica.commitIndex()
                      && position.precedesEndOf(replica.log, replica.config())));
    }
  }

  private List<Address> othersAmong(Collection<Integer> nodes) {
    return node.addressesOf(nodes).stream()
        .filter(other -> other.node() != node.self.node())
        .map(NodeAddress::address)
        .toList();
  }

  private static boolean wantsACopy(Replica replica) {
    Stop stop = of(replica);
    return Stop.isWhole(stop) || (stop != null && stop.lasts() && replica.primary() == null);
  }

  /** A state that could go on with its other rows stands still only for a copy that is arriving. */
  private boolean waitsInVain(Case each, long waitedNanos) {
    return !wantsACopy(each.replica)
        || (!Stop.isWhole(of(each.replica))
            && waitedNanos > LONGEST_SILENCE_NANOS
            && !hasMoved(each));
  }

  private boolean hasMoved(Case each) {
    long before = each.receivedBytes;
    each.receivedBytes =
        node.parts.state().copies().stream()
            .filter(copy -> copy.partition() == each.replica.partition)
            .mapToLong(copy -> copy.receivedBytes())
            .sum();
    each.sinceNanos = node.parts.env().nanos();
    return each.receivedBytes != before;
  }

  private void announce(Case each) {
    Replica replica = each.replica;

    Stop stop = of(replica);
    if (stop != null && !replica.isReplaying()) {
      if (Stop.isWhole(stop)) {
        node.alarm(
            replica.partition,
            "has stopped here, and cannot lead until it has another replica's state: "
                + stop.reason());
      }
      moveTo(each, Stage.ANNOUNCED);
    }
  }

  private void copy(Case each) {
    Replica replica = each.replica;
    each.pauseNanos = Math.min(2 * each.pauseNanos + PATIENCE_NANOS, LONGEST_PAUSE_NANOS);
    moveTo(each, Stage.COPYING);
    replica.state.repair(
        () -> othersAmong(List.of(replica.config().primary().node())),
        () -> {
          node.parts.env().reached("a stopped replica is repaired");
          node.parts
              .env()
              .log(
                  Environment.Level.INFO,
                  "partition " + replica.partition + " runs again, from the primary's state");
          moveTo(each, Stage.OVER);
          replica.onRepaired();
        });
  }

  private void moveTo(Case each, Stage next) {
    if (next == Stage.ANNOUNCED || (next == Stage.OVER && each.stage != Stage.WAITING)) {
      node.parts.managers().reportSoon();
    }
    each.stage = next;
    each.sinceNanos = node.parts.env().nanos();
  }

  /** Those that keep a partition out of service come first. */
  public List<StoppedReplica> report() {
    List<StoppedReplica> stopped = new ArrayList<>();
    for (Case each : cases.values()) {
      Stop stop = of(each.replica);
      Primary primary = each.replica.primary();
      boolean impasse = primary != null && primary.stoppedPrimaryHandover.isReached();
      if (stop != null && (impasse || each.stage != Stage.WAITING)) {
        stopped.add(
            impasse ? 0 : stopped.size(),
            new StoppedReplica(
                each.replica.partition,
                impasse,
                stop.reason(),
                stop.hasFailedARead(),
                stop.onlyPartitions()));
      }
    }
    return stopped.subList(0, Math.min(stopped.size(), MOST_REPORTED));
  }

  /** Resumes one partition that waits for an operator, or with -1 all of them. */
  public void resume(int partition) {
    for (Case each : cases.values()) {
      Primary primary = each.replica.primary();
      if (primary != null && (partition < 0 || partition == each.replica.partition)) {
        primary.stoppedPrimaryHandover.resume();
      }
    }
  }
}
