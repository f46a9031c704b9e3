package dev.understudy.manager.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.raft.Raft;
import dev.understudy.raft.Seat;
import java.lang.reflect.Proxy;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Manager 1 hears a waiting node that reaches no other, and takes that node for up. */
class LeaderReachabilityTest {
  private final World world = new World(1);
  private final Machine machine = world.add("manager");
  private final Seat first = new Seat(0, machine.address(), 1, true, 1);
  private final LeaderReachability reachability =
      new LeaderReachability(machine.start(), follower(), 1, node -> false);
  private @Nullable Seat leader;
  private int offers;

  @AfterEach
  void close() {
    world.close();
  }

  @Test
  void aManagerThatWasCutOffGivesItsZoneTimeToReachTheLeader() {
    findLeaderAfter(15_000);

    hearTheNodeFor(2_000);
    assertEquals(0, offers);

    hearTheNodeFor(1_000);
    assertTrue(offers > 0);
  }

  @Test
  void aLeaderThatAnElectionHasJustBroughtIsChallengedSoon() {
    findLeaderAfter(300);

    hearTheNodeFor(500);

    assertTrue(offers > 0);
  }

  private void findLeaderAfter(int millis) {
    follow(first);
    world.runFor(ofSeconds(5));
    follow(null);
    hearTheNodeFor(millis);
    follow(first);
  }

  private void follow(@Nullable Seat seat) {
    leader = seat;
    reachability.onGroupChanged();
  }

  private void hearTheNodeFor(int millis) {
    for (int passed = 0; passed < millis; passed += 100) {
      reachability.onReach(7, new ReportMessage.Reach(List.of(1), true));
      world.runFor(ofMillis(100));
    }
  }

  private Raft follower() {
    return (Raft)
        Proxy.newProxyInstance(
            Raft.class.getClassLoader(),
            new Class<?>[] {Raft.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "leader" -> leader;
                  case "seats" -> List.of(first, first, first);
                  case "term" -> 1L;
                  case "syncNanos" -> 0L;
                  case "offerToLead" -> offers++;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
