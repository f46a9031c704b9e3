package dev.understudy.gateway;

import dev.understudy.env.Environment;
import io.netty.channel.epoll.EpollSocketChannel;
import java.time.Duration;

/**
 * Reads on for a client that takes no replies. A synchronous library writes its whole pipeline
 * first, and would otherwise wait for the gateway while the gateway waits for it.
 */
final class PipelineReader {
  private static final long LOOK_AGAIN_NANOS = 100_000_000L;

  private final Environment env;
  private final EpollSocketChannel channel;
  private final SocketGroup loop;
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

  PipelineReader(
      Environment env,
      EpollSocketChannel channel,
      SocketGroup loop,
      Duration deafness,
      Reader reader) {
    this.env = env;
    this.channel = channel;
    this.loop = loop;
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
    loop.readAheadBytes += unstartedBytes - heldBytes;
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
    PipelineReader furthest = loop.furthestAhead;
    if (furthest == null || heldBytes >= furthest.heldBytes) {
      furthest = this;
      loop.furthestAhead = this;
    }
    long room = loop.commands.limit();
    return loop.commands.free() > room / 4
        && (furthest == this
            ? heldBytes < room / 2
            : loop.readAheadBytes - furthest.heldBytes < room / 8);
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
