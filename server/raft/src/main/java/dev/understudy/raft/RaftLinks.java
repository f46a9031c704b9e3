package dev.understudy.raft;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.env.Receiver;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The connections between managers. Requests go out on a connection that this side dialled and
 * answers come back on the same one, so each side can tell when its own has gone silent. Silence is
 * counted in ticks, which stop while this process is paused.
 */
final class RaftLinks {
  private static final int REDIAL_AFTER_TICKS = 30;
  private static final int DROP_INCOMING_AFTER_TICKS = 200;
  private static final int WAIT_AFTER_FAILURE_TICKS = 2;

  private final Environment env;
  private final Switchboard switchboard;
  private final Listener listener;
  private final Map<Address, Link> outgoing = new LinkedHashMap<>();
  private final List<Link> incoming = new ArrayList<>();
  private final Set<Address> vacant = new HashSet<>();
  private final Map<Address, Integer> zones = new HashMap<>();
  private final int ownZone;
  private long ticks;
  private String lastRejection = "";

  interface Listener {
    Envelope.Sender self();

    void onMessage(Envelope envelope, Consumer<RaftMessage> reply);

    /** A connection that worked has broken, and now nothing listens there. */
    void onGone(Address address);
  }

  RaftLinks(Environment env, Switchboard switchboard, RaftOptions options, Listener listener) {
    ownZone = options.zone();
    zones.put(options.address(), ownZone);
    this.env = env;
    this.switchboard = switchboard;
    this.listener = listener;
  }

  void listen() {
    switchboard.accept(Hello.Purpose.RAFT, Envelope.CODEC, () -> new Link(null));
  }

  /** Sends if it can. Raft repeats whatever matters. */
  void send(Address to, RaftMessage message) {
    Link link = outgoing.get(to);
    (link == null ? dial(to) : link).send(message);
  }

  /** Sends on the latest connection that the other side has dialled and spoken on, if any. */
  void sendBack(Address to, RaftMessage message) {
    incoming.stream()
        .filter(link -> link.channel != null && to.equals(link.speaker))
        .max(Comparator.comparingLong(link -> link.heardAtTick))
        .ifPresent(link -> link.send(message));
  }

  /** See {@link Channel#unacknowledgedNanos}. A dial says nothing, as it is seldom repeated. */
  long unacknowledgedNanos(Address to) {
    Link link = outgoing.get(to);
    Channel<Envelope> channel = link == null ? null : link.channel;
    return channel != null && channel.isOpen() ? channel.unacknowledgedNanos() : 0;
  }

  /** See {@link Raft#buildLevel}. */
  int buildLevel(Address to) {
    Link link = outgoing.get(to);
    return link == null || link.channel == null ? 0 : link.buildLevel;
  }

  /** Whether the last dial found no such host, or nothing listening. Silence shows neither. */
  boolean isVacant(Address address) {
    return vacant.contains(address);
  }

  int zoneOf(Address address) {
    return zones.getOrDefault(address, Raft.UNKNOWN_ZONE);
  }

  void tick() {
    ticks++;
    outgoing.values().removeIf(link -> link.closeIfSilentFor(REDIAL_AFTER_TICKS));
    incoming.removeIf(link -> link.closeIfSilentFor(DROP_INCOMING_AFTER_TICKS));
  }

  private Link dial(Address to) {
    Link link = new Link(to);
    link.channel = switchboard.connect(to, Hello.Purpose.RAFT, Envelope.CODEC, link);
    outgoing.put(to, link);
    return link;
  }

  private final class Link implements Channel.Handler<Envelope> {
    private final @Nullable Address dialled;
    private @Nullable Channel<Envelope> channel;
    private @Nullable Address speaker;
    private long heardAtTick = ticks;
    private int buildLevel;
    private boolean worked;
    private boolean replacesBroken;

    Link(@Nullable Address dialled) {
      this.dialled = dialled;
    }

    void send(RaftMessage message) {
      if (channel != null) {
        channel.send(new Envelope(listener.self(), ownZone, message));
      }
    }

    boolean closeIfSilentFor(int limitTicks) {
      if (ticks - heardAtTick < (channel == null ? WAIT_AFTER_FAILURE_TICKS : limitTicks)) {
        return false;
      }
      if (channel != null) {
        channel.close();
        vacant.remove(dialled);
      }
      return true;
    }

    @Override
    public void onOpen(Channel<Envelope> opened, Hello hello) {
      channel = opened;
      buildLevel = hello.levels().built();
      if (dialled == null) {
        incoming.add(this);
      } else {
        vacant.remove(dialled);
      }
    }

    @Override
    public void onMessage(Channel<Envelope> from, Envelope envelope) {
      heardAtTick = ticks;
      worked = true;
      speaker = envelope.from().address();
      zones.put(speaker, envelope.zone());
      listener.onMessage(envelope, this::send);
    }

    @Override
    public void onClosed(Channel<Envelope> closed, Channel.Ending ending, String reason) {
      channel = null;
      heardAtTick = ticks;
      if (dialled == null) {
        return;
      }
      if (ending == Channel.Ending.REFUSED || reason.startsWith(Receiver.UNKNOWN_HOST)) {
        vacant.add(dialled);
      } else {
        vacant.remove(dialled);
      }
      if (worked) {
        dial(dialled).replacesBroken = true;
      } else if (ending == Channel.Ending.REFUSED && replacesBroken) {
        listener.onGone(dialled);
      } else if (ending == Channel.Ending.REJECTED && !reason.equals(lastRejection)) {
        lastRejection = reason;
        env.log(Environment.Level.WARN, "the manager at " + dialled + " refused us: " + reason);
      }
    }
  }
}
