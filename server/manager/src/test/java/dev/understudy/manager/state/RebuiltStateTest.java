package dev.understudy.manager.state;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.manager.ClusterPlan;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A rebuild finds a partition with the members 0 and 1, and the learner 2. */
class RebuiltStateTest {
  private static final long DISK = 7;
  private static final int LEARNER = 2;
  private static final Member PRIMARY = new Member(0, DISK, 100);
  private static final Config LAST =
      new Config(
          0,
          5,
          1,
          PRIMARY,
          List.of(PRIMARY, new Member(1, DISK, 100)),
          List.of(new Config.Learner(LEARNER, DISK, 0)),
          List.of(),
          List.of(),
          List.of(),
          Config.Evidence.NONE,
          false,
          NodeIds.NONE,
          Config.Solo.FORBIDDEN,
          0);
  private static final RebuiltState.Disk INTACT =
      new RebuiltState.Disk(DISK, Set.of(0), partition -> false);

  private final Map<Integer, RebuiltState.Disk> disks =
      new HashMap<>(Map.of(0, INTACT, 1, INTACT, LEARNER, INTACT));

  @Test
  void itGoesOnIfAllThreeAnswer() {
    assertTrue(goesOn());
  }

  @Test
  void anEmptiedLearnerMayHaveBecomeAMember() {
    disks.put(LEARNER, new RebuiltState.Disk(DISK + 1, Set.of(), partition -> true));
    assertFalse(goesOn());
  }

  @Test
  void soMayOneThatIsWrittenOff() {
    disks.remove(LEARNER);
    assertFalse(goesOn());
  }

  private boolean goesOn() {
    return new RebuiltState(new ClusterPlan(1, 2, 3), 1, disks, any -> true)
        .goesOn(LAST, List.of());
  }
}
