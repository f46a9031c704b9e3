package dev.understudy.conversion;

/** Why this replica must not convert its partition. Another may be able to. */
final class Obstacle extends RuntimeException {
  private static final long serialVersionUID = 1;

  final Kind kind;

  /** The entry that failed, if one did. */
  final long index;

  /** Each with what an operator can do. */
  enum Kind {
    UNNAMED_CODE("`resume` does not help"),
    MISSING_CODE(
        "Copy it from another node, and restart. `resume` uses this node's own version instead"),
    DIFFERS("`resume` takes this replica's state as the true one"),
    FAILED("`resume` skips it"),
    BAD_STATE("Restart the nodes with jars that mend this. `resume` then converts with those"),
    LOSSY_LOAD("`resume` goes on with what load makes of it");

    private final String remedy;

    Kind(String remedy) {
      this.remedy = remedy;
    }
  }

  Obstacle(Kind kind, String what) {
    this(kind, what, 0);
  }

  Obstacle(Kind kind, String what, long index) {
    super(what, null, false, false);
    this.kind = kind;
    this.index = index;
  }

  String reason() {
    return getMessage() + ". " + kind.remedy;
  }
}
