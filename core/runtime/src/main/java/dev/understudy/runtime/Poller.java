package dev.understudy.runtime;

import dev.understudy.env.Stopwatch;
import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.concurrent.ThreadAwareExecutor;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Netty's wait for sockets, with three additions. While the loop's thread sleeps in it, another
 * thread may borrow the loop. And a connection may do a read itself, without Netty's pipeline. And
 * between {@link PacingTicks}, the loop waits for everything but its sockets.
 *
 * <p>The loop's thread takes the loop back before it touches any channel or task. To Netty a
 * borrower is just another thread, whose calls it queues.
 */
public final class Poller implements IoHandler {
  /** Makes Netty take what the sockets have now. */
  private static final IoHandlerContext NO_WAIT =
      new IoHandlerContext() {
        @Override
        public boolean canBlock() {
          return false;
        }

        @Override
        public long delayNanos(long nowNanos) {
          return 0;
        }

        @Override
        public long deadlineNanos() {
          return 0;
        }
      };

  final Stopwatch busy = new Stopwatch();

  final Gathering gathering = new Gathering(busy);
  boolean mayGather = true;

  private final IoHandler epoll;
  private final PacingTicks ticks;
  private volatile @Nullable Thread resting;
  private final IdentityHashMap<Object, Watched> byHandle = new IdentityHashMap<>();

  /** Has a permit only while the loop's thread sleeps and nobody has borrowed the loop. */
  private final Semaphore unattended = new Semaphore(0);

  private boolean lent;

  Poller(ThreadAwareExecutor loop, PacingTicks ticks) {
    this.ticks = ticks;
    epoll = EpollIoHandler.newFactory().newHandler(loop);
  }

  /** From any thread. After a success, nothing else runs on the loop until {@link #giveBack}. */
  boolean tryBorrow() {
    return unattended.tryAcquire();
  }

  void giveBack() {
    unattended.release();
  }

  /** Asks the reader first whenever the channel has bytes. If it says false, Netty reads them. */
  public void offerReads(Channel channel, BooleanSupplier reader) {
    Objects.requireNonNull(byHandle.get(channel.unsafe())).reader = reader;
  }

  @Override
  public int run(IoHandlerContext context) {
    long now = System.nanoTime();
    long restNanos =
        ticks.restNanos(now, mayGather && gathering.isOn(now, System.currentTimeMillis()));
    if (ticks.isOnBeat()) {
      return runOnBeat(context, now + restNanos, restNanos > 0);
    } else if (restNanos > 0) {
      rest(context, restNanos);
      return 0;
    } else if (ticks.isPacing()) {
      return epoll.run(NO_WAIT);
    }
    if (context.canBlock()) {
      busy.stop(System.nanoTime());
      lent = true;
      unattended.release();
    }
    try {
      return epoll.run(context);
    } finally {
      takeBack();
    }
  }

  /** Nothing ends this sleep, so no other thread pays for a wake-up. */
  private int runOnBeat(IoHandlerContext context, long beatNanos, boolean isEarly) {
    if (isEarly && !context.canBlock()) {
      return 0;
    }
    long now = System.nanoTime();
    if (now < beatNanos) {
      busy.stop(now);
      LockSupport.parkNanos(beatNanos - now);
      now = System.nanoTime();
      busy.start(now);
    }
    ticks.onBeat(now);
    return epoll.run(NO_WAIT);
  }

  private void rest(IoHandlerContext context, long nanos) {
    resting = Thread.currentThread();
    if (context.canBlock()) {
      long now = System.nanoTime();
      busy.stop(now);
      LockSupport.parkNanos(Math.min(nanos, context.delayNanos(now)));
      busy.start(System.nanoTime());
    }
    resting = null;
  }

  private void takeBack() {
    if (lent) {
      lent = false;
      unattended.acquireUninterruptibly();
      busy.start(System.nanoTime());
    }
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return epoll.register(new Watched((EpollIoHandle) handle));
  }

  @Override
  public void initialize() {
    epoll.initialize();
  }

  @Override
  public void prepareToDestroy() {
    ticks.sendHeld();
    epoll.prepareToDestroy();
  }

  @Override
  public void destroy() {
    epoll.destroy();
  }

  @Override
  public void wakeup() {
    LockSupport.unpark(resting);
    epoll.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> type) {
    return epoll.isCompatible(type);
  }

  private final class Watched implements EpollIoHandle {
    private final EpollIoHandle channel;
    private BooleanSupplier reader = () -> false;

    Watched(EpollIoHandle channel) {
      this.channel = channel;
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      takeBack();
      boolean onlyBytes = ((EpollIoEvent) event).ops().equals(EpollIoOps.EPOLLIN);
      if (!onlyBytes || !reader.getAsBoolean()) {
        channel.handle(registration, event);
      }
    }

    @Override
    public FileDescriptor fd() {
      return channel.fd();
    }

    @Override
    public void registered() {
      byHandle.put(channel, this);
      channel.registered();
    }

    @Override
    public void unregistered() {
      byHandle.remove(channel);
      channel.unregistered();
    }

    @Override
    public void close() throws Exception {
      channel.close();
    }
  }
}
