package dev.understudy.manager.serve;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.protocol.MailEnvelope;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Carries messages between nodes that only managers connect. Their senders repeat what is lost, so
 * it drops whatever would take more than a fixed part of the manager's time or heap.
 */
public final class MailTunnel {
  private static final long PERIOD_NANOS = 100_000_000L;
  private static final long MOST_BYTES_IN_A_PERIOD = 2 << 20;

  /** An envelope takes the loop as long as this many bytes more would. */
  private static final int ENVELOPE_WEIGHT_BYTES = 1 << 10;

  private static final long MOST_BACKLOG_BYTES = 16 << 20;
  private static final long SILENT_NANOS = 2_000_000_000L;
  private static final long IDLE_NANOS = 30_000_000_000L;

  private final Environment env;
  private final Switchboard switchboard;
  private final IntFunction<@Nullable Address> addresses;
  private final Map<Integer, End> byNode = new HashMap<>();
  private final Set<End> open = new LinkedHashSet<>();
  private boolean isTicking;

  /** What it has taken in this period, beyond what earlier ones have paid for. */
  private long takenBytes;

  private long backlogBytes;

  /** The addresses are those of the nodes that may be up. */
  public MailTunnel(
      Environment env, Switchboard switchboard, IntFunction<@Nullable Address> addresses) {
    this.env = env;
    this.switchboard = switchboard;
    this.addresses = addresses;
    switchboard.accept(Hello.Purpose.MAIL_TUNNEL, MailEnvelope.CODEC, End::new);
  }

  private void pass(MailEnvelope envelope) {
    if (takenBytes >= MOST_BYTES_IN_A_PERIOD || backlogBytes >= MOST_BACKLOG_BYTES) {
      return;
    }
    takenBytes += envelope.message().length + ENVELOPE_WEIGHT_BYTES;
    End end = byNode.get(envelope.to());
    if (end == null) {
      Address address = addresses.apply(envelope.to());
      if (address == null) {
        return;
      }
      end = new End();
      end.register(
          envelope.to(),
          switchboard.connect(address, Hello.Purpose.MAIL_TUNNEL, MailEnvelope.CODEC, end));
    }
    env.reached("manager: mail is passed on");
    end.channel().send(envelope);
  }

  private void onTick() {
    takenBytes = Math.max(0, takenBytes - MOST_BYTES_IN_A_PERIOD);
    List.copyOf(open).stream().filter(End::isUseless).forEach(End::close);
    backlogBytes = open.stream().mapToLong(end -> end.channel().backlogBytes()).sum();
    isTicking = !open.isEmpty();
    if (isTicking) {
      env.schedule(PERIOD_NANOS, this::onTick);
    }
  }

  /** A connection with one node, whichever side has dialled. */
  private final class End implements Channel.Handler<MailEnvelope> {
    private @Nullable Channel<MailEnvelope> channel;
    private int node;
    private long heardNanos = env.nanos();

    Channel<MailEnvelope> channel() {
      return Objects.requireNonNull(channel);
    }

    void register(int peer, Channel<MailEnvelope> made) {
      node = peer;
      channel = made;
      open.add(this);
      byNode.put(peer, this);
      if (!isTicking) {
        isTicking = true;
        env.schedule(PERIOD_NANOS, MailTunnel.this::onTick);
      }
    }

    boolean isUseless() {
      long quietNanos = env.nanos() - heardNanos;
      return channel().isOpen()
          ? quietNanos > IDLE_NANOS || channel().unacknowledgedNanos() > SILENT_NANOS
          : quietNanos > SILENT_NANOS;
    }

    @Override
    public void onOpen(Channel<MailEnvelope> opened, Hello hello) {
      if (channel == null) {
        register(hello.sender().node(), opened);
      } else if (hello.sender().node() != node) {
        close();
      }
    }

    @Override
    public void onMessage(Channel<MailEnvelope> from, MailEnvelope envelope) {
      heardNanos = env.nanos();
      pass(envelope);
    }

    @Override
    public void onClosed(Channel<MailEnvelope> closed, Channel.Ending ending, String reason) {
      close();
    }

    void close() {
      channel().close();
      open.remove(this);
      byNode.remove(node, this);
    }
  }
}
