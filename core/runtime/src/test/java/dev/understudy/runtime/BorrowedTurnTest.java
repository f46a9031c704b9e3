package dev.understudy.runtime;

import static dev.understudy.runtime.Loops.accept;
import static dev.understudy.runtime.Loops.next;
import static dev.understudy.runtime.Loops.on;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Address;
import dev.understudy.env.Connection;
import dev.understudy.env.Disk.Lane;
import dev.understudy.env.DiskFile;
import dev.understudy.runtime.Loops.Heard;
import dev.understudy.runtime.faults.Conditions;
import dev.understudy.runtime.faults.FaultyEnvironment;
import java.io.DataInputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class BorrowedTurnTest {
  @AutoClose private final Loops loops = new Loops();
  private final Address address = Loops.freeAddress();
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

  /** Waits until the loop sleeps, and runs the task in its place. */
  private static void borrowing(RealEnvironment env, Runnable task) {
    Thread self = Thread.currentThread();
    AtomicBoolean done = new AtomicBoolean();
    while (!done.get()) {
      LockSupport.parkNanos(100_000);
      env.loop.runSoonest(
          () -> {
            if (Thread.currentThread().equals(self)) {
              done.set(true);
              task.run();
            }
          });
    }
  }

  @Test
  void aBorrowerEndsItsTurnAndItsTimersStillFire() throws Exception {
    RealEnvironment env = loops.start((Address) null);
    borrowing(
        env,
        () -> {
          env.schedule(1_000_000, () -> events.add("timer"));
          env.schedule(1, () -> events.add("cancelled")).cancel();
          env.atEndOfTurn(() -> events.add("end, in the loop " + env.inLoop()));
        });
    assertEquals("end, in the loop true", events.poll());
    assertEquals("timer", next(events));
    assertTrue(!env.inLoop());
  }

  @Test
  void nothingElseRunsDuringABorrowedTurn() throws Exception {
    RealEnvironment env = loops.start(address);
    Heard heard = new Heard();
    BlockingQueue<Connection> accepted = accept(env, heard);
    try (Socket peer = new Socket(InetAddress.getLoopbackAddress(), address.port())) {
      next(accepted);
      CompletableFuture<Void> release = new CompletableFuture<>();
      Runnable hold =
          () -> {
            events.add("borrowed");
            release.join();
          };
      new Thread(() -> borrowing(env, hold)).start();
      assertEquals("borrowed", next(events));
      peer.getOutputStream().write(new byte[] {0, 0, 0, 1, 7});
      env.loop.runSoonest(() -> events.add("second borrower"));
      assertNull(heard.frames.poll(200, TimeUnit.MILLISECONDS));
      assertNull(events.poll());
      release.complete(null);
      assertEquals(7, next(heard.frames)[0]);
      assertEquals("second borrower", next(events));
    }
  }

  /** The reader starts late, so the socket fills up and takes some frames only in part. */
  @Test
  void tasksAndFramesKeepTheirOrderWhoeverTakesTheTurn() throws Exception {
    RealEnvironment env = loops.start(address);
    BlockingQueue<Connection> accepted = accept(env, new Heard());
    int frames = 6000;
    try (Socket peer = new Socket(InetAddress.getLoopbackAddress(), address.port())) {
      Connection connection = next(accepted);
      CompletableFuture<Void> late = new CompletableFuture<>();
      AtomicInteger borrowed = new AtomicInteger();
      Runnable sendAll =
          () -> {
            Thread self = Thread.currentThread();
            Random random = new Random(1);
            for (int number = 0; number < frames; number++) {
              byte[] frame = new byte[4 + random.nextInt(number < 2000 ? 8000 : 12_000)];
              ByteBuffer.wrap(frame).putInt(number);
              Runnable send =
                  () -> {
                    borrowed.addAndGet(Thread.currentThread().equals(self) ? 1 : 0);
                    connection.send(frame, frame.length);
                  };
              switch (random.nextInt(3)) {
                case 0 -> env.execute(send);
                case 1 -> env.loop.runSoonest(send);
                default -> {
                  LockSupport.parkNanos(100_000);
                  env.loop.runSoonest(send);
                }
              }
              if (number == frames / 2) {
                late.complete(null);
              }
            }
            borrowing(
                env,
                () -> {
                  connection.send(new byte[20_000], 20_000);
                  connection.close();
                });
          };
      new Thread(sendAll).start();
      late.join();
      DataInputStream in = new DataInputStream(peer.getInputStream());
      for (int number = 0; number < frames; number++) {
        assertEquals(number, ByteBuffer.wrap(in.readNBytes(in.readInt())).getInt());
      }
      assertEquals(20_000, in.readNBytes(in.readInt()).length);
      assertEquals(-1, in.read());
      assertTrue(borrowed.get() > 0);
    }
  }

  @Test
  void aSyncThatHangsAfterABorrowedTurnDoesNotHoldTheLoop(@TempDir Path directory)
      throws Exception {
    FaultyEnvironment env = loops.startFaulty(directory, Conditions.HEALTHY);
    DiskFile file = env.real().call(() -> env.disk().open("a", Lane.LOG)).join();
    on(env.real(), () -> syncUntilBorrowed(env, file));
    assertEquals("stalled", next(events));
    on(env.real(), () -> env.schedule(100_000_000, () -> events.add("timer")));
    assertEquals("timer", next(events));
    env.apply(Conditions.HEALTHY);
    assertEquals("synced", next(events));
  }

  private void syncUntilBorrowed(FaultyEnvironment env, DiskFile file) {
    file.writeAndSync(
        0,
        new byte[1],
        1,
        failure -> {
          if (env.real().eventLoop().inEventLoop()) {
            syncUntilBorrowed(env, file);
          } else {
            env.apply(FaultsTest.disk(true, false, false));
            file.writeAndSync(0, new byte[1], 1, again -> events.add("synced"));
            events.add("stalled");
          }
        });
  }
}
