package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Cursor;
import dev.understudy.api.Events;
import dev.understudy.api.Key;
import dev.understudy.api.KeyState;
import dev.understudy.api.Read;
import dev.understudy.api.Write;
import dev.understudy.simulation.explore.Explorer;
import dev.understudy.simulation.junit.Trial;
import dev.understudy.simulation.junit.UnderFaults;
import dev.understudy.workload.load.Actor;
import dev.understudy.workload.load.Application;
import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Fault;
import dev.understudy.workload.scenario.Scenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Posts to a group go to its members by the client's own code. */
class ApplicationTest {
  private static final String GROUP = "group";
  private static final List<String> MEMBERS = List.of("ann", "bob");
  private static final Scenario CLIENTS_DIE =
      Scenario.parse(
          """
          workload = { users = 8, rate = 200, clients = 2, duration = "3s" }
          fault = [
            { at = "500ms", do = "kill", target = "primary:group", for = "1s" },
            { at = "600ms", do = "kill", target = "clients", for = "100ms" },
          ]
          """);

  /** Numbered posts, of which each inbox knows the ones that it lacks. */
  public interface Board {
    @Write
    int post(@Key String group);

    /** A repeat changes nothing. */
    @Write
    void deliver(@Key String user, int number);

    @Read
    int posted(@Key String group);

    @Read
    List<Integer> missing(@Key String user, int upTo);
  }

  public static class KeyBoard implements Board, KeyState<KeyBoard.Saved> {
    public record Saved(int highest, List<Integer> gaps) {}

    private final List<Integer> gaps = new ArrayList<>();
    private final Events<Integer> events;
    private int highest;

    public KeyBoard(Events<Integer> events) {
      this.events = events;
    }

    @Override
    public int post(String group) {
      events.emit(++highest);
      return highest;
    }

    @Override
    public void deliver(String user, int number) {
      while (highest < number) {
        gaps.add(++highest);
      }
      gaps.removeIf(gap -> gap == number);
    }

    @Override
    public int posted(String group) {
      return highest;
    }

    @Override
    public List<Integer> missing(String user, int upTo) {
      return Stream.concat(gaps.stream(), IntStream.rangeClosed(highest + 1, upTo).boxed())
          .toList();
    }

    @Override
    public Saved save() {
      return new Saved(highest, gaps);
    }

    @Override
    public void load(Saved state) {
      highest = state.highest();
      gaps.addAll(state.gaps());
    }
  }

  /** The sender delivers, and so leaves some out if it dies. */
  public static class NaiveFanOut implements Application<Board> {
    @Override
    public void act(Actor<Board> actor) {
      int number = actor.service().post(GROUP);
      MEMBERS.forEach(member -> actor.service().deliver(member, number));
    }

    @Override
    public void check(Actor<Board> actor) {
      int posted = actor.service().posted(GROUP);
      for (String member : MEMBERS) {
        assertEquals(
            List.of(), actor.service().missing(member, posted), "posts lost for " + member);
      }
    }
  }

  /** A relay follows the group's events, and sweeps up behind the senders. */
  public static class WithARelay extends NaiveFanOut {
    @Override
    public void serve(Actor<Board> actor) {
      for (Cursor at = Cursor.OLDEST; ; ) {
        List<Integer> posts = new ArrayList<>();
        at = actor.awaitEvents(GROUP, at, Integer.class, posts::add);
        actor.sleep(Duration.ofSeconds(1));
        for (String member : MEMBERS) {
          actor
              .service()
              .missing(member, posts.get(posts.size() - 1))
              .forEach(number -> actor.service().deliver(member, number));
        }
      }
    }
  }

  public static class Careless implements Application<Board> {
    @Override
    public void prepare(Actor<Board> actor) {
      actor.service().post(actor.key());
    }

    @Override
    public void act(Actor<Board> actor) {
      if (actor.service().post(actor.key()) == 1) {
        throw new AssertionError("unprepared");
      }
      throw new IllegalStateException("oops");
    }
  }

  private static Subject subject(Class<?> application) {
    return Subject.of(KeyBoard.class, Map.of(), application);
  }

  private static Report run(Class<?> application, Scenario scenario, long seed) {
    return new Simulation(scenario, subject(application), seed).run().report();
  }

  @Test
  void explorationFindsTheLossOfANaiveFanOutAndShrinksItToAKilledClient() {
    Explorer explorer =
        new Explorer(
            subject(NaiveFanOut.class),
            Scenario.parse(
                "fleet = { nodes = 3, partitions = 3 }\nworkload = { users = 1, rate = 60, clients = 1, duration = '19s' }"));
    Explorer.Failure failure =
        LongStream.rangeClosed(1, 40)
            .mapToObj(
                seed ->
                    Map.entry(
                        seed,
                        new Simulation(explorer.scenario(seed), subject(NaiveFanOut.class), seed)
                            .run()))
            .filter(run -> !run.getValue().report().ok())
            .map(
                run ->
                    explorer.shrunk(explorer.scenario(run.getKey()), run.getKey(), run.getValue()))
            .findFirst()
            .orElseThrow();

    assertTrue(
        failure.violation().startsWith("application: check failed: posts lost"),
        failure.violation());
    List<Fault> faults = failure.scenario().faults();
    assertTrue(
        faults.size() <= 2
            && faults.stream().anyMatch(fault -> fault.target().toString().contains("client")),
        faults.toString());
  }

  @Test
  void aRelayThatIsKilledTooMakesUpForTheKilledSenders() {
    assertNotEquals(List.of(), run(NaiveFanOut.class, CLIENTS_DIE, 1).violations());
    Report relayed = run(WithARelay.class, CLIENTS_DIE, 1);

    assertTrue(relayed.ok(), relayed.toText());
    assertEquals(0, relayed.number("unread_keys"));
  }

  @UnderFaults(service = KeyBoard.class, workload = WithARelay.class, seeds = 2, firstSeed = 2)
  void aSoundApplicationHolds(Trial trial) {
    assertTrue(trial.run().ok());
  }

  @Test
  void aSeedReplays() {
    assertEquals(
        hash(run(WithARelay.class, CLIENTS_DIE, 5)), hash(run(WithARelay.class, CLIENTS_DIE, 5)));
  }

  @Test
  void aClosedLoopKeepsItsActionsGoing() {
    Report report =
        run(
            NaiveFanOut.class,
            Scenario.parse("workload = { users = 50, in_flight = 8, duration = '1s' }"),
            1);

    assertTrue(report.ok() && report.number("writes_per_s") > 1000, report.toText());
  }

  @Test
  void whatAnActionThrowsFailsTheRun() {
    List<String> violations =
        run(
                Careless.class,
                Scenario.parse("workload = { users = 9, rate = 9, duration = '1s' }"),
                1)
            .violations();

    assertEquals(
        List.of("application: act failed: java.lang.IllegalStateException: oops"),
        violations.stream().distinct().toList());
  }

  private static String hash(Report report) {
    return report
        .toText()
        .lines()
        .filter(line -> line.startsWith("trace_hash"))
        .findFirst()
        .orElseThrow();
  }
}
