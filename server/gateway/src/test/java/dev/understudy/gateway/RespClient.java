package dev.understudy.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Sends inline commands, and reads replies. */
final class RespClient implements AutoCloseable {
  private final Socket socket = new Socket();
  private final BufferedReader in;

  RespClient(Gateway gateway) throws IOException {
    // Fixed, so that what the kernel takes on the client's behalf is small.
    socket.setReceiveBufferSize(4096);
    socket.setTcpNoDelay(true);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), gateway.port()));
    in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
  }

  static UUID newId() {
    return new UUID(
        System.currentTimeMillis() << 16 | 0x7000, UUID.randomUUID().getLeastSignificantBits());
  }

  void send(String... commands) throws IOException {
    sendRaw(String.join("\r\n", commands) + "\r\n");
  }

  void sendRaw(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
  }

  void endOutput() throws IOException {
    socket.shutdownOutput();
  }

  String ask(String command) throws IOException {
    send(command);
    return String.valueOf(read());
  }

  /** The next reply, or null at the end. An array is given as a list would print. */
  @Nullable String read() throws IOException {
    String line = in.readLine();
    if (line == null || line.equals("$-1")) {
      return line;
    } else if (line.startsWith("*")) {
      List<@Nullable String> items = new ArrayList<>();
      while (items.size() < Integer.parseInt(line.substring(1))) {
        items.add(read());
      }
      return items.toString();
    }
    return line.startsWith("$") ? readText(Integer.parseInt(line.substring(1))) : line;
  }

  private @Nullable String readText(int bytes) throws IOException {
    String line = in.readLine();
    int left = line == null ? 0 : bytes - line.getBytes(UTF_8).length;
    return left > 0 ? line + "\n" + readText(left - 2) : line;
  }

  List<String> read(int count) throws IOException {
    List<String> replies = new ArrayList<>();
    while (replies.size() < count) {
      replies.add(String.valueOf(read()));
    }
    return replies;
  }

  /** The replies up to the end of the connection, or up to its reset. */
  List<String> readAll() {
    List<String> replies = new ArrayList<>();
    try {
      for (String reply = read(); reply != null; reply = read()) {
        replies.add(reply);
      }
    } catch (IOException reset) {
      replies.add("reset");
    }
    return replies;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
