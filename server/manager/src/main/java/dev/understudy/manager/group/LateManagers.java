package dev.understudy.manager.group;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.protocol.report.RebuildMessage;
import dev.understudy.raft.Raft;
import dev.understudy.raft.Seat;
import java.util.List;
import java.util.function.Consumer;

/**
 * Has the leader seat the listed managers that a rebuild went on without, when they answer. Until
 * then nobody knows their numbers.
 */
public final class LateManagers {
  private static final long CALL_EVERY_NANOS = 500_000_000L;

  private final Environment env;
  private final Address self;
  private final Raft raft;
  private final ClusterState state;
  private final Consumer<List<Address>> onSeated;
  private final ManagerPoll managerPoll;
  private boolean closed;

  /**
   * Starts calling.
   *
   * @param onSeated commits that these are awaited no more, so that one may be removed for good
   */
  public LateManagers(
      Environment env,
      Address self,
      Raft raft,
      ClusterState state,
      Consumer<List<Address>> onSeated) {
    this.env = env;
    this.self = self;
    this.raft = raft;
    this.state = state;
    this.onSeated = onSeated;
    managerPoll = new ManagerPoll(env, state.unseatedManagers());
    call();
  }

  public void close() {
    closed = true;
    managerPoll.close();
  }

  private void call() {
    List<Address> unseated = state.unseatedManagers();
    if (closed || unseated.isEmpty()) {
      close();
      return;
    }
    env.schedule(CALL_EVERY_NANOS, this::call);
    List<Address> seated =
        raft.seats().stream().map(Seat::address).filter(unseated::contains).toList();
    if (!seated.isEmpty()) {
      onSeated.accept(seated);
    }
    managerPoll.call(new RebuildMessage.Enlist(self, false, 0));
    managerPoll.answers().stream()
        .filter(each -> unseated.contains(each.address()))
        .filter(each -> each.cluster() == 0 || each.cluster() == raft.cluster())
        .forEach(each -> raft.add(each.id(), each.address()));
  }
}
