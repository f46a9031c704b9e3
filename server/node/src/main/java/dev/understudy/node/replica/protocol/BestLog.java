package dev.understudy.node.replica.protocol;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.LogSummary;
import org.jspecify.annotations.Nullable;

/** Chooses among the witnesses' logs the one on which a term begins (rule 4). */
final class BestLog {
  private final Config config;
  private @Nullable LogSummary kept;
  private @Nullable LogSummary givenUp;

  BestLog(Config config) {
    this.config = config;
  }

  void add(LogSummary log, boolean isOfAMember) {
    if (!isOfAMember && endsInWhatWasGivenUp(log)) {
      givenUp = better(log, givenUp);
    } else {
      kept = better(log, kept);
    }
  }

  /** A log that goes on into what a recovery gave up counts only if no other has what it kept. */
  @Nullable LogSummary best() {
    return givenUp == null || (kept != null && config.isFloorMetBy(kept))
        ? kept
        : better(givenUp, kept);
  }

  private boolean endsInWhatWasGivenUp(LogSummary log) {
    EntryId floor = config.evidence().floor();
    return config.isRecovering()
        && log.lastTerm() < config.forcedAt()
        && !log.endsBefore(floor)
        && !floor.equals(new EntryId(log.lastTerm(), log.lastIndex()));
  }

  private static LogSummary better(LogSummary log, @Nullable LogSummary other) {
    return other == null || log.isBetterThan(other) ? log : other;
  }
}
