package dev.understudy.manager.placement;

import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Rack;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.TreeMap;

/**
 * Draws copysets from a set of nodes. Each node comes from a zone that the copyset has used least.
 * Within that, racks take turns in proportion to their size and so do the nodes in a rack, which
 * makes every prefix of the sequence about as even as the racks allow.
 */
final class CopysetDraw {
  /** How many of a rack's waiting nodes are compared, to avoid pairing the same two again. */
  private static final int LOOKAHEAD = 4;

  private static final Comparator<Row> NEXT_DUE =
      Comparator.<Row>comparingDouble(rack -> rack.due).thenComparingLong(rack -> rack.lot);

  private final Random random;
  private final boolean trackPeers;

  /** The racks that wait for their turn, by zone. */
  private final Map<Integer, PriorityQueue<Row>> zones = new TreeMap<>();

  private static final class Seat {
    final int node;
    final int zone;
    final List<Seat> peers = new ArrayList<>();

    Seat(Site site) {
      node = site.node();
      zone = site.rack().zone();
    }
  }

  /** The seats of one rack. */
  private static final class Row {
    final int zone;
    final List<Seat> seats = new ArrayList<>();
    long taken;
    double due;
    long lot;

    Row(Rack rack) {
      zone = rack.zone();
    }
  }

  CopysetDraw(List<Site> sites, Random random, boolean trackPeers) {
    this.random = random;
    this.trackPeers = trackPeers;
    Map<Rack, Row> byRack = new TreeMap<>();
    for (Site site : sites) {
      byRack.computeIfAbsent(site.rack(), Row::new).seats.add(new Seat(site));
    }
    byRack.values().forEach(this::enqueue);
  }

  /** The next copyset. There must be at least {@code size} machines. */
  int[] next(int size) {
    List<Seat> chosen = new ArrayList<>(size);
    List<Row> used = new ArrayList<>(size);
    while (chosen.size() < size) {
      if (zones.values().stream().allMatch(PriorityQueue::isEmpty)) {
        // There are fewer racks than replicas, so racks give a second node.
        used.forEach(this::enqueue);
        used.clear();
      }
      Row rack = nextRack(chosen);
      used.add(rack);
      take(rack, chosen);
    }
    used.forEach(this::enqueue);
    int[] nodes = new int[size];
    for (int i = 0; i < size; i++) {
      nodes[i] = chosen.get(i).node;
      if (trackPeers) {
        chosen.get(i).peers.addAll(chosen);
      }
    }
    return nodes;
  }

  private Row nextRack(List<Seat> chosen) {
    return zones.values().stream()
        .filter(racks -> !racks.isEmpty())
        .min(
            Comparator.comparing(
                PriorityQueue::element,
                Comparator.<Row>comparingLong(
                        rack -> chosen.stream().filter(seat -> seat.zone == rack.zone).count())
                    .thenComparing(NEXT_DUE)))
        .orElseThrow()
        .remove();
  }

  private void enqueue(Row rack) {
    // A rack stays in a round until all its nodes have had a turn; within it, the rack with the
    // most nodes still waiting goes first, so that the round does not end inside one rack.
    int size = rack.seats.size();
    long waiting = size - rack.taken % size;
    long round = rack.taken / size;
    rack.due = round + 1.0 / (waiting + 1);
    rack.lot = random.nextLong();
    zones.computeIfAbsent(rack.zone, zone -> new PriorityQueue<>(NEXT_DUE)).add(rack);
  }

  /** Adds one of the rack's nodes, unless all are on machines that were chosen already. */
  private void take(Row rack, List<Seat> chosen) {
    List<Seat> seats = rack.seats;
    int turn = (int) (rack.taken % seats.size());
    if (turn == 0) {
      Collections.shuffle(seats, random);
    }
    int best = -1;
    int fewestMeetings = Integer.MAX_VALUE;
    for (int i = turn, seen = 0; i < seats.size() && seen < LOOKAHEAD && fewestMeetings > 0; i++) {
      int meetings = meetings(seats.get(i), chosen);
      seen += meetings == Integer.MAX_VALUE ? 0 : 1;
      if (meetings < fewestMeetings) {
        fewestMeetings = meetings;
        best = i;
      }
    }
    if (best >= 0) {
      Collections.swap(seats, turn, best);
      chosen.add(seats.get(turn));
      rack.taken++;
    } else {
      seats.stream()
          .filter(seat -> meetings(seat, chosen) < Integer.MAX_VALUE)
          .findFirst()
          .ifPresent(chosen::add);
    }
  }

  /** How often a node has shared a copyset with those chosen; the maximum if it may not join. */
  private static int meetings(Seat seat, List<Seat> chosen) {
    int count = 0;
    for (Seat other : chosen) {
      if (NodeIds.machine(other.node) == NodeIds.machine(seat.node)) {
        return Integer.MAX_VALUE;
      }
      count += Collections.frequency(seat.peers, other);
    }
    return count;
  }
}
