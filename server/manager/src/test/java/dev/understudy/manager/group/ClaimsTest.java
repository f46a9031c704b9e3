package dev.understudy.manager.group;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.manager.ClusterPlan;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.PartitionRanges;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClaimsTest {
  private static final Member LIFE = new Member(0, 1, 1);

  /** Its own streams are 8 and 9, with four partitions each. */
  private static final ClusterPlan PLAN = new ClusterPlan(8, 3, 3, 1, 8, 2);

  private static Config stream(int number, long born, long version, int... partitions) {
    return Config.settled(number, version, LIFE, List.of(LIFE), Config.Solo.FORBIDDEN)
        .withStream(new Config.OfStream(PartitionRanges.of(partitions), born));
  }

  private static Claims of(Config... stored) {
    return new Claims(PLAN, List.of(stored), Comparator.comparingLong(Config::version));
  }

  private static List<Integer> owners(Claims claims) {
    return claims.owners.stream().map(Config::partition).toList();
  }

  @Test
  void aParentThatHasBeenRecoveredSinceWinsOverItsChildren() {
    Claims claims =
        of(stream(8, 1, 30, 0, 1, 2, 3), stream(10, 20, 20, 0, 1), stream(11, 20, 25, 2, 3));

    assertEquals(List.of(8), owners(claims));
  }

  @Test
  void aParentThatHasLostAnyPartitionHasEnded() {
    Claims claims = of(stream(8, 1, 10, 0, 1, 2, 3), stream(10, 20, 20, 0, 1));

    assertEquals(List.of(10), owners(claims));
  }

  @Test
  void whatIsLeftOverWaitsAloneOrInItsPlannedStream() {
    Claims claims = of(stream(8, 1, 10, 0, 1, 2, 3), stream(10, 20, 20, 0, 1));

    assertEquals(List.of(2, 3, 9), claims.leftovers());
  }
}
