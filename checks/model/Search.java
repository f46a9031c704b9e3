import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.concurrent.CountedCompleter;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Visits every state that a model can reach, or stops at one that breaks a promise. */
final class Search<S> {
  /** What a search found. The promise is empty if none is broken. */
  record Result(long states, String brokenPromise, List<String> trace) {
    boolean holds() {
      return brokenPromise.isEmpty();
    }
  }

  private record Trail(Trail before, String description, int first, int second) {}

  private record Visit<S>(S state, Trail trail) {}

  private static final Pattern PLACEHOLDER = Pattern.compile("\\b[NTES]\\b");
  private static final int TABLES = 16;

  private final Model<S> model;
  private final AtomicLongArray[] seen = new AtomicLongArray[TABLES];
  private final int slotsPerTable;
  private final LongAdder states = new LongAdder();
  private volatile Visit<S> failure;

  /** Makes room for the fingerprints of about 2^bits states, at 8 bytes each. */
  Search(Model<S> model, int bits) {
    this.model = model;
    this.slotsPerTable = (int) ((1L << bits) / TABLES);
    for (int table = 0; table < TABLES; table++) {
      seen[table] = new AtomicLongArray(slotsPerTable);
    }
  }

  /** Goes breadth first on one core, so that a failure comes with its shortest trace. */
  Result breadthFirst() {
    Deque<Visit<S>> queue = new ArrayDeque<>(List.of(new Visit<>(model.initial(), null)));
    while (!queue.isEmpty() && failure == null) {
      expand(queue.removeFirst(), queue);
    }
    return result();
  }

  /** Goes depth first on every core, which needs little memory beside the fingerprints. */
  Result depthFirst() {
    new Walk(null, new Visit<>(model.initial(), null)).invoke();
    return result();
  }

  private void expand(Visit<S> visit, Deque<Visit<S>> waiting) {
    if (!model.brokenPromise(visit.state()).isEmpty()) {
      failure = visit;
      return;
    }
    model.steps(
        visit.state(),
        (next, description, first, second) -> {
          if (isNew(next)) {
            waiting.add(new Visit<>(next, new Trail(visit.trail(), description, first, second)));
          }
        });
  }

  private Result result() {
    return failure == null
        ? new Result(states.sum(), "", List.of())
        : new Result(states.sum(), model.brokenPromise(failure.state()), describe(failure.trail()));
  }

  @SuppressWarnings("serial")
  private final class Walk extends CountedCompleter<Void> {
    private final Deque<Visit<S>> stack = new ArrayDeque<>();

    Walk(Walk parent, Visit<S> start) {
      super(parent);
      stack.add(start);
    }

    @Override
    public void compute() {
      while (!stack.isEmpty() && failure == null) {
        expand(stack.removeLast(), stack);
        if (stack.size() > 1 && getQueuedTaskCount() == 0) {
          addToPendingCount(1);
          new Walk(this, stack.removeFirst()).fork();
        }
      }
      propagateCompletion();
    }
  }

  private boolean isNew(S state) {
    long hashed = model.fingerprint(state);
    long fingerprint = hashed == 0 ? 1 : hashed;
    AtomicLongArray table = seen[(int) (fingerprint >>> 60)];
    for (int probe = 0; probe < 10_000; probe++) {
      int slot = (int) fingerprint + probe & slotsPerTable - 1;
      if (table.get(slot) == 0 && table.compareAndSet(slot, 0, fingerprint)) {
        states.increment();
        return true;
      }
      if (table.get(slot) == fingerprint) {
        return false;
      }
    }
    throw new IllegalStateException("No room after " + states + " states: raise bits");
  }

  private static List<String> describe(Trail last) {
    List<String> lines = new ArrayList<>();
    for (Trail step = last; step != null; step = step.before()) {
      PrimitiveIterator.OfInt values = IntStream.of(step.first(), step.second()).iterator();
      lines.add(
          0,
          PLACEHOLDER
              .matcher(step.description())
              .replaceAll(found -> name(found.group(), values.nextInt())));
    }
    return lines;
  }

  private static String name(String placeholder, int value) {
    return switch (placeholder) {
      case "N" -> String.valueOf((char) ('A' + value));
      case "T" -> String.valueOf(value + 1);
      case "E" -> value == 0 ? "nothing" : Entries.termOf(value) + 1 + "." + Entries.placeOf(value);
      default ->
          IntStream.range(0, Integer.SIZE)
              .filter(node -> Sets.has(value, node))
              .mapToObj(node -> name("N", node))
              .collect(Collectors.joining(", ", "{", "}"));
    };
  }
}
