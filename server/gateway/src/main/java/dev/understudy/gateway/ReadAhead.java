package dev.understudy.gateway;

import dev.understudy.env.Environment;
import io.netty.channel.epoll.EpollSocketChannel;
import java.time.Duration;

/**
 * Reads on for a client that takes no replies. A synchronous library writes its whole pipeline
 * first, and would otherwise wait for the gateway while the gateway waits for it.
 */
final class ReadAhead {
  private static final long LOOK_AGAIN_NANOS = 100_000_000L;

  private static final long IDLE_TURN_NANOS = 1_000_000_000L;

  /** A connection that holds less is not what has filled the room, and waits for its turn. */
  private static final long MODEST_BYTES = 1 << 20;

  private final Environment env;
  private final EpollSocketChannel channel;
  private final Budget budget;
  private final Duration deafness;
  private final Reader reader;
  private long movedNanos;
  private long askedNanos;
  private boolean looking;

  /** The connection that it reads for. */
  interface Reader {
    /** Should ask {@link #goesOn} again, since others may have made room. */
    void lookAgain();

    void onDeadlock();
  }

  ReadAhead(
      Environment env,
      EpollSocketChannel channel,
      Budget budget,
      Duration deafness,
      Reader reader) {
    this.env = env;
    this.channel = channel;
    this.budget = budget;
    this.deafness = deafness;
    this.reader = reader;
  }

  /** Whether to read although no reply can be sent, with so many bytes of commands waiting. */
  boolean goesOn(long waitingBytes) {
    if (takeTurn() && budget.commands.isUnderHalf()) {
      movedNanos = env.nanos();
      return true;
    }
    if (!looking) {
      looking = true;
      env.schedule(LOOK_AGAIN_NANOS, () -> look(waitingBytes));
    }
    return false;
  }

  /** The client takes replies, so another may have the turn. */
  void stop() {
    if (budget.readingAhead == this) {
      budget.readingAhead = null;
    }
  }

  /** Pipelines that shared the room might each get only a part in, and none could end. */
  private boolean takeTurn() {
    askedNanos = env.nanos();
    ReadAhead holder = budget.readingAhead;
    if (holder == null || askedNanos - holder.askedNanos > IDLE_TURN_NANOS) {
      budget.readingAhead = this;
    }
    return budget.readingAhead == this;
  }

  /** A slow reader leaves the socket unwritable for long, but the kernel sees it take bytes. */
  private void look(long waitingBytes) {
    looking = false;
    if ((waitingBytes >= MODEST_BYTES || budget.readingAhead == this)
        && channel.isActive()
        && env.nanos() - movedNanos >= deafness.toNanos()
        && channel.tcpInfo().lastDataSent() >= deafness.toMillis()) {
      reader.onDeadlock();
    } else {
      reader.lookAgain();
    }
  }
}
