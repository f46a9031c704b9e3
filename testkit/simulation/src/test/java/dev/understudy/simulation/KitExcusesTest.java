package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Eraser;
import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Write;
import dev.understudy.simulation.KitVerdictsTest.Counter;
import dev.understudy.simulation.KitVerdictsTest.Counting;
import dev.understudy.workload.load.Actor;
import dev.understudy.workload.load.Application;
import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A run passes only if it was judged, and says what it has excused. */
class KitExcusesTest {
  private static final Scenario SMALL =
      Scenario.parse(
          """
          fleet = { nodes = 3, managers = 1, partitions = 2 }
          workload = { users = 4, clients = 1, rate = 20, duration = "4s" }
          expect = { unread_keys = 1000 }
          """);

  private static Scenario with(String fault) {
    return SMALL.withFaults(Scenario.parse("fault = [" + fault + "]").faults());
  }

  public static class Plain extends Counting {
    @Override
    public void begin(String key) {}
  }

  public static class Stepping implements Application<Counter> {
    @Override
    public void act(Actor<Counter> actor) {
      actor.service().step(actor.key());
    }
  }

  public static class Objecting extends Stepping {
    @Override
    public void check(Actor<Counter> actor) {
      throw new AssertionError("never right");
    }
  }

  public static class ObjectingAfterACall extends Objecting {
    @Override
    public void check(Actor<Counter> actor) {
      actor.service().count(actor.key());
      super.check(actor);
    }
  }

  public static class Dozing extends Stepping {
    @Override
    public void check(Actor<Counter> actor) {
      actor.sleep(Duration.ofDays(1));
    }
  }

  private static Report run(Class<?> workload, Scenario scenario) {
    return run(Subject.of(Plain.class, Map.of(), workload), scenario);
  }

  private static Report run(Subject subject, Scenario scenario) {
    return new Simulation(scenario, subject, 1).run().report();
  }

  @ParameterizedTest
  @ValueSource(classes = {Objecting.class, ObjectingAfterACall.class})
  void aLastingFaultThatHoldsNothingUpExcusesNoCheck(Class<?> application) {
    Report report =
        run(application, with("{ at = '0s', do = 'clock_drift', target = 'nodes', ppm = 500 }"));

    assertEquals(List.of("application: check failed: never right"), report.violations());
  }

  @Test
  void aCheckThatNeverEndsFails() {
    Report report = run(Dozing.class, SMALL);

    assertTrue(report.violations().toString().contains("has not come to an end"), report.toText());
  }

  @Test
  void aCheckIsExcusedAloudIfItsActionsFoundNoPartition() {
    Report report = run(Objecting.class, with("{ at = '1s', do = 'kill', target = 'nodes' }"));

    assertTrue(report.ok(), report.toText());
    assertTrue(
        report.toText().contains("EXCUSED: application: check failed: never right (it waits for u"),
        report.toText());
  }

  public static class Erasing extends Counting {
    private final Eraser eraser;

    public Erasing(Eraser eraser) {
      this.eraser = eraser;
    }

    @Override
    public void begin(String key) {
      eraser.eraseKey();
    }
  }

  @Test
  void aWriteThatAnErasureDropsFailsNoRun() {
    Scenario crowded = SMALL.with("workload.clients", 4).with("workload.rate", 100);

    assertEquals(List.of(), run(Subject.of(Erasing.class, Map.of(), null), crowded).violations());
  }

  public interface Later {
    interface Counter extends KitVerdictsTest.Counter {
      @Write
      long halve(@Key String key);

      @Read
      boolean isOdd(@Key String key);
    }
  }

  public static class Halves extends Plain implements Later.Counter {
    @Override
    public long halve(String key) {
      return count /= 2;
    }

    @Override
    public boolean isOdd(String key) {
      return count % 2 == 1;
    }
  }

  public static class HalvesBadly extends Halves {
    @Override
    public long halve(String key) {
      throw new AssertionError("cannot halve " + count);
    }
  }

  public static class HalvingActors implements Application<Later.Counter> {
    @Override
    public void act(Actor<Later.Counter> actor) {
      actor.service().step(actor.key());
      actor.service().halve(actor.key());
    }
  }

  @Test
  void anUpgradeCallsTheNewMethods() {
    Subject old = Subject.of(Plain.class, Map.of(), null);
    Subject withActors = Subject.of(Plain.class, Map.of(), HalvingActors.class);
    Scenario longer = SMALL.with("workload.duration", Duration.ofSeconds(16));

    Report broken = run(old.upgradedTo(HalvesBadly.class), longer);

    assertTrue(broken.violations().toString().contains("cannot halve"), broken.toText());
    for (Subject sound : List.of(old, withActors)) {
      Report report = run(sound.upgradedTo(Halves.class), longer);
      assertEquals(List.of(), report.violations());
      assertEquals(List.of(), report.excuses());
      assertEquals(0, report.number("unread_keys"));
    }
  }

  @Test
  void messagesMayWaitForAServiceThatALostNodeKeepsOut() {
    Subject subject =
        Subject.of(AddedServiceTest.Alone.class, Map.of(), null)
            .upgradedTo(
                List.of(AddedServiceTest.Telling.class, AddedServiceTest.StoredCopies.class));

    Report report =
        run(
            subject,
            with("{ at = '100ms', do = 'power_loss', target = 'node:3' }").with("fleet.nodes", 4));

    assertEquals(List.of(), report.violations());
    assertTrue(report.excuses().toString().contains("the upgrade has not ended"), report.toText());
  }
}
