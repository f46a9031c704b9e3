package dev.understudy.runtime.net;

import dev.understudy.env.Address;
import dev.understudy.env.Connection;
import dev.understudy.env.Network;
import dev.understudy.env.Obituaries;
import dev.understudy.env.Receiver;
import dev.understudy.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/**
 * A loop's network whose sockets, TLS and pacing run on a second loop. Orders go there through one
 * queue, so they keep their order. What one turn there has read comes back as one task, and no
 * socket is read again until that has run. So the loop gets no more in a turn than it would have
 * read by itself, and a loop that falls behind fills its senders' backlogs and not its own memory.
 */
public final class SocketThread implements Network {
  final Loop loop;

  private final Loop sockets;
  private final NettyNetwork network;
  private final Queue<Runnable> orders = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isCalled = new AtomicBoolean();
  private final Runnable onCalled = this::onCalled;
  private final Runnable call = this::call;
  private final Runnable handOver = this::handOver;

  // The socket thread's.
  private List<Runnable> news = new ArrayList<>();

  // The loop's.
  private final ArrayDeque<HandedConnection> due = new ArrayDeque<>();
  private boolean isCallHeld;
  private long turnStartNanos;

  public SocketThread(Loop loop, NettyNetwork network) {
    this.loop = loop;
    this.network = network;
    sockets = network.loop;
    sockets.execute(() -> sockets.ticks.fetchWith(() -> sockets.guard(this::obey)));
  }

  @Override
  public void listen(Function<Connection, Receiver> acceptor) {
    order(
        () ->
            network.listen(
                accepted -> {
                  HandedConnection connection = new HandedConnection(this);
                  tell(() -> connection.open(acceptor.apply(connection)));
                  return connection.accept(accepted);
                }));
  }

  @Override
  public Connection connect(Address address, Receiver receiver) {
    HandedConnection connection = new HandedConnection(this);
    connection.open(receiver);
    order(() -> connection.dial(network, address));
    return connection;
  }

  @Override
  public Obituaries obituaries() {
    return network.obituaries;
  }

  /** From the loop. The socket thread does this at once, after all earlier orders. */
  void order(Runnable task) {
    orders.add(task);
    call();
  }

  /** As {@link #order}. But a thread that has ticks is not woken, and finds it at the next. */
  void orderForTick(Runnable task) {
    orders.add(task);
    if (sockets.ticks.fetches()) {
      return;
    } else if (!loop.ticks.holdsSends()) {
      call();
    } else if (!isCallHeld) {
      isCallHeld = true;
      loop.ticks.hold(call);
    }
  }

  private void call() {
    isCallHeld = false;
    if (!isCalled.getAndSet(true)) {
      sockets.execute(onCalled);
    }
  }

  private void onCalled() {
    isCalled.set(false);
    obey();
  }

  private void obey() {
    for (Runnable task = orders.poll(); task != null; task = orders.poll()) {
      task.run();
    }
  }

  /** From the socket thread. The loop does this with the rest of what this turn has brought. */
  void tell(Runnable task) {
    if (news.isEmpty()) {
      sockets.atEndOfTurn(handOver);
    }
    news.add(task);
  }

  private void handOver() {
    List<Runnable> handed = news;
    news = new ArrayList<>();
    sockets.poller().holdReads();
    loop.execute(
        () -> {
          handed.forEach(loop::guard);
          deliver();
          // The end of a turn comes after all tasks, and the next batch must not be among them.
          loop.atEndOfTurn(sockets.poller()::releaseReads);
        });
  }

  /** From the loop. The connection gets its say with the present batch, or in a turn of its own. */
  void deliverSoon(HandedConnection connection, boolean isInBatch) {
    if (due.isEmpty() && !isInBatch) {
      loop.atEndOfTurn(() -> loop.execute(this::deliver));
    }
    due.add(connection);
  }

  private void deliver() {
    if (turnStartNanos == 0) {
      turnStartNanos = System.nanoTime();
      loop.atEndOfTurn(() -> turnStartNanos = 0);
    }
    List<HandedConnection> now = List.copyOf(due);
    due.clear();
    now.forEach(HandedConnection::deliver);
  }

  /** See {@link Network#LONG_TURN_NANOS}. */
  boolean isTurnLong() {
    return System.nanoTime() - turnStartNanos >= LONG_TURN_NANOS;
  }

  /** From the loop. See {@link ReadBudget#onPostponed}. */
  void onPostponed(int clientBytes) {
    order(() -> network.budget.onSpent(clientBytes));
  }
}
