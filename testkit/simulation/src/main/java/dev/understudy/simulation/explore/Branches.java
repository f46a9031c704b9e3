package dev.understudy.simulation.explore;

import dev.understudy.client.Client;
import dev.understudy.conversion.Converter;
import dev.understudy.log.SharedLog;
import dev.understudy.manager.Manager;
import dev.understudy.node.Node;
import dev.understudy.raft.Raft;
import dev.understudy.state.NodeStates;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The names of all rare branches. One that never runs cannot report itself, so they are read from
 * the class files: each is a string constant that is loaded just before the call that marks it.
 */
final class Branches {
  private static final List<Class<?>> ONE_OF_EACH_MODULE =
      List.of(
          Node.class,
          Manager.class,
          Raft.class,
          SharedLog.class,
          NodeStates.class,
          Converter.class,
          Client.class);
  private static final Set<String> MARKERS = Set.of("reached", "rarely");

  private static final int UTF8 = 1;
  private static final int LONG = 5;
  private static final int DOUBLE = 6;
  private static final int STRING = 8;
  private static final int METHOD = 10;
  private static final int INTERFACE_METHOD = 11;

  /** The size of a constant after its tag, by tag. */
  private static final int[] CONSTANT_BYTES = {
    0, 2, 0, 4, 4, 8, 8, 2, 2, 4, 4, 4, 4, 0, 0, 3, 2, 4, 4, 2, 2
  };

  private static final byte LDC = 0x12;
  private static final byte LDC_W = 0x13;
  private static final byte INVOKE_VIRTUAL = (byte) 0xB6;
  private static final byte INVOKE_INTERFACE = (byte) 0xB9;

  private final ByteBuffer file;

  /** Where each constant's tag is, or 0 for a number that none has. */
  private final int[] constants;

  private final int codeStart;

  private Branches(byte[] classFile) {
    file = ByteBuffer.wrap(classFile);
    constants = new int[file.getChar(8)];
    int position = 10;
    for (int number = 1; number < constants.length; number++) {
      int tag = file.get(position);
      constants[number] = position;
      position += 1 + CONSTANT_BYTES[tag] + (tag == UTF8 ? file.getChar(position + 1) : 0);
      number += tag == LONG || tag == DOUBLE ? 1 : 0;
    }
    codeStart = position;
  }

  static Set<String> all() {
    Set<String> names = new TreeSet<>();
    try {
      for (Class<?> type : ONE_OF_EACH_MODULE) {
        Path source = Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
        try (FileSystem jar = Files.isDirectory(source) ? null : FileSystems.newFileSystem(source);
            Stream<Path> files =
                Files.walk(jar == null ? source : jar.getPath("/dev/understudy"))) {
          for (Path each : files.filter(path -> path.toString().endsWith(".class")).toList()) {
            new Branches(Files.readAllBytes(each)).addTo(names);
          }
        }
      }
    } catch (IOException | URISyntaxException unreadable) {
      throw new IllegalStateException("cannot read Understudy's own classes", unreadable);
    }
    return names;
  }

  private void addTo(Set<String> names) {
    for (int at = codeStart; at + 3 <= file.limit(); at++) {
      if ((file.get(at) == INVOKE_VIRTUAL || file.get(at) == INVOKE_INTERFACE)
          && isMarker(file.getChar(at + 1))) {
        int loaded = file.get(at - 3) == LDC_W ? file.getChar(at - 2) : 0;
        if (tag(loaded) != STRING && file.get(at - 2) == LDC) {
          loaded = Byte.toUnsignedInt(file.get(at - 1));
        }
        if (tag(loaded) == STRING) {
          names.add(text(reference(loaded, 0)));
        }
      }
    }
  }

  private boolean isMarker(int constant) {
    return (tag(constant) == METHOD || tag(constant) == INTERFACE_METHOD)
        && MARKERS.contains(text(reference(reference(constant, 1), 0)));
  }

  private int tag(int constant) {
    return constant < constants.length && constants[constant] != 0
        ? file.get(constants[constant])
        : 0;
  }

  private int reference(int constant, int which) {
    return file.getChar(constants[constant] + 1 + 2 * which);
  }

  private String text(int constant) {
    return new String(
        file.array(), constants[constant] + 3, reference(constant, 0), StandardCharsets.UTF_8);
  }
}
