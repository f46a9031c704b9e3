package dev.understudy.manager.decide;

import dev.understudy.manager.Policy;
import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.work.Agenda;
import dev.understudy.manager.work.Backoff;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Rack;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Limits the full copies that run at once, by sender, receiver and rack uplink. A partition that
 * must wait queues at the one limit that stopped it, so a finished copy wakes few others.
 *
 * <p>A small copy is nearly all waiting: for a decision, a flush and an admission. So a limit grows
 * to about as many copies as have passed it in the last second. Nodes queue what they are given,
 * and move only a few copies' bytes at a time.
 */
public final class CopySlots {
  private static final long RECENT_NANOS = 1_000_000_000L;
  private static final int MOST_RECENT = 1000;

  private final Fleet fleet;
  private final Agenda agenda;
  private final Policy policy;
  private final Map<Integer, List<Copy>> running = new TreeMap<>();
  private final Map<Integer, List<Gate>> held = new HashMap<>();
  private final Map<Long, Gate> gates = new HashMap<>();
  private final Map<Integer, Ticket> waiting = new HashMap<>();
  private final Set<Gate> opened = new LinkedHashSet<>();
  private int nextStream;

  /** A full copy that has been admitted, or that a stand-in needs. */
  public record Copy(int partition, int from, int to) {}

  private enum Limit {
    SENDER,
    RECEIVER,
    RACK_OUT,
    RACK_IN
  }

  private final Map<Rack, Integer> rackNumbers = new HashMap<>();

  private record Ticket(Gate gate, long place) {}

  private final class Gate {
    final TreeSet<Long> queue = new TreeSet<>();
    final ArrayDeque<Long> finishedNanos = new ArrayDeque<>(0);
    final int size;
    int taken;

    Gate(int size) {
      this.size = size;
    }

    int free() {
      long forgottenNanos = agenda.now() - RECENT_NANOS;
      while (!finishedNanos.isEmpty() && finishedNanos.element() < forgottenNanos) {
        finishedNanos.remove();
      }
      return Math.max(size, Math.min(MOST_RECENT, finishedNanos.size())) - taken;
    }
  }

  CopySlots(Fleet fleet, Agenda agenda, Policy policy) {
    this.agenda = agenda;
    this.fleet = fleet;
    this.policy = policy;
  }

  /** In order of partition. */
  public List<Copy> running() {
    return running.values().stream().flatMap(List::stream).toList();
  }

  public int waitingCount() {
    return waiting.size();
  }

  /** Whether a partition waits that has fewer members than that. */
  boolean anyWaitsWithFewerThan(int members) {
    return waiting.values().stream().anyMatch(ticket -> (ticket.place() >> 32) < members);
  }

  /** Replaces what is counted for a partition by the copies that its draft implies. */
  void track(Draft draft) {
    List<Copy> copies = new ArrayList<>();
    for (Config.Learner learner : draft.learners) {
      if (!draft.isIntactFormer(learner.node())) {
        copies.add(new Copy(draft.partition, learner.source(), learner.node()));
      }
    }
    for (Member member : draft.members()) {
      if (draft.isFilling(member.node()) && draft.primary().node() != NodeIds.NONE) {
        copies.add(new Copy(draft.partition, draft.primary().node(), member.node()));
      }
    }
    copies.removeIf(copy -> NodeIds.isLogKeeper(copy.to()));
    if (copies.equals(running.getOrDefault(draft.partition, List.of()))) {
      return;
    }
    boolean finished =
        copies.isEmpty()
            && running.getOrDefault(draft.partition, List.of()).stream()
                .allMatch(copy -> draft.isMember(copy.to()));
    release(draft.partition, finished);
    if (!copies.isEmpty()) {
      List<Gate> taken = new ArrayList<>();
      copies.forEach(copy -> taken.addAll(gatesOf(copy.from(), copy.to())));
      taken.forEach(gate -> gate.taken++);
      running.put(draft.partition, copies);
      held.put(draft.partition, taken);
    }
  }

  /** A stream that has ended is never reviewed again. None ends unless another begins. */
  void forgetEndedStreams(ClusterState state) {
    if (nextStream != state.nextStream()) {
      nextStream = state.nextStream();
      Stream.concat(running.keySet().stream(), waiting.keySet().stream())
          .filter(number -> !state.hasConfig(number))
          .toList()
          .forEach(
              ended -> {
                stopWaiting(ended);
                release(ended, false);
              });
    }
  }

  private void release(int partition, boolean finished) {
    for (Gate gate : held.getOrDefault(partition, List.of())) {
      gate.taken--;
      if (finished) {
        gate.finishedNanos.add(agenda.now());
      }
      opened.add(gate);
    }
    running.remove(partition);
    held.remove(partition);
  }

  /** The least busy of the sources that may send to the target now, or NONE. */
  int freeSource(List<Integer> sources, int target) {
    return sources.stream()
        .filter(source -> gatesOf(source, target).stream().allMatch(gate -> gate.free() > 0))
        .max(Comparator.comparingInt(source -> gate(Limit.SENDER, source).free()))
        .orElse(NodeIds.NONE);
  }

  /** How many copies must end before one more can start to that node. */
  int aheadAt(int target) {
    Gate gate = gates.get(Backoff.key(Limit.RECEIVER.ordinal(), target));
    return gate == null || gate.free() > 0 ? 0 : gate.queue.size() + 1;
  }

  /** Queues a partition for which {@link #freeSource} found none. Fewer members go first. */
  void await(int partition, int members, List<Integer> sources, int target) {
    stopWaiting(partition);
    Gate full =
        gatesOf(sources.get(partition % sources.size()), target).stream()
            .filter(gate -> gate.free() <= 0)
            .findFirst()
            .orElseThrow();
    Ticket ticket = new Ticket(full, (long) members << 32 | partition);
    full.queue.add(ticket.place());
    waiting.put(partition, ticket);
  }

  void stopWaiting(int partition) {
    Ticket ticket = waiting.remove(partition);
    if (ticket != null) {
      ticket.gate().queue.remove(ticket.place());
    }
  }

  /** Takes a waiting partition whose limit now has room; -1 if there is none. */
  int nextToTry() {
    for (Iterator<Gate> each = opened.iterator(); each.hasNext(); each.remove()) {
      Gate gate = each.next();
      if (gate.free() > 0 && !gate.queue.isEmpty()) {
        int partition = gate.queue.first().intValue();
        stopWaiting(partition);
        return partition;
      }
    }
    return -1;
  }

  private List<Gate> gatesOf(int from, int to) {
    NodeView sender = fleet.find(from);
    Rack toRack = fleet.view(to).record().rack();
    Rack fromRack = sender == null ? toRack : sender.record().rack();
    List<Gate> needed =
        new ArrayList<>(List.of(gate(Limit.RECEIVER, to), gate(Limit.SENDER, from)));
    if (!fromRack.equals(toRack)) {
      needed.add(gate(Limit.RACK_IN, numberOf(toRack)));
      needed.add(gate(Limit.RACK_OUT, numberOf(fromRack)));
    }
    return needed;
  }

  private int numberOf(Rack rack) {
    return rackNumbers.computeIfAbsent(rack, unused -> rackNumbers.size());
  }

  private Gate gate(Limit limit, int id) {
    boolean perNode = limit == Limit.SENDER || limit == Limit.RECEIVER;
    int size = perNode ? policy.copiesPerNode() : policy.copiesPerRack();
    return gates.computeIfAbsent(Backoff.key(limit.ordinal(), id), unused -> new Gate(size));
  }
}
