package dev.understudy.cli.backup;

import dev.understudy.process.support.Blocks;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.archive.Patch;
import dev.understudy.state.archive.Patches;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Layers of patches in scratch files. Like layers are merged, so that there are only a few. */
final class PatchPile implements AutoCloseable {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final Path NAME = Path.of("a scratch file");

  /** The oldest first. */
  private final ArrayDeque<Layer> layers = new ArrayDeque<>();

  private record Layer(FileChannel file, int merges) {}

  boolean isEmpty() {
    return layers.isEmpty();
  }

  /** Lays them over all earlier ones. */
  void add(Patches newer) throws IOException {
    List<Layer> merged = new ArrayList<>();
    while (!layers.isEmpty() && layers.getLast().merges == merged.size()) {
      newer = Patches.overlay(newer, read(layers.getLast()));
      merged.add(layers.removeLast());
    }
    layers.add(new Layer(ScratchFile.open(), merged.size()));
    OutputStream out =
        new BufferedOutputStream(Channels.newOutputStream(layers.getLast().file), BUFFER_BYTES);
    for (Patch patch = newer.next(); patch != null; patch = newer.next()) {
      Encoder block = encode(patch);
      Blocks.append(out, block.array(), block.length());
    }
    out.flush();
    close(merged);
  }

  /** What all layers come to. It ends any earlier reading. */
  Patches read() throws IOException {
    Patches all = () -> null;
    for (Layer layer : layers) {
      all = Patches.overlay(read(layer), all);
    }
    return all;
  }

  private static Patches read(Layer layer) throws IOException {
    InputStream in =
        new BufferedInputStream(Channels.newInputStream(layer.file.position(0)), BUFFER_BYTES);
    return () -> {
      try {
        byte[] block = Blocks.next(in, NAME);
        return block == null ? null : decode(new Decoder(block));
      } catch (IOException unread) {
        throw new UncheckedIOException(unread);
      }
    };
  }

  private static Encoder encode(Patch patch) {
    Encoder out =
        new Encoder(64).putBytes(patch.group()).putBytes(patch.from()).putBytes(patch.until());
    byte[] value = patch.value();
    return value == null ? out : out.putBytes(value);
  }

  private static Patch decode(Decoder in) {
    return new Patch(
        in.getBytes(), in.getBytes(), in.getBytes(), in.remaining() == 0 ? null : in.getBytes());
  }

  @Override
  public void close() throws IOException {
    close(layers);
  }

  private static void close(Collection<Layer> some) throws IOException {
    for (Layer layer : some) {
      layer.file.close();
    }
  }
}
