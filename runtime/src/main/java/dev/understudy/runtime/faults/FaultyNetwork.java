package dev.understudy.runtime.faults;

import dev.understudy.env.Address;
import dev.understudy.env.Connection;
import dev.understudy.env.Environment;
import dev.understudy.env.Network;
import dev.understudy.env.Receiver;
import dev.understudy.env.Rights;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Holds frames back. TCP hides a lost packet from its user, who sees only a late frame or a silence
 * followed by everything that was sent meanwhile, so no frame is ever dropped here either.
 */
final class FaultyNetwork implements Network {
  private final Environment env;
  private final Shaper uplink;
  private final Shaper downlink;
  private final Set<Pipe> holding = new LinkedHashSet<>();
  private Conditions conditions;

  FaultyNetwork(Environment env, Conditions first) {
    this.env = env;
    conditions = first;
    uplink = new Shaper(env, () -> conditions.linkMbit());
    downlink = new Shaper(env, () -> conditions.linkMbit());
  }

  void apply(Conditions next) {
    conditions = next;
    List.copyOf(holding).forEach(Pipe::advance);
  }

  @Override
  public void listen(Function<Connection, Receiver> acceptor) {
    env.network()
        .listen(
            accepted -> {
              Link link = new Link("");
              link.inner = accepted;
              link.receiver = acceptor.apply(link);
              return link;
            });
  }

  @Override
  public Connection connect(Address address, Receiver receiver) {
    Link link = new Link(address.toString());
    link.receiver = receiver;
    link.inner = env.network().connect(address, link);
    return link;
  }

  private final class Link implements Connection, Receiver {
    /** About what a socket's receive buffer holds. */
    private static final int WINDOW_BYTES = 256 << 10;

    private final Pipe out;
    private final Pipe in;
    private @Nullable Connection inner;
    private @Nullable Receiver receiver;
    private boolean reading = true;
    private boolean closed;

    Link(String listener) {
      out =
          new Pipe(
              env,
              uplink,
              holding,
              () -> conditions,
              () -> conditions.cannotSendTo().contains(listener));
      in =
          new Pipe(
              env,
              downlink,
              holding,
              () -> conditions,
              () -> !closed && (!reading || conditions.cannotHear().contains(listener)));
    }

    private Connection inner() {
      return Objects.requireNonNull(inner);
    }

    @Override
    public void send(byte[] frame, int length) {
      if (closed) {
        return;
      }
      if (out.isClear()) {
        inner().send(frame, length);
      } else {
        byte[] copy = Arrays.copyOf(frame, length);
        out.add(length, () -> inner().send(copy, length));
      }
    }

    @Override
    public long backlogBytes() {
      return out.heldBytes() + inner().backlogBytes();
    }

    @Override
    public void setReading(boolean now) {
      reading = now;
      updateWindow();
      if (now && in.heldBytes() > 0) {
        env.atEndOfTurn(in::advance);
      }
    }

    private void updateWindow() {
      inner().setReading(reading && in.heldBytes() < WINDOW_BYTES);
    }

    @Override
    public void rationReading() {
      inner().rationReading();
    }

    @Override
    public Rights rights() {
      return inner().rights();
    }

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        out.add(1, () -> inner().close());
        env.atEndOfTurn(in::advance);
      }
    }

    @Override
    public void onFrame(byte[] bytes, int offset, int length) {
      if (in.isClear()) {
        deliver(bytes, offset, length);
        return;
      }
      byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
      in.add(
          length,
          () -> {
            updateWindow();
            deliver(copy, 0, length);
          });
      updateWindow();
    }

    private void deliver(byte[] bytes, int offset, int length) {
      if (!closed) {
        Objects.requireNonNull(receiver).onFrame(bytes, offset, length);
      }
    }

    @Override
    public void onClosed(boolean refused, String reason) {
      // A refusal is an answer to a packet of ours, so it needs both directions.
      (refused ? out : in)
          .add(
              1,
              () ->
                  in.add(
                      1,
                      () -> {
                        if (!closed) {
                          closed = true;
                          Objects.requireNonNull(receiver).onClosed(refused, reason);
                        }
                      }));
    }
  }
}
