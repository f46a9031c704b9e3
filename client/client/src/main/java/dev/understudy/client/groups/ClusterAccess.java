package dev.understudy.client.groups;

import dev.understudy.client.Callback;
import dev.understudy.protocol.routes.Routes;
import dev.understudy.protocol.wire.Switchboard;

/** The cluster that a client talks to now. It is another once a standby has taken over. */
public interface ClusterAccess {
  Switchboard switchboard();

  Routes routes();

  /** Carries a command to a partition's primary, as any call. */
  void call(int partition, boolean isWrite, byte[] command, Callback callback);
}
