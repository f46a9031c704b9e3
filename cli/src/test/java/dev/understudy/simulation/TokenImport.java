package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.Machine;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Partitioning;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.state.imports.Ledger;
import dev.understudy.state.imports.Line;
import dev.understudy.state.imports.LineJob;
import dev.understudy.state.imports.Survey;
import dev.understudy.state.reach.Primaries;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;

/** A slow import of {@link Tokens}, on a machine of its own. Some lines' calls throw. */
final class TokenImport implements LineJob.Listener {
  private static final int LINES = 300;
  private static final Set<Long> FAILING = Set.of(1L, 17L, 18L, 140L, 300L);
  private static final String FINISHED = "finished";

  private final TwoRegions regions;
  private final Machine machine;
  private final Set<Long> failed = new TreeSet<>();
  private int applied;
  private String outcome = "";

  TokenImport(TwoRegions regions) {
    this.regions = regions;
    machine = regions.world.add("import");
  }

  /** Ends any earlier run of the command. */
  void startIn(TwoRegions.Region region) {
    interrupt();
    outcome = "";
    applied = 0;
    failed.clear();
    Environment env = machine.start();
    Primaries primaries = region.primaries(env);
    List<Line> lines =
        LongStream.rangeClosed(1, LINES).mapToObj(at -> lineAt(at, region.partitions)).toList();
    Ledger.read(
        primaries,
        ledger -> {
          Survey survey =
              new Survey(ledger, new Survey.Occasion(env.wallMillis(), 0, false, false));
          lines.forEach(survey::add);
          Survey.Plan plan = survey.finish();
          failed.addAll(plan.failedEarlier());
          assertEquals(1, plan.jobs().size());
          Survey.Job job = plan.jobs().get(0);
          Iterator<Line> left = lines.stream().filter(line -> job.runs(line.number())).iterator();
          ledger.notePlanned(
              primaries,
              isNoted -> {
                if (isNoted) {
                  feed(env, new LineJob(env, primaries, job, this), left);
                } else {
                  // The note of a command that was killed has arrived late.
                  regions.world.after(ofMillis(1), () -> startIn(region));
                }
              },
              this::onStopped);
        },
        this::onStopped);
  }

  private void feed(Environment env, LineJob job, Iterator<Line> left) {
    for (int more = regions.random.nextInt(20); more > 0 && left.hasNext(); more--) {
      job.add(List.of(left.next()));
    }
    if (left.hasNext()) {
      env.schedule(ofMillis(regions.random.nextInt(150)).toNanos(), () -> feed(env, job, left));
    } else {
      job.endOfLines();
    }
  }

  void interrupt() {
    machine.kill();
  }

  private static int keyAt(long line) {
    return (int) (line * line % 37 % Tokens.KEYS);
  }

  private static Line lineAt(long number, int partitions) {
    TypedMethod note = TwoRegions.SERVICE.contract().method("note");
    int key = keyAt(number);
    byte[] call =
        FAILING.contains(number) ? note.encode(key, "timed", 0L) : note.encode(key, "line", number);
    return new Line(number, number, Partitioning.partitionOf("" + key, partitions), call);
  }

  /** Once the command is done, each key has its lines in order, but for those that it has named. */
  void finishAndCheck(TokenUsers users) {
    String seed = "seed " + regions.world.seed();
    startIn(regions.standby);
    regions.await("the import ends", () -> !outcome.isEmpty());
    assertEquals(FINISHED, outcome, seed);
    assertEquals(FAILING, failed, seed);
    assertEquals(LINES - FAILING.size(), applied, seed);
    for (int each = 0; each < Tokens.KEYS; each++) {
      int key = each;
      assertEquals(
          LongStream.rangeClosed(1, LINES)
              .filter(line -> keyAt(line) == key && !FAILING.contains(line))
              .boxed()
              .toList(),
          users.list(key, "line"),
          "%s: the imported lines of key %d".formatted(seed, key));
    }
  }

  @Override
  public void onApplied(Line line, boolean now) {
    applied++;
  }

  @Override
  public void onFailed(Line line, String reason) {
    failed.add(line.number());
  }

  @Override
  public void onFinished() {
    outcome = FINISHED;
  }

  @Override
  public void onStopped(String reason) {
    outcome = reason;
  }
}
