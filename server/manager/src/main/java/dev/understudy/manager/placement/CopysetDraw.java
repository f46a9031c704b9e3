package dev.understudy.manager.placement;

import dev.understudy.protocol.NodeIds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.TreeMap;

/**
 * Draws copysets from a set of nodes. Racks take turns in proportion to their size and so do the
 * nodes in a rack, which makes every prefix of the sequence about as even as the racks allow.
 */
final class CopysetDraw {
  /** How many of a rack's waiting nodes are compared, to avoid pairing the same two again. */
  private static final int LOOKAHEAD = 4;

  private final Random random;
  private final boolean trackPeers;
  private final PriorityQueue<Rack> racks =
      new PriorityQueue<>(
          Comparator.<Rack>comparingDouble(rack -> rack.due).thenComparingLong(rack -> rack.lot));

  private static final class Seat {
    final int node;
    final List<Seat> peers = new ArrayList<>();

    Seat(int node) {
      this.node = node;
    }
  }

  private static final class Rack {
    final List<Seat> seats = new ArrayList<>();
    long taken;
    double due;
    long lot;
  }

  CopysetDraw(List<Site> sites, Random random, boolean trackPeers) {
    this.random = random;
    this.trackPeers = trackPeers;
    Map<Integer, Rack> byNumber = new TreeMap<>();
    for (Site site : sites) {
      byNumber.computeIfAbsent(site.rack(), number -> new Rack()).seats.add(new Seat(site.node()));
    }
    byNumber.values().forEach(this::enqueue);
  }

  /** The next copyset. There must be at least {@code size} machines. */
  int[] next(int size) {
    List<Seat> chosen = new ArrayList<>(size);
    List<Rack> used = new ArrayList<>(size);
    while (chosen.size() < size) {
      if (racks.isEmpty()) {
        // There are fewer racks than replicas, so racks give a second node.
        used.forEach(this::enqueue);
        used.clear();
      }
      Rack rack = racks.remove();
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

  private void enqueue(Rack rack) {
    // A rack stays in a round until all its nodes have had a turn; within it, the rack with the
    // most nodes still waiting goes first, so that the round does not end inside one rack.
    int size = rack.seats.size();
    long waiting = size - rack.taken % size;
    long round = rack.taken / size;
    rack.due = round + 1.0 / (waiting + 1);
    rack.lot = random.nextLong();
    racks.add(rack);
  }

  /** Adds one of the rack's nodes, unless all are on machines that were chosen already. */
  private void take(Rack rack, List<Seat> chosen) {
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
