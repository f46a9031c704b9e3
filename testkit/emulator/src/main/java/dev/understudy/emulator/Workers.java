package dev.understudy.emulator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A process's workers. Each draws its own delays, so their work interleaves in every order. */
final class Workers {
  private static final int READERS = 64;
  private static final int BULK = -2;

  private final List<Worker> readers = new ArrayList<>(0);
  private final EmulatedProcess process;
  private final List<Worker> workers = new ArrayList<>(1);
  private final Worker bulk;
  private Worker running;
  private int runningNumber;
  private int lastReader;

  Workers(EmulatedProcess process) {
    this.process = process;
    bulk = new Worker(process);
    running = new Worker(process);
    workers.add(running);
  }

  <T> void offload(int number, Supplier<T> work, Consumer<T> then) {
    while (workers.size() <= number) {
      workers.add(new Worker(process));
    }
    offload(workers.get(number), number, work, then);
  }

  <T> void offloadBulk(Supplier<T> work, Consumer<T> then) {
    offload(bulk, BULK, work, then);
  }

  /** Takes a reader that is not blocked, if there is one. */
  <T> void offloadRead(Supplier<T> work, Consumer<T> then) {
    if (readers.size() < READERS) {
      readers.add(new Worker(process));
    }
    lastReader = (lastReader + 1) % readers.size();
    Worker reader =
        readers.stream().filter(Worker::isFree).findFirst().orElse(readers.get(lastReader));
    offload(reader, Machine.READER, work, then);
  }

  /** Blocks the running worker, if it is slowed. */
  void delay() {
    Machine machine = process.machine;
    if (machine.workerDelayNanos > 0 && machine.slowedWorkers.test(runningNumber)) {
      machine.blockWorker(machine.workerDelayNanos);
    }
  }

  private <T> void offload(Worker worker, int number, Supplier<T> work, Consumer<T> then) {
    worker.offload(
        () -> {
          running = worker;
          runningNumber = number;
          delay();
          return work.get();
        },
        then);
  }

  /** Makes the work that is running take this much longer. */
  void block(long nanos) {
    running.block(nanos);
  }

  /** How long the work that is running has taken so far. */
  long blockedNanos() {
    return running.blockedNanos();
  }

  LongStream busyNanos() {
    return workers.stream().mapToLong(worker -> worker.busy.totalNanos(process.nanos()));
  }

  /** As {@link #block}, in one wait for the disk. */
  void hang(long nanos) {
    running.hang(nanos);
  }

  long diskWaitNanos() {
    return Stream.concat(workers.stream(), readers.stream())
        .mapToLong(Worker::diskWaitNanos)
        .max()
        .orElse(0);
  }

  void unblock() {
    workers.forEach(Worker::unblock);
    readers.forEach(Worker::unblock);
    bulk.unblock();
  }
}
