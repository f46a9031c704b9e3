package dev.understudy.runtime.faults;

import dev.understudy.env.Address;
import dev.understudy.env.Connection;
import dev.understudy.env.Environment;
import dev.understudy.env.Identity;
import dev.understudy.env.Network;
import dev.understudy.env.Obituaries;
import dev.understudy.env.Receiver;
import dev.understudy.runtime.net.Severable;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds frames back. TCP hides a lost packet from its user, who sees only a late frame or a silence
 * followed by everything that was sent meanwhile, so no frame is ever dropped here either.
 */
final class FaultyNetwork implements Network {
  private final Environment env;
  private final BandwidthShaper uplink;
  private final BandwidthShaper downlink;
  private final Set<Pipe> holding = new LinkedHashSet<>();
  private final Set<Link> open = new LinkedHashSet<>();
  private final FaultyObituaries obituaries = new FaultyObituaries();
  private Conditions conditions;

  FaultyNetwork(Environment env, Conditions first) {
    this.env = env;
    conditions = first;
    uplink = new BandwidthShaper(env, () -> conditions.linkMbit());
    downlink = new BandwidthShaper(env, () -> conditions.linkMbit());
  }

  void apply(Conditions next) {
    conditions = next;
    obituaries.updateReaders();
    open.forEach(link -> link.setSevered(next.severs(link.listener)));
    List.copyOf(holding).forEach(Pipe::advance);
  }

  /** The kernel would go on acknowledging for a frozen process, as a dead machine's does not. */
  void losePower() {
    open.forEach(link -> link.setSevered(true));
    obituaries.sendTo(List.of());
  }

  @Override
  public void listen(Function<Connection, Receiver> acceptor) {
    env.network()
        .listen(
            accepted -> {
              Link link = new Link("");
              link.wrap(accepted);
              link.receiver = acceptor.apply(link);
              return link;
            });
  }

  @Override
  public Connection connect(Address address, Receiver receiver) {
    Link link = new Link(address.toString());
    link.receiver = receiver;
    link.wrap(env.network().connect(address, link));
    return link;
  }

  @Override
  public Obituaries obituaries() {
    return obituaries;
  }

  /** The companion is on the same machine, so it is cut off with its process. */
  private final class FaultyObituaries implements Obituaries {
    private List<Address> wanted = List.of();

    @Override
    public long seal() {
      return env.network().obituaries().seal();
    }

    @Override
    public void sendTo(List<Address> readers) {
      wanted = readers;
      updateReaders();
    }

    void updateReaders() {
      env.network()
          .obituaries()
          .sendTo(
              wanted.stream()
                  .filter(
                      reader ->
                          conditions.loss() < 1
                              && !conditions.cannotSendTo().contains(reader.toString()))
                  .toList());
    }

    @Override
    public void listen(LongConsumer onEnded) {
      env.network()
          .obituaries()
          .listen(
              seal -> {
                if (env.random().nextDouble() >= conditions.loss()) {
                  env.schedule(conditions.delayNanos(), () -> onEnded.accept(seal));
                }
              });
    }
  }

  private final class Link implements Connection, Receiver {
    /** About what a socket's receive buffer holds. */
    private static final int WINDOW_BYTES = 256 << 10;

    private final String listener;
    private final Pipe out;
    private final Pipe in;
    private @Nullable Connection inner;
    private @Nullable Receiver receiver;
    private boolean reading = true;
    private boolean closed;

    /** Since when nothing has passed either way, or 0. */
    private long severedNanos;

    Link(String listener) {
      this.listener = listener;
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

    void wrap(Connection real) {
      inner = real;
      ((Severable) real).setSevered(false);
      open.add(this);
    }

    void setSevered(boolean severed) {
      if (severed != (severedNanos != 0)) {
        severedNanos = severed ? env.nanos() : 0;
        ((Severable) inner()).setSevered(severed);
      }
    }

    private void markClosed() {
      closed = true;
      open.remove(this);
      setSevered(false);
    }

    @Override
    public long lostSegments() {
      return inner().lostSegments();
    }

    @Override
    public long unacknowledgedNanos() {
      return severedNanos != 0 && out.heldBytes() > 0
          ? env.nanos() - severedNanos
          : inner().unacknowledgedNanos();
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
    public void onOverdue(IntConsumer listener) {
      inner().onOverdue(listener);
    }

    @Override
    public Identity identity() {
      return inner().identity();
    }

    @Override
    public void close() {
      if (!closed) {
        markClosed();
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
                          markClosed();
                          Objects.requireNonNull(receiver).onClosed(refused, reason);
                        }
                      }));
    }
  }
}
