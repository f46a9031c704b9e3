package dev.understudy.simulation;

import dev.understudy.emulator.Coverage;
import dev.understudy.workload.report.Report;

/**
 * What a run came to.
 *
 * @param firstRule the rule that was broken first, such as {@code P1} or {@code history}; or empty
 * @param failedAtNanos when that was seen, from the end of the warm-up
 */
public record Result(
    Report report, String firstRule, String firstViolation, long failedAtNanos, Coverage coverage) {
  /**
   * The one reason for which a run ends early with no broken promise. The coverage counts such
   * runs.
   */
  public static final String EXCUSED_LOSS =
      "a write was lost with every disk that had acknowledged it";

  /** The rule of a run that was given up. Its thread may still be running. */
  public static final String ENDLESS_CALL = "endless call";

  /** The coverage counts the runs with a key for which the search for an order gave up. */
  public static final String UNDECIDED = "the history of some key was left undecided";

  /** It also counts those that came to their end with keys that no client could read back. */
  public static final String UNREAD = "some key could not be read back";

  /** And those in which an application's check has passed. */
  public static final String CHECKED = "the application's check has passed";
}
