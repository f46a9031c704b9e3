package dev.understudy.process.recording;

import dev.understudy.env.BootMemory;
import dev.understudy.env.Disk;
import dev.understudy.env.Environment;
import dev.understudy.env.MachineSigns;
import dev.understudy.env.Network;
import dev.understudy.env.Timer;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** An environment whose every input and output passes through a tape. */
public abstract class TapedEnvironment implements Environment {
  private final Tape tape;
  private final RandomGenerator random;
  private final Network network;
  private final Disk disk;

  protected TapedEnvironment(Tape tape) {
    this.tape = tape;
    random = () -> tape.number(RecordKind.RANDOM, () -> world().random().nextLong());
    network = new TapedNetwork(tape, () -> world().network());
    disk = new TapedDisk(tape, () -> world().disk());
  }

  /** A replay never asks for it. */
  protected abstract Environment world();

  /** Comes when the process halts, once that is on the tape. */
  protected abstract void onHalt(String reason);

  @Override
  public long nanos() {
    return tape.number(RecordKind.NANOS, () -> world().nanos());
  }

  @Override
  public long wallMillis() {
    return tape.number(RecordKind.WALL_TIME, () -> world().wallMillis());
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public long[] busyNanos() {
    long[] totals =
        new long[(int) tape.number(RecordKind.BUSY_NANOS, () -> world().busyNanos().length)];
    Arrays.setAll(totals, i -> tape.number(RecordKind.BUSY_NANOS, () -> world().busyNanos()[i]));
    return totals;
  }

  @Override
  public long diskWaitNanos() {
    return tape.number(RecordKind.BUSY_NANOS, () -> world().diskWaitNanos());
  }

  @Override
  public void collectGarbage() {
    tape.act(() -> world().collectGarbage());
  }

  @Override
  public double heapShare() {
    return Double.longBitsToDouble(
        tape.number(RecordKind.HEAP_SHARE, () -> Double.doubleToLongBits(world().heapShare())));
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    tape.output(RecordKind.TIMER, delayNanos);
    Tape.Callback due = tape.expect(task);
    Timer timer = tape.isReplaying() ? due::forget : world().schedule(delayNanos, due::fire);
    return () -> {
      tape.output(RecordKind.CANCEL, due.id());
      timer.cancel();
    };
  }

  @Override
  public long giveWay() {
    return tape.isReplaying() ? 0 : world().giveWay();
  }

  @Override
  public void onCall() {
    tape.act(() -> world().onCall());
  }

  @Override
  public void atEndOfTurn(Runnable task) {
    tape.output(RecordKind.TASK, 0);
    Tape.Callback due = tape.expect(task);
    tape.act(() -> world().atEndOfTurn(due::fire));
  }

  @Override
  public <T> void offload(int worker, Supplier<T> work, Consumer<T> then) {
    tape.output(RecordKind.WORK, worker);
    tape.offload(worker, work, then);
  }

  @Override
  public <T> void offloadBulk(Supplier<T> work, Consumer<T> then) {
    offload(-1, work, then);
  }

  @Override
  public Network network() {
    return network;
  }

  @Override
  public Disk disk() {
    return disk;
  }

  @Override
  public MachineSigns machineSigns() {
    return new MachineSigns(
        (int) tape.number(RecordKind.MACHINE, () -> world().machineSigns().address()),
        (int) tape.number(RecordKind.MACHINE, () -> world().machineSigns().kernelBoot()));
  }

  @Override
  public BootMemory bootMemory() {
    return new BootMemory() {
      @Override
      public byte[] atStart() {
        return tape.bytes(RecordKind.BOOT_MEMORY, () -> world().bootMemory().atStart());
      }

      @Override
      public void store(byte[] bytes, int length) {
        tape.output(RecordKind.BOOT_MEMORY, Tape.digest(0, bytes, length));
        tape.act(() -> world().bootMemory().store(bytes, length));
      }
    };
  }

  @Override
  public void halt(String reason) {
    tape.output(RecordKind.HALT, 0);
    onHalt(reason);
  }
}
