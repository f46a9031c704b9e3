package dev.understudy.manager.decide;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Proposal;
import dev.understudy.protocol.report.ReportMessage;
import java.util.HashMap;
import java.util.Map;

/**
 * Machines that are still opening their disks. A partition that is about to go on alone waits for
 * one, for as long as P4's limit leaves it after rule 1's wait.
 */
final class StartingMachines {
  /** Of the 15 s, a write has waited 8, and finding the failure may have taken 3. */
  private static final long SPARE_NANOS = 4_000_000_000L;

  private final PartitionFacts facts;
  private final Map<Integer, Long> heardNanosByMachine = new HashMap<>();

  /** By partition, until it has committed under another floor and so may wait anew. */
  private final Map<Integer, Delay> delays = new HashMap<>();

  private record Delay(long floorIndex, long untilNanos) {}

  StartingMachines(PartitionFacts facts) {
    this.facts = facts;
  }

  void onStarting(int node) {
    heardNanosByMachine.put(NodeIds.machine(node), facts.agenda.now());
  }

  /**
   * Whether a current proposal must wait. If so, the task runs when it no longer must. A stand-in
   * that is named meanwhile outdates the proposal.
   */
  boolean putsOff(Proposal proposal, long commitNanos, Runnable again) {
    Config config = facts.state.config(proposal.partition());
    if (config.solo() != Config.Solo.OFFERED
        || proposal.kind() != Proposal.Kind.MEMBERS
        || config.hasLogKeeper()
        || Member.spanTwoMachines(
            PartitionFacts.those(proposal.subjects(), each -> !each.isLogKeeper()))
        || !isAnyBeside(config.primary().node())) {
      return false;
    }
    long now = facts.agenda.now();
    long floorIndex = config.evidence().floor().index();
    Delay delay = delays.get(config.partition());
    if (delay == null || delay.floorIndex != floorIndex) {
      ReportMessage.Report report = facts.view(config.primary()).report();
      long goingAloneNanos = commitNanos + (report == null ? 0 : report.syncNanos());
      delay = new Delay(floorIndex, now + SPARE_NANOS - goingAloneNanos);
      delays.put(config.partition(), delay);
    }
    if (now >= delay.untilNanos) {
      return false;
    }
    facts.agenda.reached("manager: going on alone waits for a machine that is starting");
    facts.agenda.after(delay.untilNanos - now, again);
    return true;
  }

  private boolean isAnyBeside(int primary) {
    long lapsedNanos = facts.agenda.now() - ReportMessage.Starting.LAPSE_NANOS;
    heardNanosByMachine.values().removeIf(nanos -> nanos < lapsedNanos);
    return heardNanosByMachine.keySet().stream().anyMatch(each -> each != NodeIds.machine(primary));
  }
}
