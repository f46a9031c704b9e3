package peers;

import java.nio.ByteBuffer;

/** What one group's log is applied to. */
interface GroupState {
  /** Returns the reply. */
  byte[] apply(ByteBuffer command);

  /** Follows each run of commands, before any read may see them. */
  default void endRun() {}
}
