package dev.understudy.runtime.obituary;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.understudy.env.Address;
import dev.understudy.env.Obituaries;
import dev.understudy.runtime.OwnThreads;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * A small second process that sends this one's {@link Obituaries}. Linux closes a dead process's
 * sockets only after it has freed its memory, which can take over a second.
 *
 * <p>The obituary is a secret that only the two processes know, and the seal is its hash. So it
 * needs no connection and no certificate.
 */
public final class ObituaryProcess {
  static final int SECRET_BYTES = 16;

  private static final List<String> JVM_OPTIONS =
      List.of(
          "-Xint",
          "-Xmx8m",
          "-Xss256k",
          "-XX:+UseSerialGC",
          "-XX:-UsePerfData",
          "-XX:CompressedClassSpaceSize=8m");

  /** They are meant for the server, and might ask for its ports or its heap. */
  private static final List<String> JVM_VARIABLES =
      List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS");

  final long seal;
  private final PrintStream input;
  private final Map<Object, List<Address>> readersByLoop = new ConcurrentHashMap<>();

  /** Looking up names and writing to a pipe may block. One waiting task sees every change. */
  private final ThreadPoolExecutor writer =
      new ThreadPoolExecutor(
          1,
          1,
          1,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(1),
          OwnThreads.factory("companion"),
          new ThreadPoolExecutor.DiscardPolicy());

  public ObituaryProcess() throws IOException {
    byte[] secret = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    seal = sealOf(secret);
    writer.prestartCoreThread();
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JVM_OPTIONS);
    command.addAll(List.of("-cp", ownJar(), ObituarySender.class.getName()));
    command.add(Path.of("/proc/self").toRealPath().toString());
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectOutput(Redirect.DISCARD).redirectErrorStream(true);
    builder.environment().keySet().removeAll(JVM_VARIABLES);
    input = new PrintStream(builder.start().getOutputStream(), true, US_ASCII);
    input.println(HexFormat.of().formatHex(secret));
  }

  private static String ownJar() {
    return Path.of(
            URI.create(
                ObituarySender.class
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .toString()))
        .toString();
  }

  static long sealOf(byte[] secret) {
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(secret)).getLong();
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  void setReaders(Object loop, List<Address> readers) {
    readersByLoop.put(loop, List.copyOf(readers));
    writer.execute(this::write);
  }

  private void write() {
    input.println(
        readersByLoop.values().stream()
            .flatMap(List::stream)
            .distinct()
            .map(reader -> new InetSocketAddress(reader.host(), reader.port()))
            .filter(reader -> !reader.isUnresolved())
            .map(reader -> reader.getAddress().getHostAddress() + " " + reader.getPort())
            .collect(Collectors.joining(" ")));
  }
}
