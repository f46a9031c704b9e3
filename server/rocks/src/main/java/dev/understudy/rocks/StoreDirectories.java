package dev.understudy.rocks;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a loop's stores were: {@code store} if it had one, and else {@code store-0-of-4} and so on.
 */
final class StoreDirectories {
  /** Ends the name of a mended store that had yet to take the damaged one's place. */
  private static final String REPLACEMENT = "-replacement";

  private static final Pattern NAME =
      Pattern.compile("store(?:-[0-9]{1,2}-of-([1-9][0-9]?))?(?:" + REPLACEMENT + ")?");

  private StoreDirectories() {}

  static List<Path> in(Path loop) {
    List<Matcher> found;
    try {
      found =
          Directories.names(loop).stream()
              .sorted()
              .map(NAME::matcher)
              .filter(Matcher::matches)
              .toList();
    } catch (NoSuchFileException absent) {
      return List.of();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    if (found.stream().map(name -> name.group(1)).distinct().count() > 1) {
      throw new IllegalArgumentException(loop + " has the stores of more than one node");
    }
    return found.stream().map(name -> loop.resolve(name.group())).toList();
  }

  static boolean isReplaced(Path store, List<Path> all) {
    return all.contains(store.resolveSibling(store.getFileName() + REPLACEMENT));
  }
}
