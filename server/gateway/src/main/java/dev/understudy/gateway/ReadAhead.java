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

  private final Environment env;
  private final EpollSocketChannel channel;
  private final Budget budget;
  private final Duration deafness;
  private final Reader reader;
  private long heldBytes;
  private long waitingSinceNanos;
  private boolean waiting;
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

  /**
   * Whether to read although no reply can be sent.
   *
   * @param unstartedBytes of the commands that the connection has read ahead
   * @param wanted whether it takes commands, and its client takes no replies
   */
  boolean goesOn(long unstartedBytes, boolean wanted) {
    budget.readAheadBytes += unstartedBytes - heldBytes;
    heldBytes = unstartedBytes;
    boolean goesOn = wanted && hasRoom();
    waitingSinceNanos = waiting ? waitingSinceNanos : env.nanos();
    waiting = wanted && !goesOn;
    if (waiting && !looking) {
      looking = true;
      env.schedule(LOOK_AGAIN_NANOS, this::look);
    }
    return goesOn;
  }

  /**
   * Pipelines that shared the room evenly might each get only a part in, and none could end. So the
   * one that holds the most gets half, all others together an eighth, and a quarter stays free.
   */
  private boolean hasRoom() {
    ReadAhead furthest = budget.furthestAhead;
    if (furthest == null || heldBytes >= furthest.heldBytes) {
      furthest = this;
      budget.furthestAhead = this;
    }
    long room = budget.commands.limit();
    return budget.commands.free() > room / 4
        && (furthest == this
            ? heldBytes < room / 2
            : budget.readAheadBytes - furthest.heldBytes < room / 8);
  }

  /** A slow reader leaves the socket unwritable for long, but the kernel sees it take bytes. */
  private void look() {
    looking = false;
    if (waiting
        && channel.isActive()
        && env.nanos() - waitingSinceNanos >= deafness.toNanos()
        && channel.tcpInfo().lastDataSent() >= deafness.toMillis()) {
      reader.onDeadlock();
    } else {
      reader.lookAgain();
    }
  }
}
