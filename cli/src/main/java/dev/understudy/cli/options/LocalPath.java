package dev.understudy.cli.options;

import java.nio.file.Path;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Reads a path from the command line, and refuses what was meant for another place. */
public final class LocalPath {
  /**
   * A URL, or {@code HOST:PATH}. As a path it would name a directory such as {@code s3:}. A name
   * with a time of day in it is none.
   */
  private static final Pattern ADDRESS = Pattern.compile("[^/]+:(?![0-9])");

  /** A shell leaves the sign alone in {@code --to=~/backup}. */
  private static final Pattern HOME = Pattern.compile("~(/|$)");

  private LocalPath() {}

  public static Path parse(String text) {
    if (ADDRESS.matcher(text).lookingAt()) {
      throw new TypeConversionException(
          "'%s' is an address, and only a path on this machine will do. If it is one, write ./ before it"
              .formatted(text));
    } else if (HOME.matcher(text).lookingAt()) {
      throw new TypeConversionException(
          "the shell has not replaced the ~ in '%s': write $HOME".formatted(text));
    } else if (text.isEmpty()) {
      throw new TypeConversionException("it is empty. Write . for the current directory");
    }
    return Path.of(text);
  }
}
