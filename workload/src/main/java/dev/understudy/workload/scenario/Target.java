package dev.understudy.workload.scenario;

/**
 * Names machines, such as {@code rack:3} or {@code primary:u42}.
 *
 * @param argument what follows the colon, or the empty string
 */
public record Target(Kind kind, String argument) {
  /** The word before the colon. */
  public enum Kind {
    NODE,
    RACK,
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
      return name().toLowerCase(java.util.Locale.ROOT);
    }
  }

  /** Reads a target, or throws {@link ScenarioException}. */
  public static Target parse(String text) {
    throw new UnsupportedOperationException();
  }

  @Override
  public String toString() {
    return argument.isEmpty() ? kind.toString() : kind + ":" + argument;
  }
}
