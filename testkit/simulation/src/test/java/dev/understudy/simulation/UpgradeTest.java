package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import dev.understudy.simulation.junit.Trial;
import dev.understudy.simulation.junit.UnderFaults;
import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Scenario;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.BeforeAll;

/** Rolling upgrades that change what a write does, from a jar of the earlier version. */
public class UpgradeTest {
  private static final String EARLIER = "target/earlier-purses.jar";

  private static final Scenario WITH_FAILOVERS =
      Scenario.parse(
          """
          [fleet]
          nodes = 4
          partitions = 6
          [workload]
          users = 20
          rate = 100
          duration = "24s"
          [[fault]]
          at = "8s"
          do = "kill"
          target = "primary:u0"
          for = "2s"
          [[fault]]
          at = "14s"
          do = "power_loss"
          target = "nodes"
          for = "1s"
          """);

  public interface Purse {
    @Write
    long deposit(@Key String key, int cents);

    @Read
    long balance(@Key String key);
  }

  public static class OnTheHeap implements Purse, HeapState<Map<String, Long>> {
    private final Map<String, Long> balances = new HashMap<>();

    @Override
    public long deposit(String key, int cents) {
      return balances.merge(key, cents - Long.parseLong("0001"), Long::sum);
    }

    @Override
    public long balance(String key) {
      return balances.getOrDefault(key, 0L);
    }

    @Override
    public Map<String, Long> save() {
      return balances;
    }

    @Override
    public void load(Map<String, Long> state) {
      balances.putAll(state);
    }
  }

  public static class InAStore implements Purse {
    private final Store store;

    public InAStore(Store store) {
      this.store = store;
    }

    @Override
    public long deposit(String key, int cents) {
      long sum = balance(key) + cents - Long.parseLong("0001");
      store.rows(key).put(Rows.key(0), Rows.key(sum));
      return sum;
    }

    @Override
    public long balance(String key) {
      byte[] held = store.rows(key).get(Rows.key(0));
      return held == null ? 0 : Rows.number(held);
    }
  }

  /** The earlier version has the same classes, without the fee. */
  @BeforeAll
  static void buildTheEarlierVersion() throws IOException {
    try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(Path.of(EARLIER)))) {
      for (Class<?> type : List.of(OnTheHeap.class, InAStore.class)) {
        String name = type.getName().replace('.', '/') + ".class";
        try (InputStream file = type.getClassLoader().getResourceAsStream(name)) {
          String code = new String(file.readAllBytes(), StandardCharsets.ISO_8859_1);
          assertTrue(code.contains("0001"));
          jar.putNextEntry(new JarEntry(name));
          jar.write(code.replace("0001", "0000").getBytes(StandardCharsets.ISO_8859_1));
        }
      }
    }
  }

  @UnderFaults(service = OnTheHeap.class, upgradeFrom = EARLIER, seeds = 2)
  void changesNoAnswerOfAHeapService(Trial trial) {
    check(trial);
  }

  @UnderFaults(service = InAStore.class, upgradeFrom = EARLIER, seeds = 2)
  void changesNoAnswerOfAStoreService(Trial trial) {
    check(trial);
  }

  private static void check(Trial trial) {
    Report report = trial.run(WITH_FAILOVERS);
    assertEquals(0, report.number("undecided_keys"));
    assertTrue(report.number("upgraded_writes") > 100);
    assertTrue(report.number("upgraded_writes") < report.number("acked_writes") - 100);

    trial.run();
  }
}
