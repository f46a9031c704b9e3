package dev.understudy.manager.group;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.manager.link.NodeLinks;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.raft.Raft;
import java.util.function.Supplier;

/**
 * What a manager lends to a rebuild.
 *
 * @param state what it remembers, even if it has dropped its log for a group that told it nothing
 */
public record Coordinator(
    Environment env,
    int id,
    Address address,
    Raft raft,
    NodeLinks links,
    Supplier<ClusterState> state) {}
