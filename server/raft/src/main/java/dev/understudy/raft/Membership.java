package dev.understudy.raft;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The seats of the group, in order of id. It takes effect when logged, not when committed. */
record Membership(List<Seat> seats) {
  static final Membership NONE = new Membership(List.of());
  private static final Codec<List<Seat>> SEATS = Records.listOf(Seat.CODEC);
  static final Codec<Membership> CODEC =
      Codec.of(
          (membership, out) -> SEATS.encode(membership.seats, out),
          in -> new Membership(SEATS.decode(in)));

  Membership {
    seats = seats.stream().sorted(Comparator.comparingInt(Seat::id)).toList();
  }

  @Nullable Seat seat(int id) {
    for (Seat seat : seats) {
      if (seat.id() == id) {
        return seat;
      }
    }
    return null;
  }

  /** The seats that may hold something of the log. */
  List<Seat> everyone(List<Long> writtenOff) {
    return seats.stream()
        .filter(seat -> seat.disk() != 0 && !writtenOff.contains(seat.disk()))
        .toList();
  }

  boolean isVoter(int id, long disk) {
    Seat seat = seat(id);
    return seat != null && seat.voter() && seat.disk() == disk;
  }

  /** Whether more than half of the voters pass. Smaller quorums need not meet across a change. */
  boolean isMajority(Predicate<Seat> test) {
    int lead = 0;
    for (Seat seat : seats) {
      if (seat.voter()) {
        lead += test.test(seat) ? 1 : -1;
      }
    }
    return lead > 0;
  }

  Membership with(Seat seat) {
    List<Seat> changed = new ArrayList<>(without(seat.id()).seats);
    changed.add(seat);
    return new Membership(changed);
  }

  Membership without(int id) {
    return new Membership(seats.stream().filter(seat -> seat.id() != id).toList());
  }

  LogEntry toEntry(long term) {
    return new LogEntry(term, LogEntry.Kind.MEMBERSHIP, CODEC.toBytes(this));
  }
}
