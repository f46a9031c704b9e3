package dev.understudy.process.code;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.management.InstanceAlreadyExistsException;
import javax.management.MBeanServer;
import javax.management.MBeanServerFactory;
import javax.management.ObjectName;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

public class MBeanNamesTest {
  private static final String NAME = "shop:type=Meter";
  private static final String SOURCE =
      """
      import javax.management.*;
      public class Meter implements dev.understudy.process.code.MBeanNamesTest.Registering {
        public interface MarkMXBean { int getMark(); }
        public void register(MBeanServer server, int mark) throws JMException {
          server.registerMBean((MarkMXBean) () -> mark, new ObjectName("%s"));
        }
      }
      """
          .formatted(NAME);

  private final MBeanServer server = MBeanServerFactory.newMBeanServer();

  @TempDir private Path classes;

  public interface Registering {
    void register(MBeanServer server, int mark) throws Exception;
  }

  @BeforeEach
  void compile() throws Exception {
    Path file = Files.writeString(classes.resolve("Meter.java"), SOURCE);
    assertEquals(0, ToolProvider.getSystemJavaCompiler().run(null, null, null, file.toString()));
  }

  private Object markAfter(LeashedLoader loader, int mark) throws Exception {
    ((Registering) loader.loadClass("Meter").getConstructor().newInstance()).register(server, mark);
    return server.getAttribute(new ObjectName(NAME), "Mark");
  }

  @Test
  void theNewestClassesOfTheNodesOwnVersionHoldTheName() throws Exception {
    try (LeashedLoader own = LeashedLoader.confinedTo(List.of(classes), true);
        LeashedLoader earlier = LeashedLoader.confinedTo(List.of(classes), false);
        LeashedLoader reloaded = own.anew();
        LeashedLoader earlierReloaded = earlier.anew()) {
      assertEquals(1, markAfter(earlier, 1));
      assertEquals(2, markAfter(own, 2));
      assertEquals(3, markAfter(reloaded, 3));
      assertEquals(3, markAfter(earlierReloaded, 4));
    }
  }

  @Test
  void theSameClassesStillCannotTakeItTwice() throws Exception {
    try (LeashedLoader own = new LeashedLoader(List.of(classes))) {
      assertEquals(1, markAfter(own, 1));

      assertThrows(InstanceAlreadyExistsException.class, () -> markAfter(own, 2));
    }
  }
}
