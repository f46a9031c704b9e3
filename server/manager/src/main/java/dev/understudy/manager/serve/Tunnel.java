package dev.understudy.manager.serve;

import dev.understudy.env.Address;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Carries the calls that a node passes on to a primary which only managers reach. It keeps nothing
 * of them, and closes both connections if either end falls behind.
 */
public final class Tunnel implements Channel.Handler<CallMessage> {
  /** It holds the largest call or answer. */
  private static final long MOST_BACKLOG_BYTES = 8 << 20;

  private final Switchboard switchboard;
  private final IntFunction<@Nullable Address> addresses;
  private @Nullable Channel<CallMessage> relay;
  private @Nullable Channel<CallMessage> primary;
  private int node;

  public Tunnel(Switchboard switchboard, IntFunction<@Nullable Address> addresses) {
    this.switchboard = switchboard;
    this.addresses = addresses;
  }

  @Override
  public void onOpen(Channel<CallMessage> opened, Hello hello) {
    if (opened != primary) {
      relay = opened;
    } else if (hello.sender().node() == node) {
      Objects.requireNonNull(relay).send(new CallMessage.Through(node));
    } else {
      close();
    }
  }

  @Override
  public void onMessage(Channel<CallMessage> from, CallMessage message) {
    Channel<CallMessage> to = from == relay ? primary : relay;
    if (to == null && message instanceof CallMessage.Through wanted) {
      dial(wanted.node());
    } else if (to == null || to.backlogBytes() > MOST_BACKLOG_BYTES) {
      close();
    } else {
      to.send(message);
    }
  }

  private void dial(int wanted) {
    node = wanted;
    Address address = addresses.apply(wanted);
    if (address == null) {
      close();
    } else {
      primary = switchboard.connect(address, Hello.Purpose.CALLS, CallMessage.CODEC, this);
      primary.receivePieces();
      Objects.requireNonNull(relay).sendPieces();
    }
  }

  @Override
  public void onClosed(Channel<CallMessage> closed, Channel.Ending ending, String reason) {
    close();
  }

  private void close() {
    if (relay != null) {
      relay.close();
    }
    if (primary != null) {
      primary.close();
    }
  }
}
