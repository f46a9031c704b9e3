package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Cursor;
import dev.understudy.api.Events;
import dev.understudy.api.Key;
import dev.understudy.api.KeyState;
import dev.understudy.api.Outbox;
import dev.understudy.api.Read;
import dev.understudy.api.ServiceException;
import dev.understudy.api.Store;
import dev.understudy.api.Timers;
import dev.understudy.api.Write;
import dev.understudy.workload.load.Actor;
import dev.understudy.workload.load.Application;
import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Scenario;
import java.time.Clock;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With no fault at all, a wrong service fails its run and a right one passes. */
class KitVerdictsTest {
  private static final Scenario CALM =
      Scenario.parse(
          """
          fleet = { nodes = 3, managers = 1, partitions = 6 }
          workload = { users = 200, zipf = 0, clients = 2, rate = 150, duration = "2s" }
          """);

  public interface Counter {
    @Write
    void begin(@Key String key);

    @Write
    void step(@Key String key);

    @Read
    long count(@Key String key);
  }

  public abstract static class Counting implements Counter, KeyState<Long> {
    long count;

    @Override
    public void step(String key) {
      count++;
    }

    @Override
    public long count(String key) {
      return count;
    }

    @Override
    public Long save() {
      return count;
    }

    @Override
    public void load(Long saved) {
      count = saved;
    }
  }

  /** Its messages fail at a key that no client calls. */
  public static class Undeliverable extends Counting {
    private final Outbox<Counter> outbox;

    public Undeliverable(Outbox<Counter> outbox) {
      this.outbox = outbox;
    }

    @Override
    public void begin(String key) {
      outbox.send(other -> other.step("ledger"));
    }

    @Override
    public void step(String key) {
      throw new IllegalStateException("no ledger");
    }
  }

  public static class Beating extends Counting {
    private final Timers<Counter> timers;
    private final Events<Long> events;
    private final Clock clock;

    public Beating(Timers<Counter> timers, Events<Long> events, Clock clock) {
      this.timers = timers;
      this.events = events;
      this.clock = clock;
    }

    @Override
    public void begin(String key) {
      events.emit(++count);
      timers.set("beat", clock.instant().plusMillis(500), later -> later.begin(key));
    }
  }

  public interface Tags {
    @Write
    boolean tag(@Key String key, String tag);

    @Read
    List<String> all(@Key String key);
  }

  /** A new instance cannot be saved, and a loaded one lists its table in another order. */
  public static class Hashing implements Tags, KeyState<Set<String>> {
    private Set<String> tags;

    @Override
    public boolean tag(String key, String tag) {
      tags = tags == null ? new HashSet<>() : new HashSet<>(tags);
      return tags.add(tag);
    }

    @Override
    public List<String> all(String key) {
      return tags == null ? List.of() : List.copyOf(tags);
    }

    @Override
    public Set<String> save() {
      return tags;
    }

    @Override
    public void load(Set<String> saved) {
      tags = new HashSet<>(4096);
      tags.addAll(saved);
    }
  }

  public static class HashingFromTheStart extends Hashing {
    public HashingFromTheStart() {
      load(Set.of());
    }
  }

  /** Every second tag erases the key, and a node never gives it nothing to load. */
  public static class Erasing implements Tags, KeyState<Optional<String>> {
    private Optional<String> held = Optional.empty();

    @Override
    public boolean tag(String key, String tag) {
      held = held.isPresent() ? Optional.empty() : Optional.of(tag);
      return held.isPresent();
    }

    @Override
    public List<String> all(String key) {
      return held.stream().toList();
    }

    @Override
    public Optional<String> save() {
      return held;
    }

    @Override
    public void load(Optional<String> saved) {
      held = Optional.of(saved.orElseThrow());
    }
  }

  public record Overreaching(Store store) implements Tags {
    @Override
    public boolean tag(String key, String tag) {
      try {
        store.own("tags").put(new byte[70_000], new byte[0]);
        return true;
      } catch (IllegalArgumentException tooLong) {
        throw new IllegalStateException(tooLong.getMessage());
      }
    }

    @Override
    public List<String> all(String key) {
      return List.of();
    }
  }

  public static class Tagging implements Application<Tags> {
    @Override
    public void act(Actor<Tags> actor) {
      for (String tag : List.of("pear", "fig", "plum", "lime")) {
        try {
          actor.service().tag(actor.key(), tag);
        } catch (ServiceException tooLong) {
          return;
        }
      }
      actor.service().all(actor.key());
    }
  }

  public static class Beginners implements Application<Counter> {
    @Override
    public void act(Actor<Counter> actor) {
      actor.service().begin(actor.key());
    }
  }

  public static class Forgiving extends Beginners {
    @Override
    public boolean allowsFailedLaterCalls() {
      return true;
    }
  }

  public static class WaitingInVain implements Application<Counter> {
    @Override
    public void act(Actor<Counter> actor) {
      actor.service().step(actor.key());
      actor.awaitEvents(actor.key(), Cursor.OLDEST, Long.class, event -> {});
    }
  }

  private static Report run(Class<?> service, Class<?> workload, Scenario scenario, long seed) {
    return new Simulation(scenario, Subject.of(service, Map.of(), workload), seed).run().report();
  }

  @Test
  void aMessageWhoseCallThrowsFailsTheRunUnlessThatIsAllowed() {
    Report report = run(Undeliverable.class, Beginners.class, CALM, 1);

    assertFalse(report.ok());
    assertTrue(
        report.violations().get(0).matches(".*step on ledger has failed.*no ledger.*"),
        report.toText());
    assertEquals(List.of(), run(Undeliverable.class, Forgiving.class, CALM, 1).violations());
  }

  @ParameterizedTest
  @ValueSource(
      classes = {Hashing.class, HashingFromTheStart.class, Erasing.class, Overreaching.class})
  void theModelSavesLoadsAndRefusesAsANodeDoes(Class<?> service) {
    assertEquals(List.of(), run(service, Tagging.class, CALM, 1).violations());
  }

  @Test
  void actionsThatNeverEndLeaveTheRunIncomplete() {
    Report report = run(Beating.class, WaitingInVain.class, CALM, 1);

    assertEquals("unfinished_actions", report.failingGap(), report.toText());
    assertEquals(2 * 64, report.number("unfinished_actions"), "all that two clients run at once");
    assertTrue(report.number("unanswered") > 0, "those that never began count too");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void readersNeedNotOutrunATimerThatEmitsForEver(long seed) {
    assertEquals(List.of(), run(Beating.class, Beginners.class, CALM, seed).violations());
  }
}
