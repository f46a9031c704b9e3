package dev.understudy.runtime;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.understudy.env.MachineSigns;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** Reads the signs of the machine that runs this process. */
final class ThisMachine {
  private static final Path KERNEL_BOOT = Path.of("/proc/sys/kernel/random/boot_id");

  private ThisMachine() {}

  /** Many systems resolve their own name to the same loopback address, so that shows nothing. */
  static MachineSigns signs(InetAddress own) {
    boolean isOnEveryMachine = own.isLoopbackAddress() || own.isAnyLocalAddress();
    return new MachineSigns(
        isOnEveryMachine ? 0 : hash(own.getHostAddress().getBytes(US_ASCII)), kernelBoot());
  }

  private static int kernelBoot() {
    try {
      return hash(Files.readAllBytes(KERNEL_BOOT));
    } catch (IOException notLinux) {
      return 0;
    }
  }

  private static int hash(byte[] bytes) {
    CRC32C sum = new CRC32C();
    sum.update(bytes);
    return (int) sum.getValue();
  }
}
