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
import java.util.concurrent.atomic.AtomicInteger;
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
  private final Queue<List<Runnable>> orders = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isCalled = new AtomicBoolean();
  private final AtomicInteger postponedBytes = new AtomicInteger();
  private final Runnable onCalled = this::onCalled;
  private final Runnable post = this::post;
  private final Runnable call = this::call;
  private final Runnable handOver = this::handOver;

  // The socket thread's.
  private List<Runnable> news = new ArrayList<>();

  // The loop's.
  private final ArrayDeque<HandedConnection> due = new ArrayDeque<>();
  private List<Runnable> unposted = new ArrayList<>();
  private boolean isUrgent;
  private boolean isDeliveryDue;
  private boolean isCallHeld;
  private long turnStartNanos;

  public SocketThread(Loop loop, NettyNetwork network) {
    this.loop = loop;
    this.network = network;
    sockets = network.loop;
    sockets.execute(
        () -> {
          sockets.ticks.fetchWith(() -> sockets.guard(this::obey));
          network.budget.endTurnsWith(this::beforeNextRead);
        });
  }

  private void beforeNextRead(Runnable endTurn) {
    sockets
        .poller()
        .beforeNextRead(
            () -> {
              network.budget.onPostponed(postponedBytes.getAndSet(0));
              sockets.guard(endTurn);
            });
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
    post();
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

  /** From the loop. The socket thread does this when the turn is over, after all earlier orders. */
  void order(Runnable task) {
    isUrgent = true;
    orderForTick(task);
  }

  /** As {@link #order}. But a thread that has ticks is not woken, and finds it at the next. */
  void orderForTick(Runnable task) {
    if (unposted.isEmpty()) {
      loop.atEndOfTurn(post);
    }
    unposted.add(task);
  }

  /** Lets the socket thread begin on this turn's orders. */
  void post() {
    if (unposted.isEmpty()) {
      return;
    }
    orders.add(unposted);
    unposted = new ArrayList<>();
    if (isUrgent || !(sockets.ticks.fetches() || loop.ticks.holdsSends())) {
      call();
    } else if (!sockets.ticks.fetches() && !isCallHeld) {
      isCallHeld = true;
      loop.ticks.hold(call);
    }
    isUrgent = false;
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
    for (List<Runnable> turn = orders.poll(); turn != null; turn = orders.poll()) {
      turn.forEach(Runnable::run);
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
    due.add(connection);
    if (!isInBatch) {
      deliverNextTurn();
    }
  }

  private void deliverNextTurn() {
    if (!isDeliveryDue) {
      isDeliveryDue = true;
      loop.atEndOfTurn(
          () -> {
            isDeliveryDue = false;
            loop.execute(this::deliver);
          });
    }
  }

  private void deliver() {
    if (turnStartNanos == 0) {
      turnStartNanos = System.nanoTime();
      loop.atEndOfTurn(() -> turnStartNanos = 0);
    } else if (isTurnLong()) {
      deliverNextTurn();
      return;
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
    postponedBytes.addAndGet(clientBytes);
  }
}
