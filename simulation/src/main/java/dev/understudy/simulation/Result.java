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
    Report report,
    String firstRule,
    String firstViolation,
    long failedAtNanos,
    Coverage coverage) {}
