import java.util.ArrayDeque;

/** The least that can change its primary: a partition, or a stream of them. */
final class Slice {
  static final int ALL = 0b111;

  final Node[] holders;
  final ArrayDeque<Batch> open = new ArrayDeque<>();
  Node primary;

  /** A bit for each holder whose sync a write needs. */
  int members = ALL;

  /** Until then it is between two primaries. */
  int blockedUntil;

  /** Until then the managers are busy with it. */
  int changingUntil;

  /** How often it is called, and what running a call costs, against the usual slice. */
  double rate = 1;

  double weight = 1;

  /** The share of its primary's time that running its calls has lately taken, as measured. */
  double cost;

  double workSinceTick;

  /** For each holder, the batches that it missed while it was dead. */
  final double[] missed = new double[3];

  Node formerPrimary;
  int movedAt;

  /** A few writes that arrive together. */
  static final class Batch {
    final Slice slice;
    final int due;

    /** Counts its primaries, so that what was queued for an earlier one is ignored. */
    int attempt;

    int synced;

    Batch(Slice slice, int due) {
      this.slice = slice;
      this.due = due;
    }
  }

  Slice(Node[] holders, Node primary) {
    this.holders = holders;
    this.primary = primary;
  }

  int placeOf(Node holder) {
    return holders[0] == holder ? 0 : holders[1] == holder ? 1 : 2;
  }

  boolean hasMember(Node holder) {
    return (members >> placeOf(holder) & 1) != 0;
  }
}
