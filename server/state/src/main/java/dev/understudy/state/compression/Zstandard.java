package dev.understudy.state.compression;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import dev.understudy.protocol.wire.MalformedException;
import java.util.ArrayDeque;
import java.util.function.Supplier;

/**
 * zstd at level 1, with no dictionary, since that would hold users' text. Any thread may use it.
 * journal/pieces.md has the reasons.
 */
public final class Zstandard {
  /** Names the method in stored and sent bytes. */
  public static final int METHOD = 1;

  private static final Idle<ZstdCompressCtx> COMPRESSORS =
      new Idle<>(() -> new ZstdCompressCtx().setLevel(1));
  private static final Idle<ZstdDecompressCtx> DECOMPRESSORS = new Idle<>(ZstdDecompressCtx::new);

  private Zstandard() {}

  /** Unpacks the library now. The first use would stall a loop for that, or fail hours later. */
  public static void load() {
    Native.load();
  }

  /** The room that {@link #compress} needs. */
  static int mostBytes(int length) {
    return (int) Zstd.compressBound(length);
  }

  /** Returns the length. */
  static int compress(byte[] plain, int at, int length, byte[] into) {
    ZstdCompressCtx context = COMPRESSORS.take();
    int made = context.compressByteArray(into, 0, into.length, plain, at, length);
    COMPRESSORS.giveBack(context);
    return made;
  }

  /**
   * Fills so many bytes.
   *
   * @throws MalformedException unless the input stands for exactly that many
   */
  public static void decompress(
      byte[] compressed, int at, int length, byte[] into, int intoAt, int plainLength) {
    ZstdDecompressCtx context = DECOMPRESSORS.take();
    try {
      int made = context.decompressByteArray(into, intoAt, plainLength, compressed, at, length);
      if (made != plainLength) {
        throw new MalformedException("compressed bytes stand for " + made + ", not " + plainLength);
      }
    } catch (ZstdException wrong) {
      throw new MalformedException("compressed bytes are wrong: " + wrong.getMessage());
    } finally {
      DECOMPRESSORS.giveBack(context);
    }
  }

  /** A context costs more to make than to use, and no collector frees its memory. */
  private static final class Idle<T> {
    private final ArrayDeque<T> free = new ArrayDeque<>();
    private final Supplier<T> maker;

    Idle(Supplier<T> maker) {
      this.maker = maker;
    }

    synchronized T take() {
      return free.isEmpty() ? maker.get() : free.removeLast();
    }

    synchronized void giveBack(T context) {
      free.add(context);
    }
  }
}
