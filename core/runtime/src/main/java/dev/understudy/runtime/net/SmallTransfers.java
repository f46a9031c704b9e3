package dev.understudy.runtime.net;

import io.netty.channel.unix.Buffer;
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
  private final long address = Buffer.memoryAddress(buffer);

  /** What {@link #receive} read. */
  final byte[] received = new byte[MAX_BYTES];

  private final ByteBuffer lengths = ByteBuffer.wrap(received);

  /** Returns how much of the frame and its length the socket took. */
  int send(Socket socket, byte[] frame, int length) throws IOException {
    buffer.putInt(0, length).put(Integer.BYTES, frame, 0, length);
    return socket.sendAddress(address, 0, Integer.BYTES + length);
  }

  /** Returns how many bytes came, or -1 at the end of the stream. */
  int receive(Socket socket, int mostBytes) throws IOException {
    int count = socket.recvAddress(address, 0, mostBytes);
    buffer.get(0, received, 0, Math.max(0, count));
    return count;
  }

  /** The length of the received frame that starts at an offset, or -1 unless it is all there. */
  int wholeFrameAt(int offset, int end) {
    int room = end - offset - Integer.BYTES;
    int length = room < 0 ? -1 : lengths.getInt(offset);
    return length >= 0 && length <= room ? length : -1;
  }
}
