package dev.understudy.state.heap;

/** Why a heap service's state cannot go on. Its log is whole, so it still counts as a copy. */
public sealed interface Stop {
  /** For an operator, who is told the partition besides. */
  String describe();

  /** How an operator ends it, on a node with that version of the code. */
  Note.Resumption resumption(long ownVersion);

  /**
   * An entry's code threw an error or broke a limit, and may have left the state half changed.
   *
   * @param wasHeld whether its primary let nobody see its outcome before a check had committed
   */
  record Failed(long index, String call, String cause, boolean wasHeld) implements Stop {
    @Override
    public String describe() {
      return "%s at entry %d %s".formatted(call, index, cause);
    }

    @Override
    public Note.Resumption resumption(long ownVersion) {
      return skip(true);
    }

    public Note.Skip skip(boolean mayChangeAnswers) {
      return new Note.Skip(index, call + " " + cause + "; it changed nothing", mayChangeAnswers);
    }
  }

  /** The state is not the one that the primary had. */
  record Differs(String describe) implements Stop {
    @Override
    public Note.Resumption resumption(long ownVersion) {
      return new Note.Accept();
    }
  }

  /**
   * A read gave another result than on a primary whose term has ended, so no sample can tell
   * whether the states differ or the read depends on something else, such as the clock. Or a saved
   * list had another order, which may be a hash table's.
   */
  record Doubted(String describe) implements Stop {
    @Override
    public Note.Resumption resumption(long ownVersion) {
      return new Note.Trust();
    }
  }

  /** Its checkpoint or log cannot be loaded, and is kept. A resumption tries again. */
  record Unloadable(String describe) implements Stop {
    @Override
    public Note.Resumption resumption(long ownVersion) {
      return new Note.Rescue(ownVersion);
    }
  }
}
