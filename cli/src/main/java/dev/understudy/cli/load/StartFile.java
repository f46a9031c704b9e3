package dev.understudy.cli.load;

import dev.understudy.process.support.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells the parts of a load when to start, once all have preloaded. It can ask for several rounds,
 * so that one long preload serves trials at several rates.
 */
public final class StartFile {
  private static final long LOOK_MILLIS = 200;
  private static final Pattern TIMED =
      Pattern.compile("([0-9]{1,12})(?: +([1-9][0-9]{0,8}) +([1-9][0-9]{0,4}))?");

  /** What the file asks for. */
  public sealed interface Step {}

  /** The scenario as it is written, and then the end. */
  public record Whole(long unixSeconds) implements Step {}

  /** The scenario at another rate and duration, after which the load waits again. */
  public record Round(long unixSeconds, long rate, long seconds) implements Step {}

  /** Read back and check. */
  public record End() implements Step {}

  private StartFile() {}

  /** A preload may have taken long, so text that is of no use is named and waited out. */
  public static Step await(Path file) throws IOException {
    System.err.println(
        "Ready; waiting for 'UNIX_SECONDS', 'UNIX_SECONDS RATE SECONDS' or 'end' in " + file);
    String named = "";
    while (true) {
      String text = Files.exists(file) ? Files.readString(file).strip() : "";
      if (text.equals("end")) {
        return new End();
      }
      Matcher timed = TIMED.matcher(text);
      if (timed.matches() && isAhead(Long.parseLong(timed.group(1)))) {
        long start = Long.parseLong(timed.group(1));
        return timed.group(2) == null
            ? new Whole(start)
            : new Round(start, Long.parseLong(timed.group(2)), Long.parseLong(timed.group(3)));
      }
      if (!text.isEmpty() && !text.equals(named)) {
        System.err.println(
            timed.matches()
                ? "The file's time is not between 2 s and a day from now; still waiting"
                : "The file holds none of these; still waiting");
        named = text;
      }
      Waiting.millis(LOOK_MILLIS);
    }
  }

  private static boolean isAhead(long unixSeconds) {
    long ahead = unixSeconds - TimeUnit.MILLISECONDS.toSeconds(System.currentTimeMillis());
    return ahead > 1 && ahead < TimeUnit.DAYS.toSeconds(1);
  }
}
