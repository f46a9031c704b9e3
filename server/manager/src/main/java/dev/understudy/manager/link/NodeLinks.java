package dev.understudy.manager.link;

import dev.understudy.env.Environment;
import dev.understudy.protocol.Era;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Suspicion;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Accepts nodes' connections, and passes what they say to the leader if it is this manager. */
public final class NodeLinks {
  /** The leader's share of time for one registration, which takes it about half as long. */
  private static final long ARRIVAL_NANOS = 500_000L;

  /** Arrivals worth this much time come at once, so that a rack's restart waits for nothing. */
  private static final long BURST_NANOS = 250_000_000L;

  private static final int ASSUMED_MANAGERS = 5;

  private final Environment env;
  private final IntSupplier fleetSize;
  private final Supplier<Era> era;
  private long nextArrivalNanos;
  private final Supplier<List<NodeAddress>> managers;
  private final Observer observer;
  private final BiConsumer<NodeLink, ReportMessage.ForGroup> group;
  private final Map<Member, NodeLink> links = new LinkedHashMap<>();
  private @Nullable Listener leader;

  /** Hears from the nodes while this manager leads. */
  public interface Listener {
    void onMessage(NodeLink link, ReportMessage message);

    void onClosed(NodeLink link);
  }

  public NodeLinks(
      Environment env,
      Switchboard switchboard,
      Supplier<List<NodeAddress>> managers,
      IntSupplier fleetSize,
      Supplier<Era> era,
      BiConsumer<NodeLink, ReportMessage.ForGroup> group,
      Observer observer) {
    this.group = group;
    this.fleetSize = fleetSize;
    this.era = era;
    this.env = env;
    this.managers = managers;
    this.observer = observer;
    switchboard.accept(Hello.Purpose.REPORTS, ReportMessage.CODEC, Handler::new);
  }

  /** The managers of the group, each with its id in place of a node's. */
  public List<NodeAddress> managers() {
    return managers.get();
  }

  public Era era() {
    return era.get();
  }

  public void listen(@Nullable Listener listener) {
    leader = listener;
  }

  public @Nullable NodeLink of(Member life) {
    return links.get(life);
  }

  public List<NodeLink> all() {
    return List.copyOf(links.values());
  }

  /** Closes the connection of a life that has ended, which may never be reset by the other side. */
  public void drop(Member life) {
    NodeLink link = links.remove(life);
    if (link != null) {
      link.close();
    }
  }

  /** Nodes knock at random, so each manager hands out its share of the leader's time. */
  private ReportMessage.Appointment appoint() {
    long now = env.nanos();
    int sharers = managers().isEmpty() ? ASSUMED_MANAGERS : managers().size();
    nextArrivalNanos = Math.max(nextArrivalNanos, now - BURST_NANOS) + sharers * ARRIVAL_NANOS;
    long waitNanos = Math.max(0, nextArrivalNanos - now);
    // A manager that has yet to read its log knows the fleet only by its queue.
    int size = Math.max(fleetSize.getAsInt(), (int) (waitNanos / ARRIVAL_NANOS));
    return new ReportMessage.Appointment(waitNanos / 1_000_000, size);
  }

  /** Such a node goes on serving where this manager counts on it to stop. */
  private final class Handler implements Channel.Handler<ReportMessage> {
    private @Nullable NodeLink link;
    private List<Suspicion> noted = List.of();

    @Override
    public void onOpen(Channel<ReportMessage> channel, Hello hello) {
      link = new NodeLink(hello, channel, () -> era().epoch(), observer);
    }

    @Override
    public void onMessage(Channel<ReportMessage> channel, ReportMessage message) {
      NodeLink from = Objects.requireNonNull(link);
      observer.onManagerMessages(1);
      if (message instanceof ReportMessage.Knock) {
        from.send(appoint());
        return;
      } else if (message instanceof ReportMessage.ForGroup forGroup) {
        group.accept(from, forGroup);
        return;
      } else if (message instanceof ReportMessage.Ping ping) {
        // Only a ping makes this the node's link: a dial that it gave up on may arrive late.
        if (links.get(from.life()) != from) {
          drop(from.life());
          links.put(from.life(), from);
        }
        from.syncedVersion = ping.syncedVersion();
        from.loops = ping.loops();
        from.knownVersion = ping.knownVersion();
        from.leapAtPing = era().leap();
      } else if (message instanceof ReportMessage.Complaints complaints) {
        note(from, complaints.suspicions());
        from.suspicions = complaints.suspicions();
        from.complainedNanos = env.nanos();
      }
      if (leader != null) {
        leader.onMessage(from, message);
      } else if (message instanceof ReportMessage.Ping || message instanceof ReportMessage.Report) {
        from.send(new ReportMessage.NotLeader(managers.get(), env.wallMillis()));
      }
    }

    private void note(NodeLink from, List<Suspicion> suspicions) {
      if (leader == null) {
        if (!noted.containsAll(suspicions)) {
          from.send(new ReportMessage.Noted());
        }
        noted = suspicions;
      } else {
        noted = List.of();
      }
    }

    @Override
    public void onClosed(Channel<ReportMessage> channel, Channel.Ending ending, String reason) {
      if (link != null && links.remove(link.life(), link) && leader != null) {
        leader.onClosed(link);
      }
    }
  }
}
