package dev.understudy.workload.scenario;

import java.util.Locale;

/**
 * Names machines, such as {@code rack:3} or {@code primary:u42}.
 *
 * @param argument what follows the colon, or the empty string
 */
public record Target(Kind kind, String argument) {
  static final String LEADER = "leader";

  /** The word before the colon. */
  public enum Kind {
    NODE,
    RACK,
    ZONE,
    MANAGER,
    CLIENT,
    PRIMARY,
    BACKUP,
    BACKUPS,
    ANY,
    NODES,
    MANAGERS,
    CLIENTS,
    ALL;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Reads a target, or throws {@link ScenarioException}. */
  public static Target parse(String text) {
    int colon = text.indexOf(':');
    Kind kind =
        Spelling.choose(
            "target", (colon < 0 ? text : text.substring(0, colon)).strip(), Kind.values());
    String argument = colon < 0 ? "" : text.substring(colon + 1).strip();
    boolean number = argument.matches("[0-9]{1,9}");
    String expected =
        switch (kind) {
          case NODE, RACK, ZONE, CLIENT, ANY -> number ? null : kind + ":2";
          case MANAGER -> number || argument.equals(LEADER) ? null : "manager:0 or manager:leader";
          case PRIMARY, BACKUP, BACKUPS -> argument.isEmpty() ? kind + ":u42" : null;
          case NODES, MANAGERS, CLIENTS, ALL -> colon < 0 ? null : kind + ", with no colon";
        };
    if (expected != null) {
      throw new ScenarioException(
          "expected a target like " + expected + ", but found " + Spelling.quote(text));
    }
    return new Target(kind, argument);
  }

  @Override
  public String toString() {
    return argument.isEmpty() ? kind.toString() : kind + ":" + argument;
  }
}
