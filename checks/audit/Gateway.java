import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/** A pipelining RESP2 client of one local gateway. It dials again when its connection has broken. */
final class Gateway {
  private static final AtomicLong CONNECTIONS = new AtomicLong();

  private final Executor sender = Executors.newSingleThreadExecutor();
  private final SSLSocketFactory sockets;
  private final int port;
  private Connection connection;

  /** The position counts the commands that were sent before it on that connection. */
  record Reply(Object value, long connection, long position) {}

  /** The message begins with one of the gateway's words, such as REFUSED or UNKNOWN. */
  static final class Failure extends Exception {
    Failure(String message) {
      super(message);
    }
  }

  Gateway(Path keys, int port) throws IOException {
    SslContextBuilder tls =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(keys.resolve("ca.pem").toFile())
            .keyManager(keys.resolve("client.pem").toFile(), keys.resolve("client.key").toFile());
    sockets = ((JdkSslContext) tls.build()).context().getSocketFactory();
    this.port = port;
  }

  /** All words must be ASCII. */
  CompletableFuture<Reply> send(List<?> words) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    sender.execute(
        () -> {
          try {
            while (connection == null || !connection.offer(reply)) {
              connection = new Connection();
              new Thread(connection::readReplies).start();
            }
            connection.write(words);
          } catch (IOException unreachable) {
            reply.completeExceptionally(new Failure("REFUSED not sent: " + unreachable));
          }
        });
    return reply;
  }

  private final class Connection {
    private final long number = CONNECTIONS.incrementAndGet();
    private final SSLSocket socket =
        (SSLSocket) sockets.createSocket(InetAddress.getLoopbackAddress(), port);
    private final Queue<CompletableFuture<Reply>> waiting = new ArrayDeque<>();
    private boolean broken;

    Connection() throws IOException {
      socket.setTcpNoDelay(true);
      socket.startHandshake();
    }

    synchronized boolean offer(CompletableFuture<Reply> reply) {
      return !broken && waiting.add(reply);
    }

    void write(List<?> words) {
      StringBuilder command = new StringBuilder("*" + words.size() + "\r\n");
      for (Object word : words) {
        command.append("$" + word.toString().length() + "\r\n" + word + "\r\n");
      }
      try {
        socket.getOutputStream().write(command.toString().getBytes(StandardCharsets.US_ASCII));
      } catch (IOException cause) {
        failAll(cause);
      }
    }

    void readReplies() {
      try (socket) {
        DataInputStream in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        for (long position = 0; ; position++) {
          deliver(read(in), position);
        }
      } catch (IOException cause) {
        failAll(cause);
      }
    }

    private synchronized void deliver(Object value, long position) {
      if (broken) {
        return;
      } else if (value instanceof Failure failure) {
        waiting.remove().completeExceptionally(failure);
      } else {
        waiting.remove().complete(new Reply(value, number, position));
      }
    }

    private synchronized void failAll(IOException cause) {
      broken = true;
      while (!waiting.isEmpty()) {
        waiting.remove().completeExceptionally(new Failure("UNKNOWN connection broke: " + cause));
      }
    }
  }

  private static Object read(DataInputStream in) throws IOException {
    byte type = in.readByte();
    String line = readLine(in);
    return switch (type) {
      case '+' -> line;
      case '-' -> new Failure(line);
      case ':' -> Long.valueOf(line);
      case '$' -> readLine(in); // No body of the recorder's has a line break.
      case '*' -> {
        List<Object> items = new ArrayList<>();
        while (items.size() < Integer.parseInt(line)) {
          items.add(read(in));
        }
        yield items;
      }
      default -> throw new IllegalStateException("not RESP2: " + (char) type + line);
    };
  }

  private static String readLine(DataInputStream in) throws IOException {
    StringBuilder line = new StringBuilder();
    for (byte next; (next = in.readByte()) != '\n'; ) {
      line.append((char) next);
    }
    return line.substring(0, line.length() - 1);
  }
}
