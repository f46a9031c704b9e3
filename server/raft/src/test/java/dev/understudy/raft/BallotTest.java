package dev.understudy.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.env.Address;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BallotTest {
  /**
   * A letter for each of three voters and a learner: Sure, Doubted, doubted and Rebooted since the
   * trial, on a New disk, Waived, Off (written off), or absent.
   */
  @ParameterizedTest
  @CsvSource({
    "SS--,true",
    "SD--,false",
    "SD-S,false",
    "DDDD,true",
    "DDD-,false",
    "DDDO,true",
    "DDRD,false",
    "DDND,true",
    "SNNS,false",
    "DDOD,true",
    "SOOS,false",
    "DDWW,true",
    "SWWS,false"
  })
  void anElectionIsWonWithASureMajorityOrWithEveryone(String answers, boolean won) {
    Address address = new Address("manager", 1);
    List<Seat> seats =
        IntStream.range(0, 4).mapToObj(id -> new Seat(id, address, id + 1, id < 3)).toList();
    Ballot trial = Ballot.forTrial();
    Ballot election = trial.forElection();
    for (Seat seat : seats) {
      char answer = answers.charAt(seat.id());
      if (answer != '-' && answer != 'O') {
        trial.add(sender(seat, answer, 1), answer == 'W');
        election.add(sender(seat, answer, answer == 'R' ? 2 : 1), answer == 'W');
      }
    }
    List<Long> off =
        seats.stream().filter(seat -> answers.charAt(seat.id()) == 'O').map(Seat::disk).toList();
    assertEquals(won, election.isWon(new Membership(seats), off));
  }

  private static Envelope.Sender sender(Seat seat, char answer, long boot) {
    DiskMark mark = new DiskMark(answer == 'N' ? 99 : seat.disk(), boot, 1);
    return new Envelope.Sender(
        1, 0, seat.id(), seat.address(), mark, "SNW".indexOf(answer) >= 0 ? mark.disk() : 0);
  }
}
