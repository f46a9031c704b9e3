package dev.understudy.process.options;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ServiceOptionsTest {
  private static final List<String> EARLIER =
      List.of("--service=a.Ledger", "--classpath=/old.jar", "--setting=fee=1");

  private static List<String> after(String... given) {
    return CommandLine.populateCommand(new ServiceOptions(), given).over(EARLIER);
  }

  @Test
  void aNewJarKeepsTheClassAndTheSettings() {
    assertEquals(EARLIER, after());
    assertEquals(
        List.of("--service=a.Ledger", "--classpath=/v=2.jar", "--setting=fee=1"),
        after("--classpath=/v=2.jar"));
  }

  @Test
  void aSettingReplacesOnlyItself() {
    assertEquals(
        List.of("--service=a.Ledger", "--classpath=/old.jar", "--setting=fee=1", "--setting=x=a=b"),
        after("--setting=x=a=b"));
    assertEquals("--setting=fee=2", after("--setting=fee=2").get(2));
  }
}
