package dev.understudy.manager.placement;

/** A node, by its id, and the rack of its machine. */
public record Site(int node, int rack) {}
