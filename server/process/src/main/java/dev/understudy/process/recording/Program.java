package dev.understudy.process.recording;

import dev.understudy.env.Environment;
import dev.understudy.manager.ManagerOptions;
import dev.understudy.node.NodeOptions;
import dev.understudy.process.ManagerRole;
import dev.understudy.process.NodeRole;
import dev.understudy.process.Role;
import dev.understudy.protocol.Observer;
import dev.understudy.service.Service;
import dev.understudy.state.DiskStore;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What is to run on a loop: a manager, or a node with its service and any disk stores. */
public record Program(Setup setup, @Nullable Service service, List<? extends DiskStore> stores) {
  public static Program of(ManagerOptions options) {
    return new Program(new Setup(null, 0, new byte[0], "", options), null, List.of());
  }

  public static Program of(
      NodeOptions options, Service service, List<? extends DiskStore> stores, String description) {
    return new Program(
        new Setup(options, stores.size(), service.schema(), description, null), service, stores);
  }

  /** Without an observer, the role counts for its metrics. */
  public Role start(Environment env, @Nullable Observer observer) {
    NodeOptions node = setup.node();
    return node == null
        ? new ManagerRole(env, Objects.requireNonNull(setup.manager()), observer)
        : new NodeRole(
            env,
            node,
            Objects.requireNonNull(service),
            stores.isEmpty() ? null : stores,
            setup.description(),
            observer);
  }
}
