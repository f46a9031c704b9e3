package dev.understudy.raft;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Creates a cluster, only when asked to and only if every listed manager says that it has never
 * been in one. Any manager that holds data, or is merely absent, therefore prevents it. The one
 * with the lowest id acts, so that there is a single founder. It also decides which cluster a blank
 * manager may join instead.
 */
final class Founding {
  private static final long FRESH_NANOS = 1_000_000_000;
  private static final long COMPLAIN_EVERY_NANOS = 5_000_000_000L;

  private static final String UNASKED = "no manager was started with init";

  private final RaftReplica replica;
  private final RaftOptions options;
  private final boolean everUsed;
  private final Map<Address, Answer> answers = new LinkedHashMap<>();
  private final Set<Long> clustersOfListed = new TreeSet<>();
  private long complainAtNanos;
  private boolean forbidden;
  private String obstacle = "";

  private record Answer(Seat seat, RaftMessage.Standing standing, long atNanos) {}

  Founding(RaftReplica replica, RaftOptions options, boolean everUsed) {
    this.replica = replica;
    this.options = options;
    this.everUsed = everUsed;
    this.complainAtNanos = replica.env.nanos() + COMPLAIN_EVERY_NANOS;
  }

  boolean isBlank() {
    return replica.cluster() == 0 && !everUsed && !forbidden && replica.storage.arePromisesSynced();
  }

  boolean areAllBlank() {
    return replica.cluster() == 0 && obstacle.equals(UNASKED);
  }

  /** Whether a cluster is to be created, and lacks only managers that have not been started. */
  boolean awaitsOnlyUnstarted() {
    List<Address> started =
        replica.peers().stream().filter(peer -> !replica.links.isVacant(peer)).toList();
    return isBlank()
        && started.size() < replica.peers().size()
        && answers.keySet().containsAll(started)
        && answers.values().stream().allMatch(answer -> answer.standing.blankWith() != null)
        && (options.init() || answers.values().stream().anyMatch(answer -> answer.standing.init()));
  }

  /** For the rest of this run, no cluster is created with this manager. */
  void forbid() {
    forbidden = true;
  }

  /**
   * Its address may once have been a manager's of another cluster, whose leader still calls there.
   * So it joins only a cluster that one of the managers that it was told of is in.
   */
  boolean mayJoin(long cluster) {
    return clustersOfListed.contains(cluster) || (!options.init() && replica.peers().isEmpty());
  }

  void onStanding(Envelope.Sender from, RaftMessage.Standing standing) {
    // Until it may join, it asks nobody but the listed managers.
    if (replica.cluster() == 0) {
      clustersOfListed.add(from.cluster());
    }
    if (replica.cluster() == 0 && options.managers().contains(from.address())) {
      Seat seat = new Seat(from.id(), from.address(), from.disk(), true);
      answers.put(from.address(), new Answer(seat, standing, replica.env.nanos()));
    }
  }

  /** Tells whether it has just created the cluster. */
  boolean tryToFound() {
    if (replica.cluster() != 0) {
      return false;
    }
    List<Seat> seats = new ArrayList<>();
    seats.add(new Seat(options.id(), options.address(), replica.disk(), true));
    obstacle = gather(seats);
    if (!obstacle.isEmpty()) {
      if (replica.env.nanos() >= complainAtNanos) {
        complainAtNanos = replica.env.nanos() + COMPLAIN_EVERY_NANOS;
        replica.env.log(Environment.Level.WARN, "this manager is in no cluster yet: " + obstacle);
      }
      return false;
    }
    long term = replica.term() + 1;
    long cluster = RaftRecovery.newId(replica.env);
    replica.storage.promise(replica.storage.promises().inCluster(cluster).inTerm(term, 0));
    replica.storage.append(new Membership(seats).toEntry(term));
    replica.env.log(Environment.Level.INFO, "created cluster %016x".formatted(cluster));
    return true;
  }

  /** Adds the others' seats, and returns what stands in the way or nothing. */
  private String gather(List<Seat> seats) {
    boolean asked = options.init();
    for (Address address : replica.peers()) {
      Answer answer = answers.get(address);
      if (answer == null || replica.env.nanos() - answer.atNanos > FRESH_NANOS) {
        return "the manager at " + address + " has not answered";
      }
      List<Address> theirs = answer.standing.blankWith();
      if (theirs == null) {
        return "a cluster exists, and this manager waits for its leader to add it";
      } else if (theirs.size() != options.managers().size()
          || !theirs.containsAll(options.managers())) {
        return "the manager at " + address + " was given other managers: " + theirs;
      } else if (seats.stream().anyMatch(seat -> seat.id() == answer.seat.id())) {
        return "two managers have the number " + answer.seat.id();
      }
      asked |= answer.standing.init();
      seats.add(answer.seat);
    }
    if (!asked) {
      return UNASKED;
    } else if (!isBlank() || !options.managers().contains(options.address())) {
      return "its directory is not blank, or it is not among the managers listed";
    }
    boolean lowest = seats.stream().allMatch(seat -> seat.id() >= options.id());
    return lowest ? "" : "it waits for the manager with the lowest number";
  }
}
