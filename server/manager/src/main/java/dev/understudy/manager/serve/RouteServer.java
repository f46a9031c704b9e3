package dev.understudy.manager.serve;

import dev.understudy.env.Environment;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.routes.RouteMessage;
import dev.understudy.protocol.routes.RoutePage;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Family;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Answers clients from the applied state, on followers as on the leader. */
public final class RouteServer {
  /** A client that asks for more than it reads is cut off. */
  private static final long MAX_BACKLOG_BYTES = 64 << 20;

  private final Environment env;
  private final Supplier<ClusterState> states;
  private final Supplier<List<NodeAddress>> managers;
  private final BooleanSupplier busy;
  private final BooleanSupplier upToDate;
  private final Observer observer;
  private final Map<Integer, byte[]> pages = new HashMap<>();

  /** While it is busy with what no other manager can do, it hangs up and clients ask the next. */
  public RouteServer(
      Environment env,
      Switchboard switchboard,
      Supplier<ClusterState> states,
      Supplier<List<NodeAddress>> managers,
      BooleanSupplier busy,
      BooleanSupplier upToDate,
      Observer observer) {
    this.env = env;
    this.states = states;
    this.managers = managers;
    this.busy = busy;
    this.upToDate = upToDate;
    this.observer = observer;
    switchboard.accept(
        Hello.Purpose.ROUTES,
        Family.serving(
            RouteMessage.CODEC,
            RouteMessage.AskOverview.class,
            RouteMessage.AskPage.class,
            RouteMessage.Lookup.class,
            RouteMessage.AskManagers.class),
        Asker::new);
  }

  public void onChanged(Config config) {
    if (!pages.isEmpty()) {
      for (PartitionRanges.Run run : config.partitions().runs()) {
        int last = RoutePage.pageOf(run.first() + run.count() - 1);
        for (int page = RoutePage.pageOf(run.first()); page <= last; page++) {
          pages.remove(page);
        }
      }
    }
  }

  private final class Asker implements Channel.Handler<RouteMessage> {
    @Override
    public void onMessage(Channel<RouteMessage> channel, RouteMessage message) {
      if (busy.getAsBoolean()) {
        channel.close();
        return;
      }
      observer.onManagerMessages(2);
      RouteMessage answer = answer(states.get(), message);
      channel.send(
          answer instanceof RouteMessage.Overview overview && !upToDate.getAsBoolean()
              ? new RouteMessage.Stale(overview)
              : answer);
      if (channel.backlogBytes() > MAX_BACKLOG_BYTES) {
        channel.close();
      }
    }

    @Override
    public void onClosed(Channel<RouteMessage> channel, Channel.Ending ending, String reason) {}
  }

  private RouteMessage answer(ClusterState state, RouteMessage message) {
    int partitions = state.isLaidOut() ? state.plan().partitions() : 0;
    if (message instanceof RouteMessage.AskPage ask
        && ask.page() >= 0
        && ask.page() < RoutePage.count(partitions)) {
      return new RouteMessage.Page(
          ask.page(), pages.computeIfAbsent(ask.page(), page -> encode(state, page)));
    } else if (message instanceof RouteMessage.Lookup lookup) {
      return new RouteMessage.Found(
          lookup.partitions().stream()
              .limit(RouteMessage.MAX_LOOKUPS)
              .map(partition -> locate(state, partition))
              .toList());
    } else if (message instanceof RouteMessage.AskManagers) {
      return new RouteMessage.Managers(managers.get().stream().map(NodeAddress::address).toList());
    }
    byte[] schema = partitions == 0 ? new byte[0] : state.enabledSchema();
    return new RouteMessage.Overview(partitions, env.wallMillis(), schema);
  }

  private static byte[] encode(ClusterState state, int page) {
    return RoutePage.encode(
        page,
        state.plan().partitions(),
        partition -> state.configOf(partition).route(),
        node -> state.entry(node).record().address());
  }

  private static CallMessage.Located locate(ClusterState state, int partition) {
    if (!state.hasPartition(partition)) {
      return new CallMessage.Located(partition, null, List.of());
    }
    Config config = state.configOf(partition);
    return new CallMessage.Located(partition, config.route(), state.addresses(List.of(config)));
  }
}
