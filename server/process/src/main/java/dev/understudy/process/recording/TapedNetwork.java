package dev.understudy.process.recording;

import dev.understudy.env.Address;
import dev.understudy.env.Connection;
import dev.understudy.env.Identity;
import dev.understudy.env.Network;
import dev.understudy.env.Obituaries;
import dev.understudy.env.Receiver;
import dev.understudy.env.Rights;
import dev.understudy.protocol.wire.Decoder;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A network whose connections and frames pass through a tape. */
final class TapedNetwork implements Network {
  private static final Rights[] RIGHTS = Rights.values();

  private final Tape tape;
  private final Supplier<Network> world;

  /** The connection that the world is offering, and then the receiver that it is to have. */
  private @Nullable Connection offered;

  private @Nullable Receiver accepted;

  TapedNetwork(Tape tape, Supplier<Network> world) {
    this.tape = tape;
    this.world = world;
  }

  @Override
  public void listen(Function<Connection, Receiver> acceptor) {
    tape.output(RecordKind.LISTEN, 0);
    Tape.Callback onOffered =
        tape.expect(
            true,
            in -> {
              End end = new End();
              end.real = offered;
              end.receiver = acceptor.apply(end);
              accepted = end;
            });
    Function<Connection, Receiver> offer =
        connection -> {
          offered = connection;
          onOffered.fire();
          return Objects.requireNonNull(accepted);
        };
    tape.act(() -> world.get().listen(offer));
  }

  @Override
  public Connection connect(Address address, Receiver receiver) {
    tape.output(RecordKind.CONNECT, address.toString().hashCode());
    End end = new End();
    end.receiver = receiver;
    tape.act(() -> end.real = world.get().connect(address, end));
    return end;
  }

  @Override
  public Obituaries obituaries() {
    return new TapedObituaries();
  }

  private final class TapedObituaries implements Obituaries {
    @Override
    public long seal() {
      return tape.number(RecordKind.ASK_CONNECTION, () -> world.get().obituaries().seal());
    }

    @Override
    public void sendTo(List<Address> readers) {
      tape.act(() -> world.get().obituaries().sendTo(readers));
    }

    @Override
    public void listen(LongConsumer onEnded) {
      tape.output(RecordKind.LISTEN, 1);
      Tape.Callback heard = tape.expect(true, in -> onEnded.accept(in.getLong()));
      tape.act(() -> world.get().obituaries().listen(seal -> heard.fire(out -> out.putLong(seal))));
    }
  }

  /** A connection to the process, and a receiver to the world. */
  private final class End implements Connection, Receiver {
    private final Tape.Callback frames = tape.expect(true, this::deliverFrame);
    private final Tape.Callback closing = tape.expect(false, this::deliverClosing);
    private Tape.@Nullable Callback overdue;
    @Nullable Connection real;
    @Nullable Receiver receiver;

    @Override
    public void onFrame(byte[] bytes, int offset, int length) {
      frames.fire(out -> out.putVar(length).putRaw(bytes, offset, length));
    }

    private void deliverFrame(Decoder in) {
      int length = in.getCount();
      Objects.requireNonNull(receiver).onFrame(in.array(), in.skip(length), length);
    }

    @Override
    public void onClosed(boolean refused, String reason) {
      closing.fire(out -> out.putBoolean(refused).putString(reason));
    }

    private void deliverClosing(Decoder in) {
      forget();
      Objects.requireNonNull(receiver).onClosed(in.getBoolean(), in.getString());
    }

    private void forget() {
      frames.forget();
      closing.forget();
      if (overdue != null) {
        overdue.forget();
      }
    }

    @Override
    public void send(byte[] frame, int length) {
      tape.output(RecordKind.SEND, Tape.digest(frames.id(), frame, length));
      tape.act(() -> real().send(frame, length));
    }

    @Override
    public long backlogBytes() {
      return tape.number(RecordKind.ASK_CONNECTION, () -> real().backlogBytes());
    }

    @Override
    public long lostSegments() {
      return tape.number(RecordKind.ASK_CONNECTION, () -> real().lostSegments());
    }

    @Override
    public long unacknowledgedNanos() {
      return tape.number(RecordKind.ASK_CONNECTION, () -> real().unacknowledgedNanos());
    }

    @Override
    @SuppressWarnings("EnumOrdinal")
    public Identity identity() {
      Rights rights =
          RIGHTS[
              (int)
                  tape.number(
                      RecordKind.ASK_CONNECTION, () -> real().identity().rights().ordinal())];
      return rights.namesItsHolder()
          ? new Identity(
              rights, (int) tape.number(RecordKind.ASK_CONNECTION, () -> real().identity().id()))
          : Identity.any(rights);
    }

    @Override
    public void setReading(boolean reading) {
      set(reading ? 0 : 1, () -> real().setReading(reading));
    }

    @Override
    public void rationReading() {
      set(2, () -> real().rationReading());
    }

    @Override
    public void onOverdue(IntConsumer listener) {
      Tape.Callback due = tape.expect(true, in -> listener.accept(in.getInt()));
      overdue = due;
      set(3, () -> real().onOverdue(share -> due.fire(out -> out.putInt(share))));
    }

    @Override
    public void close() {
      set(4, () -> real().close());
      forget();
    }

    private void set(int change, Runnable action) {
      tape.output(RecordKind.SET_CONNECTION, 8L * frames.id() + change);
      tape.act(action);
    }

    private Connection real() {
      return Objects.requireNonNull(real);
    }
  }
}
