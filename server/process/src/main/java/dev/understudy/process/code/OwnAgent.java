package dev.understudy.process.code;

import java.io.IOException;
import java.lang.instrument.Instrumentation;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import javax.management.JMException;
import javax.management.JMRuntimeException;
import javax.management.ObjectName;
import org.jspecify.annotations.Nullable;

/** Lets this process change the JDK's classes, as -javaagent would, but however it was started. */
public final class OwnAgent {
  private static volatile @Nullable Instrumentation jvm;

  private OwnAgent() {}

  /** The JVM calls it. */
  public static void agentmain(@Nullable String options, Instrumentation given) {
    jvm = given;
  }

  static synchronized Instrumentation get() throws IOException {
    Instrumentation known = jvm;
    return known != null ? known : load();
  }

  private static Instrumentation load() throws IOException {
    Manifest manifest = new Manifest();
    Attributes attributes = manifest.getMainAttributes();
    attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
    attributes.putValue("Agent-Class", OwnAgent.class.getName());
    attributes.putValue("Can-Retransform-Classes", "true");
    // The JVM takes all that follows an equals sign for the agent's options, and has no escape.
    String usual = System.getProperty("java.io.tmpdir");
    Path jar =
        Files.createTempFile(
            Path.of(usual.contains("=") ? "/tmp" : usual), "understudy-agent", ".jar");
    try {
      new JarOutputStream(Files.newOutputStream(jar), manifest).close();
      Object answer =
          ManagementFactory.getPlatformMBeanServer()
              .invoke(
                  new ObjectName("com.sun.management:type=DiagnosticCommand"),
                  "jvmtiAgentLoad",
                  new Object[] {new String[] {"\"" + jar + "\""}},
                  new String[] {String[].class.getName()});
      Instrumentation given = jvm;
      if (given == null) {
        throw new IOException("the JVM loads no agent: " + answer);
      }
      return given;
    } catch (JMException | JMRuntimeException refused) {
      throw new IOException(refused);
    } finally {
      Files.delete(jar);
    }
  }
}
