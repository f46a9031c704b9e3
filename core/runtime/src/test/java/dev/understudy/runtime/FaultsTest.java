package dev.understudy.runtime;

import static dev.understudy.runtime.Loops.next;
import static dev.understudy.runtime.Loops.on;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Address;
import dev.understudy.env.Completion;
import dev.understudy.env.Connection;
import dev.understudy.env.Disk.Lane;
import dev.understudy.env.DiskFile;
import dev.understudy.runtime.Loops.Heard;
import dev.understudy.runtime.faults.Conditions;
import dev.understudy.runtime.faults.FaultyEnvironment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultsTest {
  @AutoClose private final Loops loops = new Loops();
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
  private final Completion note = failure -> events.add(failure == null ? "done" : "failed");
  private final Address address = Loops.freeAddress();
  private final Heard heard = new Heard();

  private static Conditions network(long mbit, List<String> cannotHear) {
    return new Conditions(0, 0, mbit, List.of(), cannotHear, 0, false, false, 0, 0, false);
  }

  static Conditions disk(boolean stalled, boolean full, boolean powerOff) {
    return new Conditions(0, 0, 0, List.of(), List.of(), 0, stalled, full, 0, 0, powerOff);
  }

  private void sendToEcho(FaultyEnvironment client, int frames, int bytes) {
    RealEnvironment server = loops.start(address);
    on(server, () -> server.network().listen(Loops::echoingAllButTheGreeting));
    on(
        client.real(),
        () -> {
          Connection connection = client.network().connect(address, heard);
          connection.send(Loops.AS_PEER, Loops.AS_PEER.length);
          for (int i = 0; i < frames; i++) {
            connection.send(ByteBuffer.allocate(bytes).putInt(i).array(), bytes);
          }
        });
  }

  @Test
  void aCutIsSilentAndItsHealDeliversEverythingInOrder() throws Exception {
    FaultyEnvironment client = loops.startFaulty(null, network(0, List.of(address.toString())));
    sendToEcho(client, 100, 10_000);
    assertNull(heard.frames.poll(200, TimeUnit.MILLISECONDS));
    client.apply(Conditions.HEALTHY);
    for (int i = 0; i < 100; i++) {
      assertEquals(i, ByteBuffer.wrap(next(heard.frames)).getInt());
    }
    assertTrue(heard.endings.isEmpty());
  }

  @Test
  void aLimitedLinkIsNoFasterThanItsRate() throws Exception {
    long start = System.nanoTime();
    sendToEcho(loops.startFaulty(null, network(80, List.of())), 50, 100_000);
    for (int i = 0; i < 50; i++) {
      next(heard.frames);
    }
    assertTrue(System.nanoTime() - start > 490_000_000);
  }

  @Test
  void aStalledDiskCompletesNothingAndAFullOneCannotGrow(@TempDir Path directory) throws Exception {
    FaultyEnvironment env = loops.startFaulty(directory, disk(true, false, false));
    DiskFile file = env.real().call(() -> env.disk().open("a", Lane.LOG)).join();
    on(env.real(), () -> file.writeAndSync(0, new byte[10], 10, note));
    assertNull(events.poll(100, TimeUnit.MILLISECONDS));
    env.apply(Conditions.HEALTHY);
    assertEquals("done", next(events));
    env.apply(disk(false, true, false));
    on(
        env.real(),
        () -> {
          file.write(0, new byte[10], 10, note);
          file.write(5, new byte[10], 10, note);
        });
    assertEquals(List.of("done", "failed"), List.of(next(events), next(events)));
  }

  @Test
  void aPowerLossKeepsSyncedBytesAndLosesOthers(@TempDir Path directory) throws Exception {
    // A loop without power never runs again, so it cannot be closed like the others.
    FaultyEnvironment env =
        FaultyEnvironment.start(
            loops.options(null, directory, Security.LOOPBACK), Conditions.HEALTHY);
    byte[] ones = new byte[1 << 16];
    Arrays.fill(ones, (byte) 1);
    on(
        env.real(),
        () -> {
          DiskFile file = env.disk().open("a", Lane.LOG);
          file.writeAndSync(0, ones, ones.length, failure -> {});
          env.disk().syncDirectory(Lane.LOG, failure -> {});
          file.write(ones.length, ones, ones.length, failure -> {});
          env.disk().rename("a", "b", Lane.LOG, note);
        });
    assertEquals("done", next(events));
    env.apply(disk(false, false, true));
    byte[] left =
        Files.readAllBytes(directory.resolve(Files.exists(directory.resolve("a")) ? "a" : "b"));
    assertArrayEquals(ones, Arrays.copyOf(left, ones.length));
    assertFalse(Arrays.equals(ones, Arrays.copyOfRange(left, ones.length, 2 * ones.length)));
  }

  /** Only a direct write fills its last block. */
  @Test
  void aSequentialFileIsWrittenAsItIsWithoutFaults(@TempDir Path plain, @TempDir Path faulty)
      throws Exception {
    for (RealEnvironment env :
        List.of(
            loops.start(loops.options(null, plain, Security.LOOPBACK)),
            loops.startFaulty(faulty, Conditions.HEALTHY).real())) {
      on(env, () -> env.disk().openSequential("a", Lane.LOG).writeAndSync(0, new byte[9], 9, note));
      assertEquals("done", next(events));
    }
    assertEquals(Files.size(plain.resolve("a")), Files.size(faulty.resolve("a")));
  }

  @Test
  void aPowerLossGivesASequentialFileItsOldSectorsBack(@TempDir Path directory) throws Exception {
    byte[] ones = new byte[1 << 16];
    byte[] twos = new byte[1 << 16];
    Arrays.fill(ones, (byte) 1);
    Arrays.fill(twos, (byte) 2);
    Files.write(directory.resolve("a"), new byte[3 << 16]);
    FaultyEnvironment env =
        FaultyEnvironment.start(
            loops.options(null, directory, Security.LOOPBACK), Conditions.HEALTHY);
    on(
        env.real(),
        () -> {
          DiskFile file = env.disk().openSequential("a", Lane.LOG);
          file.writeAndSync(0, ones, 1000, failure -> {});
          file.write(992, twos, twos.length, note);
        });
    assertEquals("done", next(events));
    env.apply(disk(false, false, true));
    byte[] left = Files.readAllBytes(directory.resolve("a"));
    assertArrayEquals(Arrays.copyOf(ones, 992), Arrays.copyOf(left, 992));
    assertEquals(left[1000] == 0 ? 1 : 2, left[999]);
    assertFalse(Arrays.equals(twos, Arrays.copyOfRange(left, 992, 992 + twos.length)));
  }

  @Test
  void aJumpMovesOnlyTheWallClock() {
    FaultyEnvironment env = loops.startFaulty(null, Conditions.HEALTHY);
    env.apply(new Conditions(0, 0, 0, List.of(), List.of(), 0, false, false, 0, -3_600_000, false));
    assertEquals(
        -3_600_000.0,
        (double) (env.real().call(env::wallMillis).join() - System.currentTimeMillis()),
        60_000);
    assertEquals(0.0, (double) (env.nanos() - System.nanoTime()), 60e9);
  }
}
