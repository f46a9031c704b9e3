package dev.understudy.cli.replay;

import dev.understudy.env.Environment;
import dev.understudy.process.NodeStart;
import dev.understudy.process.options.ServiceOptions;
import dev.understudy.process.recording.Player;
import dev.understudy.process.recording.Program;
import dev.understudy.process.recording.RecordingFile;
import dev.understudy.process.recording.Setup;
import dev.understudy.process.recording.TapedEnvironment;
import dev.understudy.process.recording.TapedRole;
import dev.understudy.service.BoundService;
import dev.understudy.service.NamedService;
import dev.understudy.service.Service;
import dev.understudy.service.Versions;
import dev.understudy.service.schema.Schema;
import dev.understudy.simulation.trace.Narrator;
import dev.understudy.simulation.trace.Timeline;
import dev.understudy.simulation.trace.Trace;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs recorded processes side by side, in the order of their clocks, each on its own tape. */
public final class Playback {
  private static final int LAST_LINES = 12;

  private final ServiceOptions service;
  private final @Nullable Trace trace;
  private final @Nullable Timeline timeline;
  private long firstMillis;
  private long endNanos;

  /** The service's class and settings are the recorded ones, unless the options name others. */
  public Playback(ServiceOptions service, @Nullable Trace trace, @Nullable Timeline timeline) {
    this.service = service;
    this.trace = trace;
    this.timeline = timeline;
  }

  /** A file, or the recordings in a directory. */
  public static List<Path> recordingsIn(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return List.of(path);
    }
    try (Stream<Path> files = Files.list(path)) {
      List<Path> found =
          files.filter(file -> file.toString().endsWith(RecordingFile.SUFFIX)).sorted().toList();
      if (found.isEmpty()) {
        throw new IllegalArgumentException(path + " holds no recording");
      }
      return found;
    }
  }

  /** Prints how each ended, and returns whether all ran to their end as recorded, with no crash. */
  public boolean run(List<Path> files) throws IOException {
    List<Player> players = new ArrayList<>();
    for (Path file : files) {
      players.add(new Player(file));
    }
    firstMillis = players.stream().mapToLong(each -> each.head.wallMillis()).min().orElse(0);
    PriorityQueue<Replayed> running = new PriorityQueue<>(Comparator.comparingLong(Replayed::now));
    players.forEach(player -> running.add(new Replayed(player)));
    boolean allWell = true;
    while (!running.isEmpty() && (trace == null || trace.stop() == null)) {
      Replayed next = running.remove();
      Player.Ending ending = next.step();
      endNanos = Math.max(endNanos, next.now());
      if (ending == null) {
        running.add(next);
      } else {
        allWell &= ending instanceof Player.Finished;
        next.report(ending);
      }
    }
    return allWell;
  }

  /** Counts from the start of the first recording, as the trace does. */
  public long endNanos() {
    return endNanos;
  }

  /** The place for a breakpoint. The code that caused the chosen event is on the stack. */
  static void atChosenEvent(Trace.Place place) {
    System.out.println("Stopped in " + place.process() + " at: " + place.event());
  }

  private record Line(long nanos, int partition, Object event) {}

  private final class Replayed extends TapedEnvironment {
    private final Player player;
    private final String name;
    private final ArrayDeque<Line> lastLines = new ArrayDeque<>();

    Replayed(Player player) {
      super(player);
      this.player = player;
      name = player.head.name();
      Setup setup = player.head.setup();
      Program program = new Program(setup, setup.node() == null ? null : hosted(setup));
      Schema described = setup.node() == null ? null : Schema.decode(setup.schema());
      Narrator narrator =
          new Narrator(
              this,
              name,
              entry -> Narrator.describe(Objects.requireNonNull(described), entry),
              timeline == null ? null : drawing -> drawing.accept(timeline, now()),
              player::nanos);
      var unused = new TapedRole(player, this, program, narrator);
    }

    /** The given code stands in for every version of a heap service that the node had kept. */
    private Service hosted(Setup setup) {
      Schema recorded = Schema.decode(setup.schema());
      service.defaultTo(NodeStart.fromText(setup.description()).service());
      recorded.settingValues().forEach(service.settings()::putIfAbsent);
      BoundService given = service.bind();
      Schema own = given.description();
      Schema expected =
          new Schema(
              own.name(),
              own.methods(),
              own.state(),
              own.settings(),
              recorded.versions(),
              recorded.codecs() == null ? null : own.codecs(),
              recorded.statesSameOrder(),
              recorded.lineage(),
              recorded.groupsAreKeys(),
              recorded.internal());
      if (!Arrays.equals(expected.encode(), setup.schema())) {
        throw new IllegalArgumentException(
            "%s was made with the service %s and the settings %s: give its jars with --classpath, and no other --service or --setting"
                .formatted(player.file, recorded.name(), recorded.settingValues()));
      }
      if (recorded.versions().isEmpty()) {
        return given;
      }
      return given.usesStore()
          ? new NamedService(given, recorded.version())
          : new Versions(recorded.versions(), recorded.version(), version -> given, () -> {});
    }

    long now() {
      return (player.head.wallMillis() - firstMillis) * 1_000_000 + player.elapsedNanos();
    }

    Player.@Nullable Ending step() throws IOException {
      if (player.events == 0) {
        onRunning(true);
      }
      return player.step();
    }

    private void onRunning(boolean running) {
      trace(-1, running ? "started" : "its recording ends");
      if (timeline != null) {
        timeline.onRunning(now(), name, running);
      }
    }

    void report(Player.Ending ending) throws IOException {
      player.close();
      System.out.printf(
          Locale.ROOT,
          "%s: %,d events in %.3f s, and %,d outputs as recorded. ",
          player.file.getFileName(),
          player.events,
          player.elapsedNanos() / 1e9,
          player.outputs);
      if (ending instanceof Player.Finished finished) {
        System.out.println("It ends since " + finished.reason() + ".");
      } else if (ending instanceof Player.Crashed crashed) {
        explain("Then it stops as the recorded process did.", crashed.cause());
      } else if (ending instanceof Player.Differed differed) {
        String doubt =
            player.overlaps == 0
                ? ""
                : " The cause may be work that was too slow to be recorded in order.";
        explain("Then it differs: " + differed.how() + "." + doubt, differed.where());
      }
      onRunning(false);
    }

    private void explain(String verdict, Throwable where) {
      System.out.println(verdict + " Its last events:");
      StringWriter text = new StringWriter();
      Trace last = new Trace(text, Trace.Filter.NONE);
      lastLines.forEach(line -> last.add(line.nanos, name, line.partition, line.event.toString()));
      System.out.print(text.toString().replaceAll("(?m)^#\\d+", " "));
      where.printStackTrace(System.out);
      if (timeline != null) {
        timeline.onViolation(now(), -1, name + ": " + where);
      }
    }

    @Override
    protected Environment world() {
      throw new IllegalStateException("a replay has no world");
    }

    @Override
    protected void onHalt(String reason) {
      throw new Player.Unwinding(reason);
    }

    @Override
    public void log(Level level, String message) {
      trace(-1, level + " " + message);
      if (timeline != null) {
        timeline.onNote(now(), name, -1, message);
      }
    }

    @Override
    public boolean tracing() {
      return true;
    }

    @Override
    public void trace(int partition, Object event) {
      lastLines.add(new Line(now(), partition, event));
      if (lastLines.size() > LAST_LINES) {
        lastLines.remove();
      }
      if (trace != null && trace.stop() == null) {
        trace.add(now(), name, partition, event.toString());
        Trace.Place stop = trace.stop();
        if (stop != null) {
          atChosenEvent(stop);
        }
      }
    }
  }
}
