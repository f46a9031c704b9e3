package dev.understudy.runtime;

import static org.junit.jupiter.api.Assertions.assertNotNull;

import dev.understudy.env.Address;
import dev.understudy.env.Connection;
import dev.understudy.env.Environment;
import dev.understudy.env.Receiver;
import dev.understudy.runtime.faults.Conditions;
import dev.understudy.runtime.faults.FaultyEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Starts loops for a test, and stops them after it. */
public final class Loops implements AutoCloseable {
  static final byte[] AS_CLIENT = {'c'};
  static final byte[] AS_PEER = {'p'};

  final BlockingQueue<Throwable> fatal = new LinkedBlockingQueue<>();
  private final List<RealEnvironment> started = new ArrayList<>();

  /** Collects what one connection hears. */
  static final class Heard implements Receiver {
    final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
    final BlockingQueue<String> endings = new LinkedBlockingQueue<>();

    @Override
    public void onFrame(byte[] bytes, int offset, int length) {
      frames.add(Arrays.copyOfRange(bytes, offset, offset + length));
    }

    @Override
    public void onClosed(boolean refused, String reason) {
      endings.add((refused ? "REFUSED " : "BROKEN ") + reason);
    }
  }

  RuntimeOptions options(@Nullable Address listen, @Nullable Path directory, Security security) {
    return new RuntimeOptions("test", listen, directory, security, 1000, fatal::add);
  }

  RealEnvironment start(RuntimeOptions options) {
    started.add(RealEnvironment.start(options));
    return started.get(started.size() - 1);
  }

  RealEnvironment start(@Nullable Address listen) {
    return start(options(listen, null, Security.LOOPBACK));
  }

  FaultyEnvironment startFaulty(@Nullable Path directory, Conditions conditions) {
    FaultyEnvironment env =
        FaultyEnvironment.start(options(null, directory, Security.LOOPBACK), conditions);
    started.add(env.real());
    return env;
  }

  public static void on(RealEnvironment env, Runnable task) {
    env.call(
            () -> {
              task.run();
              return true;
            })
        .join();
    // A bind or a close that the task asked for takes one more turn.
    env.call(() -> true).join();
  }

  /** Listens, and collects the connections that come. */
  static BlockingQueue<Connection> accept(RealEnvironment server, Heard heard) {
    BlockingQueue<Connection> accepted = new LinkedBlockingQueue<>();
    on(
        server,
        () ->
            server
                .network()
                .listen(
                    connection -> {
                      accepted.add(connection);
                      return heard;
                    }));
    return accepted;
  }

  /** Echoes, and takes a connection for a client's once it has sent {@link #AS_CLIENT}. */
  static Receiver echoingClientsAndPeers(Connection connection) {
    return new Receiver() {
      @Override
      public void onFrame(byte[] bytes, int offset, int length) {
        byte[] frame = Arrays.copyOfRange(bytes, offset, offset + length);
        if (Arrays.equals(frame, AS_CLIENT)) {
          connection.rationReading();
        }
        connection.send(frame, length);
      }

      @Override
      public void onClosed(boolean refused, String reason) {}
    };
  }

  static Receiver echoingAllButTheGreeting(Connection connection) {
    return new Receiver() {
      private boolean greeted;

      @Override
      public void onFrame(byte[] bytes, int offset, int length) {
        if (greeted) {
          connection.send(Arrays.copyOfRange(bytes, offset, offset + length), length);
        }
        greeted = true;
      }

      @Override
      public void onClosed(boolean refused, String reason) {}
    };
  }

  static void echo(Environment env) {
    env.network()
        .listen(
            connection ->
                new Receiver() {
                  @Override
                  public void onFrame(byte[] bytes, int offset, int length) {
                    connection.send(Arrays.copyOfRange(bytes, offset, offset + length), length);
                  }

                  @Override
                  public void onClosed(boolean refused, String reason) {}
                });
  }

  static <T> T next(BlockingQueue<T> queue) throws InterruptedException {
    T item = queue.poll(20, TimeUnit.SECONDS);
    assertNotNull(item, "nothing came");
    return item;
  }

  static Address freeAddress() {
    try (ServerSocket socket = new ServerSocket(0)) {
      return new Address("127.0.0.1", socket.getLocalPort());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void close() {
    started.forEach(RealEnvironment::close);
  }
}
