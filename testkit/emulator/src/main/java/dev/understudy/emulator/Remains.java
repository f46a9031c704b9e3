package dev.understudy.emulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.util.Arrays;
import java.util.Comparator;

/**
 * What a search for some bytes finds in a file, also within frames of zstd. A later one is more.
 */
public enum Remains {
  NONE,
  /** A frame cannot be read, as in a file that is still being written. It might hold anything. */
  UNKNOWN,
  COMPRESSED,
  PLAIN;

  private static final String MAGIC =
      new String(new byte[] {0x28, (byte) 0xB5, 0x2F, (byte) 0xFD}, ISO_8859_1);

  public static Remains of(byte[] wanted, byte[] file) {
    String text = new String(file, ISO_8859_1);
    if (text.contains(new String(wanted, ISO_8859_1))) {
      return PLAIN;
    }
    Remains found = NONE;
    for (int at = text.indexOf(MAGIC);
        at >= 0 && found != COMPRESSED;
        at = text.indexOf(MAGIC, at + 1)) {
      try {
        int length = (int) Zstd.findFrameCompressedSize(file, at);
        Remains inside = of(wanted, Zstd.decompress(Arrays.copyOfRange(file, at, at + length)));
        found = inside.isFound() ? COMPRESSED : inside == UNKNOWN ? UNKNOWN : found;
      } catch (ZstdException cutShort) {
        found = UNKNOWN;
      }
    }
    return found;
  }

  /** The most that any of a drive's files has. */
  public static Remains of(byte[] wanted, Drive drive) {
    return drive.list().keySet().stream()
        .map(name -> of(wanted, drive.read(name)))
        .max(Comparator.naturalOrder())
        .orElse(NONE);
  }

  public boolean isFound() {
    return this == PLAIN || this == COMPRESSED;
  }
}
