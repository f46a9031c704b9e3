package dev.understudy.manager.health;

/** The parts of one leadership that judge nodes. */
public record Judges(
    Fleet fleet,
    Cuts cuts,
    Surveys surveys,
    Suspicions suspicions,
    Silence silence,
    Vitals vitals) {
  public static Judges of(Fleet fleet) {
    Cuts cuts = new Cuts(fleet);
    Suspicions suspicions = new Suspicions(fleet, cuts);
    return new Judges(
        fleet,
        cuts,
        new Surveys(fleet, cuts),
        suspicions,
        new Silence(fleet),
        new Vitals(fleet, suspicions));
  }
}
