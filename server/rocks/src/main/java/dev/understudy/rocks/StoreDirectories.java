package dev.understudy.rocks;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Where a loop's stores are: {@code store} if it has one, and otherwise {@code store-0-of-4} and so
 * on. Each name gives their number, so the loss of some cannot change which partition is where.
 */
public final class StoreDirectories {
  /** Ends the name of a mended store that has yet to take the damaged one's place. */
  static final String REPLACEMENT = "-replacement";

  private static final Pattern NAME =
      Pattern.compile("store(?:-[0-9]{1,2}-of-([1-9][0-9]?))?(?:" + REPLACEMENT + ")?");

  private StoreDirectories() {}

  /** The stores that a loop's directory has. If it has none yet, as many as are wanted. */
  public static List<Path> in(Path loop, int wanted) {
    List<Integer> counts = countsIn(loop);
    if (counts.size() > 1) {
      throw new IllegalArgumentException(loop + " has the stores of more than one node");
    }
    int count = counts.isEmpty() ? wanted : counts.get(0);
    return IntStream.range(0, count)
        .mapToObj(store -> loop.resolve(count == 1 ? "store" : "store-" + store + "-of-" + count))
        .toList();
  }

  private static List<Integer> countsIn(Path loop) {
    try (Stream<Path> files = Files.list(loop)) {
      return files
          .map(file -> NAME.matcher(file.getFileName().toString()))
          .filter(Matcher::matches)
          .map(name -> name.group(1) == null ? 1 : Integer.parseInt(name.group(1)))
          .distinct()
          .toList();
    } catch (NoSuchFileException absent) {
      return List.of();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
