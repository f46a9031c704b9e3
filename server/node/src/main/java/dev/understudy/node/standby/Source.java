package dev.understudy.node.standby;

import dev.understudy.env.Address;
import dev.understudy.env.ClusterAddress;
import dev.understudy.env.Environment;
import dev.understudy.node.link.NodeParts;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.state.archive.LogLinks;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.archive.LogTail;
import dev.understudy.state.archive.PollTime;
import dev.understudy.state.archive.ReaderClock;
import dev.understudy.state.reach.MemberLocations;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A node's way to the cluster that its partitions follow. They all share its connections. */
final class Source {
  /** The lag reaches this and two round trips. A shorter pause makes more and smaller steps. */
  private static final long POLL_PAUSE_NANOS = 100_000_000;

  final String address;
  final MemberLocations memberLocations;
  final LogTail tail;
  final Downloads downloads;
  private final LogLinks links;

  private record OwnClock(NodeParts parts, Consumer<PollTime> comparer) implements ReaderClock {
    @Override
    public long millis() {
      return parts.clock().wallMillis();
    }

    @Override
    public void onPolled(PollTime time) {
      comparer.accept(time);
    }
  }

  Source(NodeParts parts, String address, Consumer<PollTime> comparer) {
    this.address = address;
    Environment env = parts.env();
    Switchboard switchboard =
        new Switchboard(env, ClusterAddress.idIn(address), parts.log().self());
    memberLocations = new MemberLocations(env, switchboard, Address.parseAll(address));
    links =
        new LogLinks(env, switchboard, new OwnClock(parts, comparer), parts.switchboard()::level);
    tail =
        new LogTail(
            env, links, POLL_PAUSE_NANOS, parts.log().cluster() + parts.log().self().node());
    downloads = new Downloads(env, switchboard, memberLocations, parts.state().space());
  }

  /** Null until one of its nodes has named its managers. */
  @Nullable String heardAddress() {
    List<Address> managers = memberLocations.heardManagers();
    return managers.isEmpty()
        ? null
        : new ClusterAddress(ClusterAddress.idIn(address), managers).toString();
  }

  /** One attempt, whose answer is NotNow if there was none. */
  void askPrimary(int partition, LongFunction<LogMessage> question, Consumer<LogMessage> then) {
    links.askPrimary(memberLocations, partition, question, then);
  }

  void close() {
    memberLocations.close();
    links.close();
  }
}
