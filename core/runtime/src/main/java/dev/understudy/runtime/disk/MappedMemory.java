package dev.understudy.runtime.disk;

import dev.understudy.env.BootMemory;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Objects;
import java.util.zip.CRC32C;

/**
 * Boot memory in a mapped file. A store fills the slot that is not current and then turns a switch
 * of one byte, so a kill leaves one whole store current. A damaged slot gives nothing, and never
 * the older one.
 */
public final class MappedMemory implements BootMemory, AutoCloseable {
  private static final int SLOT_HEADER_BYTES = 2 * Integer.BYTES;
  private static final int SLOT_BYTES = SLOT_HEADER_BYTES + MAX_BYTES;

  /** The switch, which is 0 before the first store, and slots 1 and 2. */
  static final int BYTES = 1 + 2 * SLOT_BYTES;

  private final Closeable lock;
  private final ByteBuffer memory;
  private final CRC32C crc = new CRC32C();
  private final byte[] atStart;

  private MappedMemory(Closeable lock, ByteBuffer memory) {
    this.lock = lock;
    this.memory = memory;
    atStart = current();
  }

  /** Maps the start of a locked file, and keeps the file open. */
  static MappedMemory in(FileChannel file) throws IOException {
    return new MappedMemory(file, file.map(FileChannel.MapMode.READ_WRITE, 0, BYTES));
  }

  /** Memory that ends with the process. */
  public static MappedMemory none() {
    return new MappedMemory(() -> {}, ByteBuffer.allocate(BYTES));
  }

  @Override
  public byte[] atStart() {
    return atStart.clone();
  }

  @Override
  public void store(byte[] bytes, int length) {
    Objects.checkIndex(length, MAX_BYTES + 1);
    byte slot = (byte) (memory.get(0) == 1 ? 2 : 1);
    int at = offsetOf(slot);
    memory.putInt(at, length).putInt(at + Integer.BYTES, checksum(bytes, length));
    memory.put(at + SLOT_HEADER_BYTES, bytes, 0, length);
    VarHandle.storeStoreFence();
    memory.put(0, slot);
    VarHandle.storeStoreFence();
  }

  private byte[] current() {
    int slot = memory.get(0);
    if (slot != 1 && slot != 2) {
      return new byte[0];
    }
    int at = offsetOf(slot);
    byte[] bytes = new byte[Math.max(0, Math.min(memory.getInt(at), MAX_BYTES))];
    memory.get(at + SLOT_HEADER_BYTES, bytes);
    return checksum(bytes, bytes.length) == memory.getInt(at + Integer.BYTES) ? bytes : new byte[0];
  }

  private static int offsetOf(int slot) {
    return 1 + (slot - 1) * SLOT_BYTES;
  }

  private int checksum(byte[] bytes, int length) {
    crc.reset();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }

  /** Lets the next process have the file. Nothing may be stored afterwards. */
  @Override
  public void close() {
    try {
      lock.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
