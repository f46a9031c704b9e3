package dev.understudy.simulation.gateway;

import dev.understudy.client.Client;
import dev.understudy.client.ClientSettings;
import dev.understudy.emulator.Machine;
import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.gateway.pipeline.Backend;
import dev.understudy.gateway.pipeline.WriteDefaults;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A gateway's process, which a supervisor starts again whenever it has ended. */
public final class EmulatedGateway {
  private static final long TURN_NANOS = 5_000_000;
  private static final long DRAIN_NANOS = Duration.ofSeconds(35).toNanos();

  private final Machine machine;
  private final List<Address> managers;
  private final ClientSettings settings;
  private final long roomBytes;
  private Life life;

  public EmulatedGateway(
      Machine machine, List<Address> managers, ClientSettings settings, long roomBytes) {
    this.machine = machine;
    this.managers = managers;
    this.settings = settings;
    this.roomBytes = roomBytes;
    life = new Life();
  }

  /** As SIGTERM. */
  public void stop() {
    life.env.schedule(0, life::drain);
  }

  /** As SIGKILL, which also loses the replies that are under way. */
  public void kill() {
    for (Socket socket : life.sockets) {
      socket.replies.clear();
      socket.closedByGateway = true;
      socket.endedInOrder = false;
    }
    machine.kill();
    life = new Life();
  }

  public void supervise() {
    if (life.hasStopped) {
      kill();
    }
  }

  public boolean holdsNothing() {
    return life.backend != null && life.backend.budget.commands.free() == roomBytes;
  }

  /** Null while nothing listens. */
  @Nullable Socket connect() {
    if (life.backend == null || life.draining) {
      return null;
    }
    Socket socket = new Socket(life.backend);
    life.sockets.add(socket);
    return socket;
  }

  private final class Life {
    final Environment env = machine.start();
    final Client client = Client.start(env, managers, settings, this::listen);
    final List<Socket> sockets = new ArrayList<>();
    @Nullable Backend backend;
    boolean draining;
    boolean hasStopped;

    void listen() {
      backend = new Backend(env, client, roomBytes, WriteDefaults.NONE);
      turn();
    }

    void turn() {
      sockets.removeIf(socket -> socket.closedByGateway);
      sockets.forEach(socket -> socket.poll(1 << env.random().nextInt(7)));
      hasStopped |= draining && sockets.isEmpty();
      env.schedule(TURN_NANOS, this::turn);
    }

    void drain() {
      draining = true;
      sockets.forEach(socket -> socket.pipeline.stop());
      env.schedule(DRAIN_NANOS, () -> hasStopped = true);
    }
  }
}
