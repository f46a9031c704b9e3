package peers;

import java.util.function.Consumer;

/** One server's replicas of every group. */
interface Replicas {
  String HOST = "127.0.0.1";
  int SERVERS = 3;

  boolean leads(int group);

  void transferLeadership(int group, int toServer);

  /**
   * Calls back with the reply once the command is committed and applied, or with null on failure.
   */
  void submit(int group, byte[] command, Consumer<byte[]> reply);
}
