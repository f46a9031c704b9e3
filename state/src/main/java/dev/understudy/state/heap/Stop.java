package dev.understudy.state.heap;

/** Why a heap service's state cannot go on. Its log is whole, so it still counts as a copy. */
public sealed interface Stop {
  /** For an operator, who is told the partition besides. */
  String describe();

  /** How an operator ends it. */
  Note.Resumption resumption();

  /**
   * An entry's code threw an error or broke a limit, and may have left the state half changed.
   *
   * @param isFirstRun whether this replica has never got past that entry
   */
  record Failed(long index, long term, String call, String cause, boolean isFirstRun)
      implements Stop {
    @Override
    public String describe() {
      return "%s at entry %d %s".formatted(call, index, cause);
    }

    @Override
    public Note.Resumption resumption() {
      return skip(true);
    }

    public Note.Skip skip(boolean mayChangeAnswers) {
      return new Note.Skip(index, call + " " + cause + "; it changed nothing", mayChangeAnswers);
    }
  }

  /** The state is not the one that the primary had. */
  record Differs(String describe) implements Stop {
    @Override
    public Note.Resumption resumption() {
      return new Note.Accept();
    }
  }
}
