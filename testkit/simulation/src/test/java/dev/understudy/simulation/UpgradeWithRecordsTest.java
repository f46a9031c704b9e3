package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Key;
import dev.understudy.api.KeyState;
import dev.understudy.api.Write;
import dev.understudy.settings.OtherBuild;
import dev.understudy.workload.load.Actor;
import dev.understudy.workload.load.Application;
import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Scenario;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The earlier build has classes of its own for the records that a workload passes and gets. */
public class UpgradeWithRecordsTest {
  public record Sum(long cents) {}

  public interface Till {
    @Write
    Sum add(@Key String till, Sum sum);
  }

  public static class KeyTill implements Till, KeyState<Sum> {
    private Sum total = new Sum(0);

    @Override
    public Sum add(String till, Sum sum) {
      total = new Sum(total.cents() + sum.cents());
      return total;
    }

    @Override
    public Sum save() {
      return total;
    }

    @Override
    public void load(Sum state) {
      total = state;
    }
  }

  public static class Sales implements Application<Till> {
    @Override
    public void act(Actor<Till> actor) {
      assertTrue(actor.service().add(actor.key(), new Sum(5)).cents() >= 5);
    }
  }

  @Test
  void aWorkloadPassesTheRecordsOfTheNewBuild() throws URISyntaxException {
    Path classes = Path.of(Till.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    Subject subject =
        Subject.of(OtherBuild.load(KeyTill.class, classes.toString()), Map.of(), Sales.class)
            .upgradedTo(KeyTill.class);
    Scenario scenario =
        Scenario.parse("fleet.nodes = 3\nworkload = { users = 9, rate = 20, duration = '24s' }");

    Report report = new Simulation(scenario, subject, 1).run().report();

    assertTrue(report.ok() && report.number("upgraded_writes") > 0, report.toText());
  }
}
