package dev.understudy.manager.health;

/** The parts of one leadership that judge nodes. */
public record HealthJudges(
    Fleet fleet,
    CutPairs cuts,
    Surveys surveys,
    Suspicions suspicions,
    SilentNodes silence,
    SelfReportedHealth vitals) {
  public static HealthJudges of(Fleet fleet) {
    CutPairs cutPairs = new CutPairs(fleet);
    Suspicions suspicions = new Suspicions(fleet, cutPairs);
    return new HealthJudges(
        fleet,
        cutPairs,
        new Surveys(fleet, cutPairs),
        suspicions,
        new SilentNodes(fleet),
        new SelfReportedHealth(fleet, suspicions));
  }
}
