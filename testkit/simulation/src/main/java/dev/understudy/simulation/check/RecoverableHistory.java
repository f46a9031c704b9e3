package dev.understudy.simulation.check;

import dev.understudy.protocol.EntryId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * How much of a partition's committed history the disks could give back. This goes only by what
 * each node was seen to sync and apply, and never by what it or a manager says that it holds.
 */
final class RecoverableHistory {
  private final Disks disks;
  private final Map<Integer, Stock> byNode = new HashMap<>();

  /** What one disk has stored since it was last harmed. */
  private static final class Stock {
    final int harms;

    /** Its log begins after this index, which is unknown after a harm. */
    long baseIndex;

    EntryId end = EntryId.START;
    boolean hasStateAtBase;
    long appliedIndex;

    /** Where the log began before a reset that a crash could still undo, or 0. */
    long undoneBaseIndex;

    Stock(int harms) {
      this.harms = harms;
      baseIndex = harms == 0 ? 0 : Long.MAX_VALUE;
    }
  }

  RecoverableHistory(Disks disks) {
    this.disks = disks;
  }

  /** A starting node has found a log that ends there. */
  void onFound(int node, EntryId end) {
    Stock stock = stockOf(node);
    if (stock.baseIndex < stock.undoneBaseIndex && end.index() > stock.baseIndex) {
      stock.baseIndex = stock.undoneBaseIndex;
    }
    onLogged(node, end);
  }

  void onLogged(int node, EntryId end) {
    stockOf(node).end = end;
    stockOf(node).undoneBaseIndex = 0;
  }

  void onReset(int node, long baseIndex) {
    Stock before = stockOf(node);
    byNode.remove(node);
    stockOf(node).baseIndex = baseIndex;
    stockOf(node).undoneBaseIndex =
        Math.max(before.undoneBaseIndex, before.hasStateAtBase ? 0 : before.baseIndex);
  }

  /** A state that was shelved may still finish entries that its log no longer has. */
  void onApplied(int node, long index) {
    Stock stock = stockOf(node);
    stock.appliedIndex = Math.max(stock.appliedIndex, Math.min(index, stock.end.index()));
    stock.hasStateAtBase |= index > stock.baseIndex && index <= stock.end.index();
  }

  /** The last index to which the states and logs of those nodes lead, one after another. */
  long reach(IntPredicate among, AcceptedLosses history) {
    List<Stock> sound =
        byNode.keySet().stream()
            .filter(node -> among.test(node) && !disks.mayMislead(node))
            .toList()
            .stream()
            .map(this::stockOf)
            .toList();
    long reach = 0;
    long forked = 0;
    for (int round = 0; round < sound.size(); round++) {
      for (Stock stock : sound) {
        if (stock.hasStateAtBase || stock.baseIndex <= reach) {
          long shared = history.sharedWith(stock.end);
          // A state cannot take back writes of a history that was given up.
          if (stock.appliedIndex > shared) {
            forked = Math.max(forked, shared);
          } else {
            reach = Math.max(reach, shared);
          }
        }
      }
    }
    return Math.max(reach, forked);
  }

  private Stock stockOf(int node) {
    int harms = disks.harms(node);
    return byNode.compute(
        node, (unused, old) -> old != null && old.harms == harms ? old : new Stock(harms));
  }
}
