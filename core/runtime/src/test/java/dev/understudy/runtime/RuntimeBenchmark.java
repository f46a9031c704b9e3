package dev.understudy.runtime;

import com.sun.management.OperatingSystemMXBean;
import dev.understudy.env.Address;
import dev.understudy.env.Connection;
import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Receiver;
import dev.understudy.env.Rights;
import dev.understudy.runtime.disk.DataDirectory;
import dev.understudy.runtime.disk.Storage;
import dev.understudy.runtime.tls.Keys;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/**
 * Measures the runtime alone: the trip to a disk lane, a frame with and without TLS, and how long a
 * peer waits while clients flood. Its argument is a new directory on the disk to measure.
 */
public final class RuntimeBenchmark {
  private static final int SYNCS = 5_000;
  private static final int TRIPS = 30_000;
  private static final long WORK_PER_REQUEST_NANOS = 2_000;

  private RuntimeBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createDirectory(Path.of(arguments[0]));
    Keys.generate(directory, List.of("localhost"), Duration.ofDays(1));
    Security tls = new Security(Tls.load(directory, Rights.SERVER), false);
    for (int round = 0; round < 3; round++) {
      syncInline(directory.resolve("inline"));
      syncOnLane(directory.resolve("lane"));
      for (int bytes : new int[] {300, 65_536}) {
        roundTrips("plain", Security.LOOPBACK, bytes);
        roundTrips("TLS", tls, bytes);
      }
      flood(false);
      flood(true);
    }
  }

  private static void syncInline(Path directory) throws IOException {
    try (Storage storage = DataDirectory.lock(directory)) {
      Storage.Handle file = storage.open("log");
      file.write(0, new byte[SYNCS * 300], SYNCS * 300);
      Meter meter = new Meter();
      for (int done = 0; done < SYNCS; done++) {
        file.write(done * 300L, new byte[300], 300);
        file.sync();
      }
      meter.print("write and sync, inline", SYNCS);
    }
  }

  private static void syncOnLane(Path directory) {
    try (Loops loops = new Loops()) {
      RealEnvironment env = loops.start(loops.options(null, directory, Security.LOOPBACK));
      DiskFile file = env.call(() -> env.disk().open("log", Disk.Lane.LOG)).join();
      Meter meter = new Meter();
      CompletableFuture<Void> done = new CompletableFuture<>();
      env.execute(
          () -> file.write(0, new byte[SYNCS * 300], SYNCS * 300, failure -> sync(file, 0, done)));
      done.join();
      meter.print("write and sync, on a lane", SYNCS);
    }
  }

  private static void sync(DiskFile file, int count, CompletableFuture<Void> done) {
    if (count == SYNCS) {
      done.complete(null);
    } else {
      file.writeAndSync(count * 300L, new byte[300], 300, failure -> sync(file, count + 1, done));
    }
  }

  private static void roundTrips(String name, Security security, int bytes) {
    try (Loops loops = new Loops()) {
      Address address = Loops.freeAddress();
      RealEnvironment server = loops.start(loops.options(address, null, security));
      Loops.on(server, () -> Loops.echo(server));
      int trips = bytes < 1000 ? TRIPS : TRIPS / 10;
      CompletableFuture<Void> done = new CompletableFuture<>();
      Meter meter = new Meter();
      RealEnvironment client = loops.start(loops.options(null, null, security));
      client.execute(
          () ->
              new Pinger(
                  client,
                  address,
                  bytes,
                  1,
                  count -> {
                    if (count == trips) {
                      done.complete(null);
                    }
                  }));
      done.join();
      meter.print("round trip of " + bytes + " bytes, " + name, trips);
    }
  }

  /** 500 clients each keep 1,000 requests open, against a server that works 2 us on each. */
  private static void flood(boolean rationed) throws InterruptedException {
    try (Loops loops = new Loops()) {
      Address address = Loops.freeAddress();
      RealEnvironment server = loops.start(address);
      Loops.on(
          server,
          () -> server.network().listen(connection -> new Worker(server, connection, rationed)));
      RealEnvironment clients = loops.start((Address) null);
      RealEnvironment peer = loops.start((Address) null);
      long[] requests = new long[1];
      for (int client = 0; client < 500; client++) {
        clients.execute(
            () -> new Pinger(clients, address, 200 * 100, 10, count -> requests[0] += 100));
      }
      Thread.sleep(2000);
      long before = clients.call(() -> requests[0]).join();
      long[] lastAndLongest = {System.nanoTime(), 0};
      peer.execute(
          () ->
              new Pinger(
                  peer,
                  address,
                  10,
                  1,
                  count -> {
                    long now = System.nanoTime();
                    lastAndLongest[1] =
                        Math.max(lastAndLongest[1], count == 1 ? 0 : now - lastAndLongest[0]);
                    lastAndLongest[0] = now;
                  }));
      Thread.sleep(5000);
      System.out.printf(
          "flood, rationed %-5s  a peer's longest round trip %d ms, %d requests/s%n",
          rationed,
          peer.call(() -> Math.max(lastAndLongest[1], System.nanoTime() - lastAndLongest[0])).join()
              / 1_000_000,
          (clients.call(() -> requests[0]).join() - before) / 5);
    }
  }

  private record Worker(RealEnvironment env, Connection connection, boolean rationed)
      implements Receiver {
    @Override
    public void onFrame(byte[] bytes, int offset, int length) {
      if (rationed && length > 100) {
        connection.rationReading();
      }
      for (long end = env.nanos() + length / 200 * WORK_PER_REQUEST_NANOS; env.nanos() < end; ) {
        Thread.onSpinWait();
      }
      connection.send(bytes, 1);
    }

    @Override
    public void onClosed(boolean refused, String reason) {}
  }

  /** Sends a frame for each one that it hears. */
  private static final class Pinger implements Receiver {
    private final Connection connection;
    private final byte[] frame;
    private final IntConsumer onAnswer;
    private int answers;

    Pinger(RealEnvironment env, Address address, int bytes, int open, IntConsumer onAnswer) {
      this.onAnswer = onAnswer;
      frame = new byte[bytes];
      connection = env.network().connect(address, this);
      for (int sent = 0; sent < open; sent++) {
        connection.send(frame, bytes);
      }
    }

    @Override
    public void onFrame(byte[] bytes, int offset, int length) {
      onAnswer.accept(++answers);
      connection.send(frame, frame.length);
    }

    @Override
    public void onClosed(boolean refused, String reason) {}
  }

  private static final class Meter {
    private final OperatingSystemMXBean system =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final long startCpuNanos = system.getProcessCpuTime();
    private final long startNanos = System.nanoTime();

    void print(String name, int count) {
      System.out.printf(
          "%-34s %7.1f us, %7.1f us of CPU%n",
          name,
          (System.nanoTime() - startNanos) / 1e3 / count,
          (system.getProcessCpuTime() - startCpuNanos) / 1e3 / count);
    }
  }
}
