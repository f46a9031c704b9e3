package dev.understudy.simulation.faults;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.Monitor;
import dev.understudy.emulator.World;
import dev.understudy.simulation.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which majorities of the managers could decide without risking a forgotten decision: those of sure
 * managers, or any once every manager is there to be heard.
 */
public final class ManagerDisks {
  /** A manager that has been this long with a majority that can decide has caught up with it. */
  static final long CATCH_UP_NANOS = 5_000_000_000L;

  private static final long NEVER = Long.MAX_VALUE;

  private final World world;
  private final List<Host> managers;
  private final int everyone;
  private final long[] withMajoritySince;
  private long harmedNanos;
  private boolean everLostHalf;

  /** Sets of managers, with a bit for each. */
  private int rebooted;

  private int harmed;

  private int doubts;

  private int restored;

  /** Damage may lie unread for any time, so only a run that began after it can mend it. */
  private int damaged;

  private final int[] damagedLives;

  ManagerDisks(World world, List<Host> managers) {
    this.world = world;
    this.managers = managers;
    everyone = (1 << managers.size()) - 1;
    withMajoritySince = new long[managers.size()];
    damagedLives = new int[managers.size()];
  }

  void onBootMemoryLost(int id) {
    rebooted |= 1 << id;
    withMajoritySince[id] = NEVER;
    countDoubt();
  }

  private void countDoubt() {
    doubts += isMajority(everyone & ~(rebooted | harmed | unseated())) ? 0 : 1;
  }

  /** How often too few managers had run on to show that the group has no old images. */
  int doubts() {
    return doubts;
  }

  void onHarm(int id, Monitor.Harm harm) {
    harmed |= 1 << id;
    harmedNanos = world.nanos();
    countDoubt();
    restored |= harm == Monitor.Harm.RESTORED ? 1 << id : 0;
    everLostHalf |= haveLostHalf();
    damaged |= harm == Monitor.Harm.DAMAGED ? 1 << id : 0;
    damagedLives[id] = managers.get(id).life();
    withMajoritySince[id] = NEVER;
  }

  public long harmedNanos() {
    return harmedNanos;
  }

  public boolean haveLostHalf() {
    return !isMajority(everyone & ~harmed) && restored == 0;
  }

  /** Not after another harm, though some may have been restored in this very moment. */
  boolean mayAllBeRestored() {
    return (damaged | unseated()) == 0
        && !everLostHalf
        && (harmed == 0 || (harmed == restored && harmedNanos == world.nanos()));
  }

  public boolean areAllImages() {
    return restored == everyone;
  }

  /** They have had the time to rebuild themselves, or to find that they had forgotten nothing. */
  public void onImagesOutlived() {
    harmed = 0;
    restored = 0;
  }

  boolean haveEverLostHalf() {
    return everLostHalf;
  }

  /** A group has begun anew on that manager. Those that cannot join it now hold none of its log. */
  public void onRefounded(Machine founder) {
    for (int id = 0; id < managers.size(); id++) {
      if (!ProcessFaults.works(managers.get(id)) || !reaches(founder, 1 << id)) {
        harmed |= 1 << id;
        withMajoritySince[id] = NEVER;
      }
    }
  }

  /** The managers have a leader again, in answer to a command from that time. */
  public void onRebuilt(long askedNanos) {
    for (int id = 0; id < managers.size() && harmedNanos < askedNanos; id++) {
      if (managers.get(id).healthySince() < askedNanos) {
        rebooted |= harmed & 1 << id;
        harmed &= ~(1 << id);
      } else {
        // The new group may have been founded without it.
        harmed |= 1 << id;
        withMajoritySince[id] = NEVER;
      }
    }
  }

  /**
   * Whether each decision would be left on an intact disk, if this manager's were harmed.
   *
   * @param orIsMissed whether it is enough that nobody could overlook a loss
   */
  boolean canSpare(int id, int leader, boolean orIsMissed) {
    if (orIsMissed && (restored | damaged | unseated()) == 0) {
      return true;
    }
    int bad = harmed | damaged | unseated() | 1 << id;
    return isMajority(everyone & ~bad)
        || (leader >= 0 && (bad & 1 << leader) == 0 && !haveLostHalf());
  }

  /** The majorities as they are now. To be called several times a second. */
  List<Integer> review() {
    int working = 0;
    for (int id = 0; id < managers.size(); id++) {
      working |= ProcessFaults.works(managers.get(id)) ? 1 << id : 0;
    }
    int intact = working & ~(harmed | damaged | unseated());
    int usable = working == everyone && areLinked(everyone) ? intact : intact & ~rebooted;
    List<Integer> majorities = new ArrayList<>();
    for (int set = usable; set > 0; set = (set - 1) & usable) {
      if (Integer.bitCount(set) == managers.size() / 2 + 1 && areLinked(set)) {
        majorities.add(set);
      }
    }
    for (int id = 0; id < managers.size(); id++) {
      int bit = 1 << id;

      boolean led = (working & bit) != 0 && !majorities.isEmpty() && areLinked(working);
      withMajoritySince[id] = led ? Math.min(withMajoritySince[id], world.nanos()) : NEVER;
      if (withMajoritySince[id] <= world.nanos() - CATCH_UP_NANOS) {
        rebooted &= ~bit;
        harmed &= ~bit;
        restored &= ~bit;
        damaged &= managers.get(id).life() > damagedLives[id] ? ~bit : everyone;
      }
    }
    return majorities;
  }

  /** Whether the machine reaches every manager of the set. */
  boolean reaches(Machine machine, int set) {
    for (int id = 0; id < managers.size(); id++) {
      if ((set & 1 << id) != 0 && !world.areLinked(machine, managers.get(id).loops.get(0))) {
        return false;
      }
    }
    return true;
  }

  private boolean areLinked(int set) {
    return IntStream.range(0, managers.size())
        .allMatch(id -> (set & 1 << id) == 0 || reaches(managers.get(id).loops.get(0), set));
  }

  private boolean isMajority(int set) {
    return Integer.bitCount(set) > managers.size() / 2;
  }

  private int unseated() {
    return IntStream.range(0, managers.size())
        .map(id -> managers.get(id).unseated ? 1 << id : 0)
        .sum();
  }
}
