package dev.understudy.cli.cluster;

import dev.understudy.cli.support.Failure;
import java.nio.charset.Charset;
import java.util.List;
import java.util.stream.Stream;

/**
 * Hands a program its arguments in the locale's character set, by which it reads them and in which
 * paths are spelled. Java 17 would use the default one, UTF-8. So they travel as ASCII, and a shell
 * turns them back into bytes.
 */
final class ChildArguments {
  static final Charset OF_LOCALE = Charset.forName(System.getProperty("native.encoding"));

  /** The dot keeps a word's last line breaks, which the shell would strip. */
  private static final String UNESCAPE_AND_RUN =
      """
      for word do
        shift
        case $word in *\\\\*) word=$(printf %b. "$word"); word=${word%.} ;; esac
        set -- "$@" "$word"
      done
      exec "$@"
      """;

  private ChildArguments() {}

  static ProcessBuilder builder(List<String> command) {
    return builder(command, OF_LOCALE);
  }

  static ProcessBuilder builder(List<String> command, Charset charset) {
    return new ProcessBuilder(
        Stream.concat(
                Stream.of("sh", "-c", UNESCAPE_AND_RUN, "understudy"),
                command.stream().map(word -> escape(word, charset)))
            .toList());
  }

  private static String escape(String word, Charset charset) {
    if (!charset.newEncoder().canEncode(word)) {
      throw new Failure(
          "\"%s\" cannot be spelled in a %s locale: set LC_ALL to one such as C.UTF-8"
              .formatted(word, charset));
    }
    StringBuilder ascii = new StringBuilder();
    for (byte unit : word.getBytes(charset)) {
      ascii.append(unit < 0 || unit == '\\' ? "\\0%o".formatted(unit) : (char) unit);
    }
    return ascii.toString();
  }
}
