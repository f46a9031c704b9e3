package dev.understudy.cli.imports;

import dev.understudy.cli.support.Failure;
import dev.understudy.state.imports.Line;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A file of writes, which is parsed on all cores, and must be the same each time that it is read.
 */
final class WritesFile {
  private static final int CHUNK_CHARS = 256 << 10;
  private static final int CHUNKS_AHEAD = 2 * Runtime.getRuntime().availableProcessors();

  final Path path;
  private final LineParser parser;

  /** Of each chunk, as first read. */
  private final List<Long> digests = new ArrayList<>();

  private boolean isKnown;

  record BadLine(long number, String reason) {}

  /** Some lines in a row. */
  record Chunk(List<Line> lines, List<BadLine> bad) {}

  WritesFile(Path path, LineParser parser) throws IOException {
    if (!Files.exists(path)) {
      throw new NoSuchFileException(path.toString());
    } else if (!Files.isRegularFile(path)) {
      throw new IllegalArgumentException(path + " is no plain file, so it cannot be read twice");
    }
    this.path = path;
    this.parser = parser;
  }

  /** Gives the chunks in order, at least through that line. The first reading must be whole. */
  void read(long throughLine, Consumer<Chunk> taker) throws IOException {
    ArrayDeque<CompletableFuture<Chunk>> parsing = new ArrayDeque<>();
    int taken = 0;
    try (TextLines in = new TextLines(path)) {
      long next = 1;
      for (boolean hasMore = true; hasMore; ) {
        List<String> texts = nextTexts(in);
        long first = next;
        next += texts.size();
        hasMore = !texts.isEmpty() && first <= throughLine;
        if (hasMore) {
          parsing.add(CompletableFuture.supplyAsync(() -> parse(first, texts)));
        }
        while (parsing.size() > (hasMore ? CHUNKS_AHEAD : 0)) {
          taker.accept(checked(taken++, parsing.remove().join()));
        }
      }
      if (isKnown && next <= throughLine) {
        throw changed();
      }
    } catch (FileSystemException unopened) {
      throw unopened;
    } catch (IOException damage) {
      String reason =
          "it is cut short or damaged: "
              + Objects.requireNonNullElse(damage.getMessage(), "its data ends early");
      throw isKnown
          ? new Failure(path + ": " + reason)
          : new IllegalArgumentException(reason, damage);
    }
    isKnown = true;
  }

  private static List<String> nextTexts(TextLines in) throws IOException {
    List<String> texts = new ArrayList<>();
    for (int chars = 0; chars < CHUNK_CHARS; ) {
      String text = in.next();
      if (text == null) {
        break;
      }
      texts.add(text);
      chars += text.length() + 1;
    }
    return texts;
  }

  private Chunk parse(long first, List<String> texts) {
    Chunk chunk = new Chunk(new ArrayList<>(texts.size()), new ArrayList<>());
    long number = first;
    for (String text : texts) {
      try {
        if (text.length() > TextLines.MOST_CHARS) {
          chunk.bad.add(
              new BadLine(number, "it has over %,d characters".formatted(TextLines.MOST_CHARS)));
        } else if (!text.isBlank()) {
          chunk.lines.add(parser.parse(number, text));
        }
      } catch (IllegalArgumentException bad) {
        chunk.bad.add(new BadLine(number, String.valueOf(bad.getMessage())));
      }
      number++;
    }
    return chunk;
  }

  private Chunk checked(int place, Chunk chunk) {
    long digest = chunk.lines.stream().mapToLong(Line::digest).sum();
    if (!isKnown) {
      digests.add(digest);
    } else if (place >= digests.size() || digests.get(place) != digest) {
      throw changed();
    }
    return chunk;
  }

  private Failure changed() {
    return new Failure(path + " has changed while it was being imported. Run the command again.");
  }
}
