import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictTrainer;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Scanner;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import net.jpountz.lz4.LZ4Factory;

/**
 * Compresses blocks of rows one at a time, reads them back and compares them. The argument is a
 * directory of Markdown, whose prose is a control for the made-up chat.
 */
public final class CompressionBench {
  private static final int[] BLOCK_BYTES = {4000, 16_000};
  private static final int SAMPLE_BYTES = 400_000;
  private static final int DICTIONARY_BYTES = 16 << 10;
  private static final int ROUNDS = 15;

  private interface Step {
    /** Returns the bytes that it has put into {@code to}. */
    int apply(byte[] from, byte[] to) throws Exception;
  }

  private record Codec(String name, Step compress, Step read) {}

  private CompressionBench() {}

  public static void main(String[] arguments) throws Exception {
    Random random = new Random(1);
    ChatText chat = new ChatText(random);
    System.out.println("bodies    block codec          share left  compress us  read us");
    price("chat", () -> chat.message().getBytes(UTF_8));
    price("json", () -> inEnvelope(chat.message(), random).getBytes(UTF_8));
    String prose = proseIn(Path.of(arguments[0]));
    Scanner sentences = new Scanner(prose).useDelimiter("(?<=\\.)\\s+");
    price("prose", () -> sentences.next().getBytes(UTF_8));
    price(
        "printable",
        () -> new String(random.ints(300, '!', '~').toArray(), 0, 300).getBytes(UTF_8));
    price(
        "random",
        () -> {
          byte[] body = new byte[300];
          random.nextBytes(body);
          return body;
        });
  }

  private static String inEnvelope(String text, Random random) {
    return """
        {"id":"%s","from":"user%d","type":"text","sent_at":%d,"reply_to":null,"text":"%s"}"""
        .formatted(
            new UUID(random.nextLong(), random.nextLong()),
            48_210_000 + 7919 * random.nextInt(8),
            1_800_000_000_000L + random.nextInt(86_400_000),
            text);
  }

  private static String proseIn(Path directory) throws IOException {
    StringBuilder prose = new StringBuilder();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(name -> name.toString().endsWith(".md")).sorted().toList()) {
        prose.append(Files.readString(file).replaceAll("(?m)^[|#].*", ""));
      }
    }
    return prose.toString();
  }

  private static void price(String name, Supplier<byte[]> bodies) throws Exception {
    // The dictionary never sees the rows that it is tried on.
    ZstdDictTrainer trainer = new ZstdDictTrainer(2 * SAMPLE_BYTES, DICTIONARY_BYTES);
    blocksOf(rowsOf(bodies), BLOCK_BYTES[0]).forEach(trainer::addSample);
    List<Codec> codecs =
        List.of(
            lz4("lz4 native", LZ4Factory.nativeInstance()),
            lz4("lz4 java", LZ4Factory.safeInstance()),
            zstd("zstd 1", 1, new byte[0]),
            zstd("zstd 3", 3, new byte[0]),
            zstd("zstd 1 + dict", 1, trainer.trainSamples()),
            deflate());
    byte[] rows = rowsOf(bodies);
    for (int size : BLOCK_BYTES) {
      for (Codec codec : codecs) {
        List<byte[]> blocks = blocksOf(rows, size);
        List<byte[]> packed = applyToAll(codec.compress, blocks);
        if (!Arrays.deepEquals(blocks.toArray(), applyToAll(codec.read, packed).toArray())) {
          throw new AssertionError(codec.name + " has changed a block");
        }
        System.out.printf(
            "%-9s %5d %-14s %10.2f %12.1f %8.1f%n",
            name,
            size,
            codec.name,
            packed.stream().mapToInt(block -> block.length).average().orElseThrow() / size,
            medianMicros(codec.compress, blocks),
            medianMicros(codec.read, packed));
      }
    }
  }

  /** A row is an id, a length and a body, which is near to what a run holds. */
  private static byte[] rowsOf(Supplier<byte[]> bodies) {
    ByteBuffer rows = ByteBuffer.allocate(2 * SAMPLE_BYTES);
    for (int id = 0; rows.position() < SAMPLE_BYTES; id++) {
      byte[] body = bodies.get();
      rows.putInt(id).putShort((short) body.length).put(body);
    }
    return Arrays.copyOf(rows.array(), SAMPLE_BYTES);
  }

  private static List<byte[]> blocksOf(byte[] rows, int size) {
    return Stream.iterate(0, at -> at + size <= rows.length, at -> at + size)
        .map(at -> Arrays.copyOfRange(rows, at, at + size))
        .toList();
  }

  private static List<byte[]> applyToAll(Step step, List<byte[]> blocks) throws Exception {
    List<byte[]> results = new ArrayList<>();
    byte[] room = room();
    for (byte[] block : blocks) {
      results.add(Arrays.copyOf(room, step.apply(block, room)));
    }
    return results;
  }

  private static double medianMicros(Step step, List<byte[]> blocks) throws Exception {
    var clock = ManagementFactory.getThreadMXBean();
    byte[] room = room();
    long[] nanos = new long[ROUNDS];
    for (int round = 0; round < ROUNDS; round++) {
      long start = clock.getCurrentThreadCpuTime();
      for (byte[] block : blocks) {
        step.apply(block, room);
      }
      nanos[round] = clock.getCurrentThreadCpuTime() - start;
    }
    Arrays.sort(nanos);
    return nanos[ROUNDS / 2] / 1e3 / blocks.size();
  }

  private static byte[] room() {
    return new byte[2 * BLOCK_BYTES[BLOCK_BYTES.length - 1]];
  }

  private static Codec lz4(String name, LZ4Factory factory) {
    return new Codec(
        name, factory.fastCompressor()::compress, factory.safeDecompressor()::decompress);
  }

  private static Codec zstd(String name, int level, byte[] dictionary) {
    ZstdCompressCtx writer = new ZstdCompressCtx().setLevel(level).loadDict(dictionary);
    ZstdDecompressCtx reader = new ZstdDecompressCtx().loadDict(dictionary);
    return new Codec(
        name, (from, to) -> writer.compress(to, from), (from, to) -> reader.decompress(to, from));
  }

  private static Codec deflate() {
    Deflater writer = new Deflater(1, true);
    Inflater reader = new Inflater(true);
    return new Codec(
        "JDK deflate 1",
        (from, to) -> {
          writer.reset();
          writer.setInput(from);
          writer.finish();
          return writer.deflate(to);
        },
        (from, to) -> {
          reader.reset();
          reader.setInput(from);
          return reader.inflate(to);
        });
  }
}
