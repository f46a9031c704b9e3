package dev.understudy.manager.group;

import dev.understudy.env.Address;
import dev.understudy.protocol.report.RebuildMessage;
import dev.understudy.raft.Raft;
import java.util.ArrayList;
import java.util.List;

/**
 * Seats the listed managers that a rebuild went on without, when they answer. Until then nobody
 * knows their numbers. It lasts for as long as the coordinator runs, and acts while that leads.
 */
final class Stragglers {
  private static final long CALL_EVERY_NANOS = 500_000_000L;

  private final Coordinator self;
  private final long epoch;
  private final List<Address> unseated;
  private final Muster muster;

  Stragglers(Coordinator self, List<Address> unseated) {
    this.self = self;
    this.epoch = self.raft().epoch();
    this.unseated = new ArrayList<>(unseated);
    this.muster = new Muster(self.env(), unseated);
  }

  void call() {
    Raft raft = self.raft();
    raft.seats().forEach(seat -> unseated.remove(seat.address()));
    if (unseated.isEmpty() || raft.epoch() != epoch) {
      muster.close();
      return;
    }
    self.env().schedule(CALL_EVERY_NANOS, this::call);
    if (raft.isLeader()) {
      muster.call(new RebuildMessage.Enlist(self.address(), false, 0));
      muster.answers().stream()
          .filter(each -> unseated.contains(each.address()))
          .filter(each -> each.cluster() == 0 || each.cluster() == raft.cluster())
          .forEach(each -> raft.add(each.id(), each.address()));
    }
  }
}
