package dev.understudy.workload.scenario;

/** A scenario that cannot be run. The message names the place and the cause. */
public final class ScenarioException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public ScenarioException(String message) {
    super(message);
  }
}
