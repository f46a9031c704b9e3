package dev.understudy.node.session;

import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.protocol.wire.Switchboard;

/**
 * The enabled feature level, which a node stores before it uses it. An older build then stops
 * before it has touched the directory, and managers that have forgotten the level learn it again.
 */
public final class StoredLevel {
  private final Environment env;
  private final SealedFile file;
  private int level = Levels.FIRST;

  /** Until the managers' first word. Its first write must not come before the level. */
  private boolean isNewDirectory;

  public StoredLevel(Environment env) {
    this.env = env;
    file = new SealedFile(env, "level", 1);
  }

  /** Calls back unless this build is too old for the directory. */
  public void read(Runnable then) {
    file.read(
        (in, format) -> level = in.getVarInt(),
        () -> {
          if (level > env.buildLevel()) {
            env.halt(Levels.tooOld("this process", env.buildLevel(), level));
          } else {
            then.run();
          }
        });
  }

  public boolean isAtLeast(int wanted) {
    return level >= wanted;
  }

  /** Puts what was read into force. */
  public void applyTo(Switchboard switchboard) {
    switchboard.enableLevel(level);
    switchboard.obeyManagers();
    isNewDirectory = switchboard.cluster() == 0;
  }

  /** Takes the managers' word, which they repeat with each answer to a report. */
  public void onEnabled(int enabled, Switchboard switchboard) {
    if (enabled > level && enabled <= env.buildLevel()) {
      level = enabled;
      file.set(out -> out.putVar(enabled));
      file.write(() -> switchboard.enableLevel(enabled));
      if (isNewDirectory) {
        switchboard.enableLevel(enabled);
      }
    } else if (enabled > level || file.isStored()) {
      switchboard.enableLevel(enabled);
    }
    isNewDirectory = false;
  }
}
