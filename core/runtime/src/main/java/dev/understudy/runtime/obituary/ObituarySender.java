package dev.understudy.runtime.obituary;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.RandomAccessFile;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;

/**
 * The program of a {@link ObituaryProcess}. It sends a secret to some addresses once a process can
 * run no more code. It uses only the JDK, so that it stays small.
 *
 * <p>Its argument is the process's folder in /proc. The first line of its input is the secret, and
 * each further one lists all the addresses, as {@code IP PORT IP PORT}.
 */
public final class ObituarySender {
  private static final long LOOK_MILLIS = 10;

  /** A datagram may be lost, and after the last pause the usual time-outs have done the work. */
  private static final long[] PAUSES_MILLIS = {0, 5, 20, 75};

  /** SIGKILL's bit in a mask of signals. */
  private static final long KILL = 1L << 8;

  private static volatile List<InetSocketAddress> readers = List.of();

  private ObituarySender() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path process = Path.of(arguments[0]);
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, US_ASCII));
    byte[] secret = HexFormat.of().parseHex(input.readLine());
    Thread follower = new Thread(() -> input.lines().forEach(ObituarySender::setReaders));
    follower.setDaemon(true);
    follower.start();
    try (DatagramSocket socket = new DatagramSocket()) {
      // Also loads the code, for which there will be no time.
      if (hasEnded(process)) {
        return;
      }
      awaitFirstThreadsEnd(process);
      while (!hasEnded(process)) {
        Thread.sleep(1);
      }
      if (threadsOf(process).isEmpty()) {
        // A folder can also be hidden or unmounted. Only an ended process closes this input.
        follower.join();
      }
      for (long pauseMillis : PAUSES_MILLIS) {
        Thread.sleep(pauseMillis);
        for (InetSocketAddress reader : readers) {
          send(socket, new DatagramPacket(secret, secret.length, reader));
        }
      }
    }
  }

  private static void setReaders(String line) {
    String[] words = line.split(" ", -1);
    List<InetSocketAddress> all = new ArrayList<>();
    for (int at = 0; at + 1 < words.length; at += 2) {
      all.add(new InetSocketAddress(words[at], Integer.parseInt(words[at + 1])));
    }
    readers = all;
  }

  private static void send(DatagramSocket socket, DatagramPacket packet) {
    try {
      socket.send(packet);
    } catch (IOException unreachable) {
      // That reader finds out by its time-outs, and the others must still be told.
    }
  }

  /** A thread lets go of the memory at once. Only freeing it, which the last one does, is slow. */
  private static void awaitFirstThreadsEnd(Path process) throws InterruptedException {
    byte[] sizes = new byte[128];
    try (RandomAccessFile file = new RandomAccessFile(process.resolve("statm").toFile(), "r")) {
      while (file.read(sizes) > 0 && sizes[0] != '0') {
        Thread.sleep(LOOK_MILLIS);
        file.seek(0);
      }
    } catch (IOException gone) {
      // This is only the hint. The proof comes next.
    }
  }

  /** Whether the kernel shows that none of the process's threads will run its code again. */
  static boolean hasEnded(Path process) throws IOException {
    // A listing can miss threads while others end, so it must come out the same twice.
    Set<Path> threads = threadsOf(process);
    for (Path thread : threads) {
      if (mayRun(thread)) {
        return false;
      }
    }
    return threads.equals(threadsOf(process));
  }

  private static Set<Path> threadsOf(Path process) throws IOException {
    Set<Path> all = new HashSet<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(process.resolve("task"))) {
      threads.forEach(all::add);
    } catch (NoSuchFileException reaped) {
      return Set.of();
    }
    return all;
  }

  /** One that sleeps in the kernel with a SIGKILL pending, as in a sync, never comes back. */
  private static boolean mayRun(Path thread) throws IOException {
    String status;
    try {
      status = Files.readString(thread.resolve("status"), ISO_8859_1);
    } catch (IOException failure) {
      if (Files.notExists(thread)) {
        return false;
      }
      throw failure;
    }
    int mask = status.indexOf("\nSigPnd:\t") + "\nSigPnd:\t".length();
    boolean killed =
        (Long.parseUnsignedLong(status, mask, status.indexOf('\n', mask), 16) & KILL) != 0;
    return status.contains("\nVmSize:") && !(killed && status.contains("\nState:\tD"));
  }
}
