package dev.understudy.manager.placement;

import dev.understudy.protocol.Rack;

/** A node, by its id, and the rack of its machine. */
public record Site(int node, Rack rack) {}
