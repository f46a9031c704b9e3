package dev.understudy.runtime;

import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Moves a few bytes to or from a plain socket with one system call, through one buffer for the
 * loop. A sparse node finds its caches cold at every wake-up, and Netty's pipeline and buffer pool
 * then cost as much as the call does.
 */
final class SmallTransfers {
  static final int MAX_BYTES = 8192;

  private final ByteBuffer buffer = ByteBuffer.allocateDirect(MAX_BYTES);

  /** What {@link #receive} read. */
  final byte[] received = new byte[MAX_BYTES];

  /** Returns how much of the frame and its length the socket took. */
  int send(Socket socket, byte[] frame, int length) throws IOException {
    buffer.putInt(0, length).put(Integer.BYTES, frame, 0, length);
    return socket.send(buffer, 0, Integer.BYTES + length);
  }

  /** Returns how many bytes came, or -1 at the end of the stream. */
  int receive(Socket socket, int mostBytes) throws IOException {
    int count = socket.recv(buffer, 0, mostBytes);
    buffer.get(0, received, 0, Math.max(0, count));
    return count;
  }

  /** The length of the first frame that {@link #receive} read. */
  int firstLength() {
    return buffer.getInt(0);
  }
}
