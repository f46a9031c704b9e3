package dev.understudy.emulator;

import dev.understudy.env.Address;
import dev.understudy.env.Connection;
import dev.understudy.env.Network;
import dev.understudy.env.Obituaries;
import dev.understudy.env.Receiver;
import dev.understudy.env.Work;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One process's view of the network. */
final class Sockets implements Network {
  private static final int FIRST_SWEEP = 16;

  @Nullable Function<Connection, Receiver> acceptor;

  final EmulatedObituaries obituaries;
  private final EmulatedProcess process;
  private final List<Endpoint> endpoints = new ArrayList<>();
  private int sweepAt = FIRST_SWEEP;

  Sockets(EmulatedProcess process) {
    this.process = process;
    obituaries = new EmulatedObituaries(process);
  }

  /** Since when one of its open connections to that machine has flowed both ways. */
  long flowsSinceNanos(Machine remote) {
    long since = Long.MAX_VALUE;
    for (Endpoint own : endpoints) {
      Endpoint peer = own.peer;
      if (own.remote == remote && !own.isClosed() && peer != null && !peer.isClosed()) {
        since = Math.min(since, Math.max(own.flowsSinceNanos, peer.flowsSinceNanos));
      }
    }
    return since;
  }

  @Override
  public void listen(Function<Connection, Receiver> newAcceptor) {
    acceptor = newAcceptor;
  }

  @Override
  public Connection connect(Address address, Receiver receiver) {
    Machine host = process.machine.world.fabric.find(address);
    Endpoint endpoint =
        new Endpoint(process.machine, host == null ? process.machine : host, process);
    endpoint.receiver = receiver;
    if (host == null || !process.alive) {
      endpoint.giveUp("unknown host " + address.host());
    } else {
      process.did(Work.CONNECTION);
      keep(endpoint);
      endpoint.dial();
    }
    return endpoint;
  }

  /** Answers a dial, which the kernel does even for a paused process. */
  static void answer(Machine machine, Endpoint caller) {
    if (machine.portClosed) {
      return;
    }
    EmulatedProcess process = machine.process;
    Function<Connection, Receiver> acceptor = process == null ? null : process.sockets.acceptor;
    if (process == null || acceptor == null) {
      new Endpoint(machine, caller.machine, null).answer(caller, Packet.Kind.REFUSE);
      return;
    }
    Endpoint endpoint = new Endpoint(machine, caller.machine, process);
    process.sockets.keep(endpoint);
    endpoint.answer(caller, Packet.Kind.ACCEPT);
    process.wake(
        () -> {
          process.did(Work.CONNECTION);
          endpoint.receiver = acceptor.apply(endpoint);
        });
  }

  @Override
  public Obituaries obituaries() {
    return obituaries;
  }

  void resetAll() {
    obituaries.onEnded();
    endpoints.forEach(Endpoint::reset);
    endpoints.clear();
    acceptor = null;
  }

  private void keep(Endpoint endpoint) {
    if (endpoints.size() >= sweepAt) {
      endpoints.removeIf(Endpoint::isClosed);
      sweepAt = Math.max(FIRST_SWEEP, 2 * endpoints.size());
    }
    endpoints.add(endpoint);
  }
}
