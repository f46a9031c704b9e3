package dev.understudy.node.replica.membership;

import dev.understudy.node.link.PeerMessage;
import dev.understudy.node.replica.protocol.Follower;
import dev.understudy.node.replica.protocol.Primary;
import dev.understudy.node.replica.protocol.Replica;
import dev.understudy.node.replica.protocol.ReplicaHost;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.report.StreamLoad;
import dev.understudy.state.Regrouper;
import dev.understudy.state.Stop;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells the managers what the streams take that this node leads, and ends them when it is asked.
 */
public final class LedLoads {
  /** A lighter lone partition is taken for one of the usual size. */
  private static final int HEAVY_SHARE = 64;

  private final ReplicaHost node;
  private final Regrouper states;
  private final Long2LongHashMap requestsByNumber = new Long2LongHashMap(0);
  private long periodNanos;
  private boolean isAsked;

  public LedLoads(ReplicaHost node) {
    this.node = node;
    states = node.parts.state().regrouper();
  }

  /** Takes the requests of a report's period. */
  public void count(List<Primary> called, long nanos) {
    if (isAsked) {
      called.forEach(
          each -> requestsByNumber.merge(each.replica.partition, each.recentRequests, Long::sum));
      periodNanos += nanos;
    }
  }

  /** Null unless the store can hold streams. It starts a new period. */
  public ReportMessage.@Nullable Loads weigh() {
    if (states == Regrouper.NONE) {
      return null;
    }
    isAsked = true;
    long millis = periodNanos / 1_000_000;
    List<StreamLoad> all = new ArrayList<>();
    long requests = 0;
    long bytes = 0;
    for (Replica replica : node.assignments.replicas()) {
      Primary primary = replica.primary();
      if (primary != null && primary.isServing()) {

        StreamLoad load =
            new StreamLoad(
                replica.partition,
                requestsByNumber.get(replica.partition),
                states.storedBytes(replica.partition),
                lostIn(primary));

        requests += load.requests();
        bytes += load.bytes();
        all.add(load);
      }
    }
    long heavyRequests = requests / HEAVY_SHARE;
    long heavyBytes = bytes / HEAVY_SHARE;
    all.removeIf(
        load ->
            node.isLone(load.number())
                && load.requests() <= heavyRequests
                && load.bytes() <= heavyBytes
                && load.lost().isEmpty());
    requestsByNumber.clear();
    periodNanos = 0;
    return new ReportMessage.Loads(millis, requests, bytes, all);
  }

  /** A whole member would take the stream over, and the partitions would be copied from there. */
  private List<Integer> lostIn(Primary primary) {
    for (Follower follower : primary.followers) {
      if (follower.fitness() == PeerMessage.Fitness.WHOLE) {
        return List.of();
      }
    }
    return states.lostPartitions(primary.replica.partition);
  }

  /** Calls wait from the first end on, so it stops none unless it can stop all. */
  public void end(ReportMessage.End wish) {
    List<Primary> ending = new ArrayList<>();
    for (int i = 0; i < wish.numbers().size(); i++) {
      Primary primary = node.primaryOf(wish.numbers().get(i));
      if (primary == null
          || primary.replica.config().version() != wish.versions().get(i)
          || !mayEnd(primary)) {
        return;
      }
      ending.add(primary);
    }
    ending.forEach(Primary::end);
  }

  /** The managers end a stream that has learners only to divide a damaged partition out. */
  private static boolean areOnlyMembersAwaited(Primary primary) {
    for (Follower follower : primary.followers) {
      if (follower.role == Follower.Role.MEMBER
          ? !follower.isLive() || follower.member.boot() != follower.link.remote().boot()
          : follower.candidate) {
        return false;
      }
    }
    return true;
  }

  /** Only a term that has committed knows where its log may end. */
  private boolean mayEnd(Primary primary) {
    Replica replica = primary.replica;
    Stop stop = replica.state.stop();
    return primary.isServing()
        && areOnlyMembersAwaited(primary)
        && replica.state.appliedIndex() >= primary.firstIndex()
        && (stop == null || stop.sparesTheRest())
        && states.mayEnd(replica.partition);
  }
}
