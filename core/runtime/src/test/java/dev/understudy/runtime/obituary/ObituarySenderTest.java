package dev.understudy.runtime.obituary;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.understudy.env.Address;
import java.io.IOException;
import java.io.PrintStream;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ObituarySenderTest {
  /** A process with a companion, which prints its seal. */
  static final class Accompanied {
    public static void main(String[] arguments) throws IOException {
      ObituaryProcess obituaryProcess = new ObituaryProcess();
      obituaryProcess.setReaders(
          "loop", List.of(new Address("127.0.0.1", Integer.parseInt(arguments[0]))));
      System.out.println(obituaryProcess.seal);
      var unused = System.in.read();
    }
  }

  @Test
  void aProcessThatIsOnlyHiddenGetsNoObituary(@TempDir Path scratch) throws Exception {
    Path folder = scratch.resolve("shown");
    Path status = Files.createDirectories(folder.resolve("task/1")).resolve("status");
    Files.writeString(status, "\nState:\tS\nVmSize:\t1 kB\nSigPnd:\t0\n");
    Path sizes = folder.resolve("statm");
    assertEquals(0, new ProcessBuilder("mkfifo", sizes.toString()).start().waitFor());
    Process sentry = start(ObituarySender.class, folder.toString());
    try (DatagramSocket reader = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      PrintStream input = new PrintStream(sentry.getOutputStream(), true, US_ASCII);
      input.println(
          "01\n" + reader.getLocalAddress().getHostAddress() + " " + reader.getLocalPort());
      // The pipe opens only once the sentry has seen the process run.
      Files.writeString(sizes, "0");
      Files.move(folder, scratch.resolve("hidden"));

      DatagramPacket obituary = new DatagramPacket(new byte[1], 1);
      reader.setSoTimeout(3000);
      assertThrows(SocketTimeoutException.class, () -> reader.receive(obituary));

      input.close();
      reader.setSoTimeout(30_000);
      reader.receive(obituary);
    } finally {
      sentry.destroyForcibly();
    }
  }

  private static Process start(Class<?> program, String argument) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx32m",
            "-cp",
            System.getProperty("java.class.path"),
            program.getName(),
            argument)
        .start();
  }

  @Test
  void aPausedProcessGetsNoObituaryAndAKilledOneDoes() throws Exception {
    try (DatagramSocket reader = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      Process process = start(Accompanied.class, Integer.toString(reader.getLocalPort()));
      try {
        long seal = Long.parseLong(process.inputReader(US_ASCII).readLine());
        DatagramPacket obituary =
            new DatagramPacket(
                new byte[ObituaryProcess.SECRET_BYTES], ObituaryProcess.SECRET_BYTES);
        reader.setSoTimeout(3000);
        assertThrows(SocketTimeoutException.class, () -> reader.receive(obituary));
        assertEquals(
            0, new ProcessBuilder("sh", "-c", "kill -STOP " + process.pid()).start().waitFor());
        assertThrows(SocketTimeoutException.class, () -> reader.receive(obituary));
        assertFalse(ObituarySender.hasEnded(Path.of("/proc/" + process.pid())));

        process.destroyForcibly();
        reader.setSoTimeout(30_000);
        reader.receive(obituary);
        assertEquals(seal, ObituaryProcess.sealOf(obituary.getData()));
      } finally {
        process.destroyForcibly();
      }
    }
  }
}
