package dev.understudy.env;

import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A loop as seen by code whose first worker is a later one of the loop's. */
public record OnWorker(Environment loop, int first) implements Environment {
  @Override
  public <T> void offload(int worker, Supplier<T> work, Consumer<T> then) {
    loop.offload(first + worker, work, then);
  }

  @Override
  public @Nullable LeftThread replaceWorker(int worker) {
    return loop.replaceWorker(first + worker);
  }

  @Override
  public <T> void offloadRead(Supplier<T> work, Consumer<T> then) {
    loop.offloadRead(work, then);
  }

  @Override
  public <T> void offloadBulk(Supplier<T> work, Consumer<T> then) {
    loop.offloadBulk(work, then);
  }

  @Override
  public long nanos() {
    return loop.nanos();
  }

  @Override
  public long giveWay() {
    return loop.giveWay();
  }

  @Override
  public long workerNanos() {
    return loop.workerNanos();
  }

  @Override
  public long wallMillis() {
    return loop.wallMillis();
  }

  @Override
  public RandomGenerator random() {
    return loop.random();
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return loop.schedule(delayNanos, task);
  }

  @Override
  public void atEndOfTurn(Runnable task) {
    loop.atEndOfTurn(task);
  }

  @Override
  public void lastInTurn(Runnable task) {
    loop.lastInTurn(task);
  }

  @Override
  public long[] busyNanos() {
    return loop.busyNanos();
  }

  @Override
  public long diskWaitNanos() {
    return loop.diskWaitNanos();
  }

  @Override
  public void collectGarbage() {
    loop.collectGarbage();
  }

  @Override
  public double heapShare() {
    return loop.heapShare();
  }

  @Override
  public Network network() {
    return loop.network();
  }

  @Override
  public Disk disk() {
    return loop.disk();
  }

  @Override
  public BootMemory bootMemory() {
    return loop.bootMemory();
  }

  @Override
  public long pretendedCallNanos() {
    return loop.pretendedCallNanos();
  }

  @Override
  public boolean pretendsEviction() {
    return loop.pretendsEviction();
  }

  @Override
  public boolean rarely(String branch) {
    return loop.rarely(branch);
  }

  @Override
  public void reached(String branch) {
    loop.reached(branch);
  }

  @Override
  public void did(Work work) {
    loop.did(work);
  }

  @Override
  public void log(Level level, String message) {
    loop.log(level, message);
  }

  @Override
  public boolean tracing() {
    return loop.tracing();
  }

  @Override
  public void trace(int partition, Object event) {
    loop.trace(partition, event);
  }

  @Override
  public void halt(String reason) {
    loop.halt(reason);
  }
}
