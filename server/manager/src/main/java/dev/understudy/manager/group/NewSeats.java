package dev.understudy.manager.group;

import dev.understudy.env.Address;
import dev.understudy.protocol.report.RebuildMessage.Enlisted;
import dev.understudy.raft.Seat;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Which managers a rebuilt group is to have. */
final class NewSeats {
  private final Coordinator self;
  private final ManagerPoll managerPoll;
  private final boolean asked;
  private List<Address> wanted;

  NewSeats(Coordinator self, ManagerPoll managerPoll, List<Address> managers, boolean asked) {
    this.self = self;
    this.managerPoll = managerPoll;
    this.asked = asked;
    wanted = managers;
  }

  /** Unasked, this manager may have missed changes of the old group. */
  void learnFrom(List<Enlisted> joined) {
    if (!asked) {
      joined.stream()
          .filter(each -> !each.seats().isEmpty())
          .max(Comparator.comparingLong(Enlisted::version))
          .ifPresent(latest -> wanted = latest.seats());
    }
  }

  boolean includeThisManager() {
    return asked || wanted.contains(self.address());
  }

  /** A listed manager that is down keeps its place, and joins when it is back. */
  List<Seat> learners() {
    List<Seat> seats = new ArrayList<>();
    managerPoll.answers().forEach(each -> addLearner(seats, each.id(), each.address()));
    for (Seat old : self.raft().seats()) {
      addLearner(seats, old.id(), old.address());
    }
    return seats;
  }

  private void addLearner(List<Seat> seats, int id, Address address) {
    if (id != self.id()
        && (wanted.contains(address) || (asked && hasAnswered(address)))
        && seats.stream().noneMatch(seat -> seat.id() == id || seat.address().equals(address))) {
      seats.add(new Seat(id, address, 0, false));
    }
  }

  /** The operator may know a manager by another name than its own. */
  private boolean hasAnswered(Address address) {
    return managerPoll.answers().stream().anyMatch(each -> each.address().equals(address));
  }

  List<Address> unseatedBeside(List<Seat> seats) {
    return wanted.stream()
        .filter(address -> !address.equals(self.address()))
        .filter(address -> seats.stream().noneMatch(seat -> seat.address().equals(address)))
        .toList();
  }
}
