package dev.understudy.state.heap;

/** Compares a state that has just been loaded with what was saved, before anything uses it. */
final class LoadCheck extends HeapJob {
  private final long index;
  private boolean hasOtherContent;

  LoadCheck(HeapCalls calls, Pass pass, long index) {
    super(calls, pass);
    this.index = index;
  }

  @Override
  protected void body() {
    hasOtherContent = pass.hasLoadedOtherContent();
  }

  @Override
  protected boolean isLimited() {
    return false;
  }

  @Override
  String call() {
    return "save";
  }

  @Override
  public void conclude() {
    if (failure() != null) {
      pass.ended = true;
    }
  }

  @Override
  public void finish() {
    Throwable failure = failure();
    if (isCurrent() && failure != null) {
      calls.onUnloadable(
          "its state at entry %d is intact, but the service cannot load and save it: %s"
              .formatted(index, textOf(failure)));
    } else if (isCurrent() && hasOtherContent) {
      // No stop, since a load may tidy up on purpose.
      calls.alarm(
          "saves another state than it was loaded with at entry %d, so the service's load may have lost something"
              .formatted(index));
    }
  }
}
